// Where packets enter and leave the cluster. Each host has one edge, which passes those from its TUN device
// and its tunnels to each VM's primary. It keeps nothing that matters, so any host can take its place, and it
// never answers a packet: only the primary knows the connections. It needs nothing of the core's, so it can
// run on another thread, where a flood ends.
#pragma once

#include <deque>
#include <map>

#include "protocol/network/filter.h"
#include "protocol/network/fragments.h"
#include "protocol/network/laps.h"

namespace keel::network {

// The edge's view of a tunnel that ends at its host. None of these may call the edge.
class TunnelMouth {
 public:
  virtual void send(Bytes packets) = 0;
  virtual void resume() = 0;                 // Packets to the VM may have been lost.
  virtual void close(const Error& why) = 0;  // The edge has forgotten it.

 protected:
  ~TunnelMouth() = default;
};

class Edge {
 public:
  // A peer doubles its wait at each lost packet, so it may be silent long after the VM is back. The last
  // packets are therefore given again to a guest that has just started. TCP drops those that it has had,
  // as long as they are recent (laps.h).
  static constexpr size_t kMostKeptBytes = 512 * KiB;  // For one VM.
  static constexpr size_t kMostKeptInAll = 64 * MiB;
  static constexpr size_t kBatchCharge = 128;        // What a batch counts besides its bytes.
  static constexpr size_t kLargestBatch = 64 * KiB;  // Before its last packet.
  // With no announcement for so long, this host may be cut off, and tunnels are sent to another.
  static constexpr Duration kTunnelsLeaveAfter = 4 * kAnnounceToTunnelsEvery;
  static constexpr Duration kTunnelsRefusedAfter = 3 * kAnnounceEvery;
  static constexpr Duration kForgetAfter = 1h;  // By then no peer waits.
  // For one holder and one VM. Those that come from a failed host have connections, and so find more room.
  static constexpr size_t kMostTunnels = 64;
  static constexpr size_t kMostOldTunnels = 4 * kMostTunnels;
  // For so long each primary is told of a tunnel that has hung up, since the first may fail.
  static constexpr Duration kHangUpIsToldFor = 1min;

  // None of these may call the edge.
  struct Hooks {
    std::function<Time()> now;
    std::function<void(const HostId& primary, Inbound)> send;
    std::function<void(const HostId& primary, Attachment)> attach;
    std::function<void(VmId from, Bytes packets)> write;  // To the hosts' network.
  };

  explicit Edge(Hooks hooks) : hooks_(std::move(hooks)) {}

  void tick();
  void on(const HostId& primary, const Announcement& announcement);
  void on(Outbound outbound);
  void from_network(std::string_view packets);

  // Gives the guest's address. The mouth is used until `close_tunnel`, or until its own `close`. An old
  // tunnel is one that some host has welcomed before.
  Result<Ipv4> open_tunnel(const Attachment& attachment, TunnelMouth& mouth, bool is_old = false);
  void from_tunnel(VmId id, const TunnelId& tunnel, const Bytes& packets);
  // It has hung up if its connection ended, and did not merely fall silent.
  void close_tunnel(VmId id, const TunnelId& tunnel, bool has_hung_up = false);

  size_t kept_bytes() const;

 private:
  struct Tunnel {
    Attachment attachment;
    TunnelMouth* mouth = nullptr;
    Time opened_at;
  };

  struct Kept {
    Bytes packets;
    uint64_t lap = 0;
  };

  struct Vm {
    HostId primary;
    Generation generation;
    uint64_t starts = 0;
    uint64_t lap = 0;
    Time announced_at;
    Filter filter;
    Rations rations;
    std::deque<Kept> kept;  // The oldest first.
    size_t kept_bytes = 0;
    std::map<TunnelId, Tunnel> tunnels;
    std::deque<std::pair<Time, Attachment>> hung_up;  // The oldest first.
  };

  void set_rules(VmId id, Vm& vm, const Rules& rules);
  void release_address(VmId id, const Vm& vm);
  static bool lets_in(Vm& vm, const Arrival& arrival, const TunnelId& tunnel, size_t bytes, Time now);
  void forward(VmId id, const Bytes& packets);
  void trim(Vm& vm) const;
  static void close_tunnels(Vm& vm, const std::function<Result<>(const Tunnel&)>& check);

  const Hooks hooks_;
  std::map<VmId, Vm> vms_;
  std::map<Ipv4, VmId> addresses_;
  Fragments fragments_;
};

}  // namespace keel::network
