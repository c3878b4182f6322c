// How a primary carries a copy of files to its guest's kernel. It records nothing: the kernel knows a repeat
// by the disk (files/copying.h), so a copy that loses its machine is simply sent again.
#include <numeric>

#include "protocol/holder/primary.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

constexpr size_t kMostCopies = 256;
constexpr size_t kMostBytes = 2 * limits::kCopyBytes;

}  // namespace

Result<> Primary::may_copy_in() const {
  // A runner of 0.4.0 could not end a copy that a failover had cut short.
  if (context_.level() < kSeventhLevel)
    return fail(Errc::unavailable, "the VM's primary does not know the cluster to be at level 7");
  const bool comes_back = policy_restarts() && !restart_;
  if (restarting()) return fail(Errc::conflict, reason::kAlreadyRestarting, "the VM is restarting");
  if (replicated() && !should_run() && !comes_back) {
    const std::string why = why_closed();
    return fail(Errc::conflict, reason::kNotRunning, "files can be copied only into a VM that runs, and {}",
                why.empty() ? "its program is held back" : why);
  }
  const std::optional<Vitals> vitals = machine_ && !finishing_ ? machine_->vitals() : std::nullopt;
  if (!vitals) return fail(Errc::unavailable, "the VM's guest is being started or moved");
  if (!vitals->old_kernel) return {};
  return fail(
      Errc::conflict, reason::kOldKernel,
      "an earlier release of Keel started the VM's program, so it takes files only after `keel vm restart`");
}

void Primary::copy_in(uint64_t attempt, const std::vector<Bytes>& pieces, Callback<CopyVerdict> done) {
  if (const Result<> possible = may_copy_in(); !possible) return done(pass_on(possible));
  const size_t open_bytes = std::transform_reduce(copies_.begin(), copies_.end(), size_t{0}, std::plus(),
                                                  std::mem_fn(&OpenCopy::bytes));
  if (copies_.size() >= kMostCopies || open_bytes >= kMostBytes)
    return done(fail(Errc::busy, "the VM has yet to take earlier copies"));
  const size_t bytes =
      std::transform_reduce(pieces.begin(), pieces.end(), size_t{0}, std::plus(), std::mem_fn(&Bytes::size));
  copies_.push_back({attempt, bytes, std::move(done)});
  machine_->deliver_files(pieces);
}

void Primary::take_verdicts(Epoch& epoch) {
  std::erase_if(epoch.replies, [this](const GuestReply& reply) {
    if (reply.ticket != kKernelsTicket) return false;
    const Result<CopyVerdict> verdict = decode<CopyVerdict>({nullptr, reply.body});
    const auto copy =
        verdict ? std::ranges::find(copies_, verdict->attempt, &OpenCopy::attempt) : copies_.end();
    if (copy == copies_.end()) return true;
    journal_.touch();  // So that it waits for this epoch's checkpoint.
    after_commit([done = std::move(copy->done), verdict] { done(verdict); });
    copies_.erase(copy);
    return true;
  });
}

// The kernel may have had all of one, and then finishes it wherever it runs next.
void Primary::lose_copies() {
  for (const OpenCopy& copy : std::exchange(copies_, {}))
    copy.done(fail(Errc::unknown, "the VM's guest stopped during the copy"));
}

}  // namespace keel
