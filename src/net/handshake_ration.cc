#include "net/handshake_ration.h"

#include <poll.h>

#include <algorithm>
#include <utility>

#include "net/tcp.h"

namespace keel {
namespace {

constexpr uint64_t kOldestEvery = 8;  // Turns, so that a patient caller does not wait for ever.
constexpr int kMostOwedTurns = 4;     // Timers ring late, which must not lower the pace.

// Its ClientHello may lie unread before the close.
bool has_left(Socket& socket) {
  pollfd watched{.fd = socket.descriptor(), .events = POLLRDHUP};
  return ::poll(&watched, 1, 0) > 0;
}

}  // namespace

void HandshakeRation::take(std::unique_ptr<Socket> socket) {
  if (shares_.size() >= tidy_at_) {
    std::erase_if(shares_, [](const auto& entry) { return entry.second.expired(); });
    tidy_at_ = 2 * shares_.size() + kFreeConnections;
  }
  const std::string address = peer_ip(*socket);
  std::weak_ptr<void>& known = shares_[address];
  std::shared_ptr<void> share = known.lock();
  if (!share) known = share = std::make_shared<char>();
  if (std::cmp_less_equal(share.use_count(), kFreeConnections))
    return admit_(std::move(socket), std::move(share));
  if (lines_.empty()) timer_.at(next_turn_, [this] { admit_next(); });
  lines_[address].waiting.push_back({std::move(socket), std::move(share)});
  if (++waiting_ <= kMostWaiting) return;
  leave(std::ranges::max_element(lines_, {}, [](const auto& line) { return line.second.waiting.size(); }),
        true);
}

HandshakeRation::Caller HandshakeRation::leave(Lines::iterator line, bool oldest) {
  std::deque<Caller>& waiting = line->second.waiting;
  Caller caller = std::move(oldest ? waiting.front() : waiting.back());
  oldest ? waiting.pop_front() : waiting.pop_back();
  --waiting_;
  if (waiting.empty()) lines_.erase(line);
  return caller;
}

// Addresses take turns. Of each the newest goes first, since the oldest would be greeted just as it gives up.
void HandshakeRation::admit_next() {
  while (!lines_.empty()) {
    auto line = lines_.upper_bound(last_address_);
    if (line == lines_.end()) line = lines_.begin();
    last_address_ = line->first;
    Caller caller = leave(line, ++line->second.turns % kOldestEvery == 0);
    if (has_left(*caller.socket)) continue;
    const Time now = steady_now();
    next_turn_ = (next_turn_ < now - kMostOwedTurns * kBetween ? now : next_turn_) + kBetween;
    if (!lines_.empty()) timer_.at(next_turn_, [this] { admit_next(); });
    return admit_(std::move(caller.socket), std::move(caller.share));
  }
}

}  // namespace keel
