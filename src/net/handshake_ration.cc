#include "net/handshake_ration.h"

#include <utility>

#include "net/tcp.h"

namespace keel {

void HandshakeRation::take(std::unique_ptr<Socket> socket) {
  if (shares_.size() >= tidy_at_) {
    std::erase_if(shares_, [](const auto& entry) { return entry.second.expired(); });
    tidy_at_ = 2 * shares_.size() + kFreeConnections;
  }
  std::weak_ptr<void>& known = shares_[peer_ip(*socket)];
  std::shared_ptr<void> share = known.lock();
  if (!share) known = share = std::make_shared<char>();
  if (std::cmp_less_equal(share.use_count(), kFreeConnections))
    return admit_(std::move(socket), std::move(share));
  if (waiting_.size() >= kMostWaiting) return;
  waiting_.emplace_back(std::move(socket), std::move(share));
  if (waiting_.size() == 1) timer_.at(next_turn_, [this] { admit_next(); });
}

void HandshakeRation::admit_next() {
  auto [socket, share] = std::move(waiting_.front());
  waiting_.pop_front();
  next_turn_ = steady_now() + kBetween;
  if (!waiting_.empty()) timer_.at(next_turn_, [this] { admit_next(); });
  admit_(std::move(socket), std::move(share));
}

}  // namespace keel
