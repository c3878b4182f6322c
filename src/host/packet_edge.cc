#include "host/packet_edge.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

namespace keel::host {
namespace {

constexpr Duration kTick = 100ms;

}  // namespace

PacketEdge::PacketEdge(Executor executor, PeerNetwork& peers, const std::string& tun_device)
    : executor_(std::move(executor)), edge_(hooks_for(peers)), server_(executor_, edge_), ticker_(executor_) {
  if (!tun_device.empty())
    tun_.emplace(executor_, tun_device, std::bind_front(&network::Edge::from_network, &edge_));
  tick();
}

network::Edge::Hooks PacketEdge::hooks_for(PeerNetwork& peers) {
  return {.now = steady_now,
          .send =
              [this, &peers](const HostId& primary, network::Inbound inbound) {
                status_.inbound_bytes += inbound.packets.size();
                peers.send(primary, std::move(inbound));
              },
          .attach = [&peers](const HostId& primary,
                             network::Attachment attachment) { peers.send(primary, std::move(attachment)); },
          .write =
              [this](VmId from, Bytes packets) {
                if (tun_) return tun_->write(from, std::move(packets));
                status_.unwritten_bytes += packets.size();
              }};
}

void PacketEdge::on(network::Outbound outbound) {
  status_.outbound_bytes += outbound.packets.size();
  edge_.on(std::move(outbound));
}

void PacketEdge::on(const HostId& primary, network::Announcement announcement) {
  run_soon(executor_,
           [this, primary, announcement = std::move(announcement)] { edge_.on(primary, announcement); });
}

void PacketEdge::take_tunnel(std::unique_ptr<TlsStream> stream, VmId vm, std::string holder) {
  boost::asio::post(executor_, [this, stream = std::move(stream), vm, holder = std::move(holder)]() mutable {
    server_.take(std::move(stream), vm, std::move(holder));
  });
}

PacketEdge::Status PacketEdge::status() const {
  const std::scoped_lock lock(mutex_);
  return published_;
}

void PacketEdge::tick() {
  edge_.tick();
  ticker_.after(kTick, [this] { tick(); });
  status_.tunnels = server_.size();
  if (tun_ && tun_->trouble() != status_.tun_trouble) {
    status_.tun_trouble = tun_->trouble();
    tun_->trouble().empty() ? spdlog::info("the TUN device is open") : spdlog::warn("{}", tun_->trouble());
  }
  const std::scoped_lock lock(mutex_);
  published_ = status_;
  if (tun_) published_.unwritten_bytes = tun_->dropped_bytes();
}

}  // namespace keel::host
