#include "protocol/holder/file_copies.h"

#include <numeric>

#include "protocol/limits.h"

namespace keel {
namespace {

constexpr size_t kMostCopies = 256;
constexpr size_t kMostBytes = 2 * limits::kCopyBytes;

}  // namespace

void FileCopies::send(Machine& machine, uint64_t attempt, const std::vector<Bytes>& pieces,
                      Callback<CopyVerdict> done) {
  const size_t open_bytes =
      std::transform_reduce(open_.begin(), open_.end(), size_t{0}, std::plus(), std::mem_fn(&Open::bytes));
  if (open_.size() >= kMostCopies || open_bytes >= kMostBytes)
    return done(fail(Errc::busy, "the VM has yet to take earlier copies"));
  const size_t bytes =
      std::transform_reduce(pieces.begin(), pieces.end(), size_t{0}, std::plus(), std::mem_fn(&Bytes::size));
  open_.push_back({attempt, bytes, std::move(done)});
  machine.deliver_files(pieces);
}

void FileCopies::take_verdicts(Epoch& epoch) {
  std::erase_if(epoch.replies, [this](const GuestReply& reply) {
    if (reply.ticket != kKernelsTicket) return false;
    const Result<CopyVerdict> verdict = decode<CopyVerdict>({nullptr, reply.body});
    const auto copy = verdict ? std::ranges::find(open_, verdict->attempt, &Open::attempt) : open_.end();
    if (copy == open_.end()) return true;
    journal_.touch();  // So that it waits for this epoch's checkpoint.
    output_.after_commit([done = std::move(copy->done), verdict] { done(verdict); });
    open_.erase(copy);
    return true;
  });
}

// The kernel may have had all of one, and then finishes it wherever it runs next.
void FileCopies::lose_all() {
  for (const Open& copy : std::exchange(open_, {}))
    copy.done(fail(Errc::unknown, "the VM's guest stopped during the copy"));
}

}  // namespace keel
