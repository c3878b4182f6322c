#include "protocol/holder/lobby.h"

#include "protocol/limits.h"

namespace keel {
namespace {

constexpr size_t kMostCalls = 2 * limits::kOpenRequests;
constexpr size_t kMostBytes = 2 * limits::kQueuedRequestBytes;

}  // namespace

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
    call.wait = call.attempt();
    if (call.wait == Inbox::Wait::nothing) bytes_ -= call.bytes;
    return call.wait == Inbox::Wait::nothing;
  });
  std::ranges::move(calls_, std::back_inserter(waiting));
  calls_ = std::move(waiting);
}

}  // namespace keel
