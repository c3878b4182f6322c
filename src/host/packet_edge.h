// Where guests' packets enter and leave this host: its edge, with the TUN device and the tunnels that end
// here. They share a loop of their own, so that a flood ends before it reaches the core.
#pragma once

#include <mutex>

#include "net/peer_network.h"
#include "tunnel/server.h"
#include "tunnel/tun_device.h"

namespace keel::host {

// Make it on its loop, and destroy it when that has stopped.
class PacketEdge {
 public:
  struct Status {
    std::string tun_trouble;  // Empty if the device is open, or the host has none.
    size_t tunnels = 0;
    // Totals since the start.
    uint64_t inbound_bytes = 0;  // That the rules and rations have let through.
    uint64_t outbound_bytes = 0;
    uint64_t unwritten_bytes = 0;  // Of those, what the TUN device did not take.
  };

  // `tun_device` is empty for a host that has only tunnels.
  PacketEdge(Executor executor, PeerNetwork& peers, const std::string& tun_device);

  void on(network::Outbound outbound);  // On its loop.

  // From any thread.
  void on(const HostId& primary, network::Announcement announcement);
  void take_tunnel(std::unique_ptr<TlsStream> stream, VmId vm, std::string holder);
  Status status() const;  // As of its last tick.

 private:
  network::Edge::Hooks hooks_for(PeerNetwork& peers);
  void tick();

  const Executor executor_;
  network::Edge edge_;
  tunnel::Server server_;
  std::optional<tunnel::TunDevice> tun_;
  Status status_;
  Timer ticker_;

  mutable std::mutex mutex_;
  Status published_;
};

}  // namespace keel::host
