#include "net/peer_link.h"

#include <spdlog/spdlog.h>

#include "net/tcp_health.h"

namespace keel {
namespace {

// A peer that takes nothing for this long loses its connection, and what was queued for it.
constexpr Duration kStalled = 3s;
constexpr Duration kLongIdle = 60s;
constexpr Duration kComplaintInterval = 60s;

}  // namespace

PeerLink::PeerLink(PumpStation& station, Greeter& greeter, HostId host, Address address, Lane lane)
    : station_(station),
      greeter_(greeter),
      host_(std::move(host)),
      address_(std::move(address)),
      lane_(lane),
      waiting_(queue_limits(lane)),
      progress_at_(steady_now()) {}

PeerLink::~PeerLink() { station_.retire(std::move(sender_)); }

void PeerLink::send(const Flow& flow, std::vector<Bytes> message) {
  used_ = true;
  const bool queued =
      sender_ ? sender_->send(flow, std::move(message)) : waiting_.push(flow, std::move(message));
  if (!queued) ++station_.dropped_messages;
  if (!sender_) connect();
}

void PeerLink::tick(Time now) {
  if (std::exchange(used_, false) && !std::exchange(unsettled_, true)) progress_at_ = now;
  if (!sender_ && waiting_.messages() > 0) connect();
  if (!sender_ || !unsettled_) return;
  const TcpHealth health = tcp_health(sender_->descriptor());
  if (std::exchange(acknowledged_, health.acknowledged) != health.acknowledged || !health.pending) {
    progress_at_ = now;
  }
  unsettled_ = health.pending || sender_->queued_bytes() > 0;
  if (now - progress_at_ > kStalled) return lost("it takes no data");
  // The old connection stays until the new one works, and may yet recover.
  if (health.silent) connect();
}

bool PeerLink::long_idle(Time now) const { return !used_ && !dial_ && now - progress_at_ > kLongIdle; }

void PeerLink::connect() {
  if (dial_ || steady_now() - tried_at_ < kTick / 2) return;
  tried_at_ = steady_now();
  dial_ = greeter_.connect(host_, address_, lane_, [this](auto stream) { connected(std::move(stream)); });
}

void PeerLink::connected(Result<std::unique_ptr<TlsStream>> stream) {
  dial_.reset();
  if (sender_ && (!stream || !tcp_health(sender_->descriptor()).silent)) return;
  progress_at_ = steady_now();
  if (!stream) return lost(stream.error().message);
  // No heartbeat uses this lane, and the first packets after a failover must not be the ones to find out that
  // the peer has rebooted meanwhile.
  if (lane_ == Lane::packets) watch_peer((*stream)->socket().descriptor(), Watch::closely);
  station_.retire(std::move(sender_));
  sender_ = std::make_unique<Sender>(station_, std::move(*stream), lane_, take_waiting(),
                                     [this](const Error& error) { lost(error.message); });
  unsettled_ = true;
}

// The protocol repeats what matters, so stale messages would only delay fresh ones.
void PeerLink::lost(const std::string& reason) {
  station_.retire(std::move(sender_));
  station_.dropped_messages += take_waiting().messages();
  if (steady_now() - complained_at_ < kComplaintInterval) return;
  complained_at_ = steady_now();
  constexpr std::array kLanes{"control", "data", "packet"};
  spdlog::warn("no {} connection to {}: {}", kLanes.at(static_cast<size_t>(lane_)), host_, reason);
}

FrameQueue PeerLink::take_waiting() { return std::exchange(waiting_, FrameQueue(queue_limits(lane_))); }

}  // namespace keel
