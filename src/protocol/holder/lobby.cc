#include "protocol/holder/lobby.h"

#include "protocol/limits.h"

namespace keel {
namespace {

constexpr size_t kMostCalls = 2 * limits::kOpenRequests;
constexpr size_t kMostBytes = 2 * limits::kQueuedRequestBytes;

}  // namespace

std::vector<std::shared_ptr<const Submission>> Lobby::keyed() const {
  std::vector<std::shared_ptr<const Submission>> all;
  for (const Call& call : calls_) {
    if (call.keyed && !call.has_left()) all.push_back(call.keyed);
  }
  return all;
}

void Lobby::refuse_keyed(const std::function<bool(const Submission&)>& is_chosen, const Error& error) {
  const auto chosen = std::ranges::stable_partition(
      calls_, [&](const Call& call) { return !call.keyed || !is_chosen(*call.keyed); });
  const std::vector<Call> refused(std::move_iterator(chosen.begin()), std::move_iterator(chosen.end()));
  calls_.erase(chosen.begin(), chosen.end());
  for (const Call& call : refused) {
    bytes_ -= call.bytes;
    call.refuse(error);
  }
}

void Lobby::add(Call call) {
  // A key may stay open for ever, so those who wait for one must not keep out the others.
  while (calls_.size() >= kMostCalls || bytes_ + call.bytes > kMostBytes) {
    const auto oldest = std::ranges::find(calls_, Inbox::Wait::keys, &Call::wait);
    if (oldest == calls_.end()) return call.refuse({Errc::busy, "too many requests wait for the VM's disk"});
    const Call displaced = std::move(*oldest);
    calls_.erase(oldest);
    bytes_ -= displaced.bytes;
    displaced.refuse({Errc::unknown, "later requests are waiting in this one's place"});
  }
  bytes_ += call.bytes;
  calls_.push_back(std::move(call));
}

// An answer may lead to another call at once.
void Lobby::attempt_all() {
  std::deque<Call> waiting = std::exchange(calls_, {});
  std::erase_if(waiting, [this](Call& call) {
    call.wait = call.has_left() ? Inbox::Wait::nothing : call.attempt();
    if (call.wait == Inbox::Wait::nothing) bytes_ -= call.bytes;
    return call.wait == Inbox::Wait::nothing;
  });
  std::ranges::move(calls_, std::back_inserter(waiting));
  calls_ = std::move(waiting);
}

}  // namespace keel
