// Judges packets and tunnels by a VM's rules. It runs in keeld, since a program can overwrite its kernel. It
// keeps no state, so it says only who may open a connection: the device holds other packets to its table.
#pragma once

#include <array>

#include "protocol/network/messages.h"
#include "protocol/network/ration.h"
#include "tcp/packet.h"

namespace keel::network {

// Names one of a VM's connections.
struct Ends {
  Ipv4 peer = 0;
  uint16_t peer_port = 0;
  uint16_t port = 0;  // The guest's.

  auto operator<=>(const Ends&) const = default;
};

inline Ends ends_of(tcp::Endpoint guest, tcp::Endpoint peer) { return {peer.address, peer.port, guest.port}; }

// A packet on its way to a guest.
struct Arrival {
  Ipv4 to = 0;
  Ends ends;
  std::optional<tcp::Segment> segment;  // Nothing for ICMP's error about one of the guest's.

  bool opens() const { return segment && segment->opens(); }
};

// Nothing for what no guest may be given, whatever its rules.
std::optional<Arrival> read_arrival(std::string_view packet);
// Likewise for what none may send: all but TCP, fragments, IP's options, and a SYN with a FIN or a reset.
std::optional<tcp::Segment> read_departure(std::string_view packet);

enum class Way : uint8_t { none, direct, tunnel };

class Filter {
 public:
  Filter() = default;
  Filter(Rules rules, uint16_t http_port, ClusterAddresses cluster);

  const Rules& rules() const { return rules_; }  // Less those for the --http port.
  bool may_meet(Ipv4 peer) const;                // On the hosts' network, if a rule allows it.
  Way way_to(std::string_view name) const;

  // Whether the peer may open this connection.
  bool admits(const Ends& ends, const TunnelId& tunnel) const;
  // The rule by which the guest may open it, or null. `means_peer` is asked of names that go by no tunnel.
  const ConnectRule* rule_to_dial(const Ends& ends,
                                  const std::function<bool(const std::string& name)>& means_peer) const;
  // All that can be said without the table: the packet opens a connection rightly, or may belong to one.
  bool may_concern_guest(const Arrival& arrival, const TunnelId& tunnel) const;

  bool may_answer_for(const std::string& holder, const Target& target) const;
  Result<> check_tunnel(const std::string& holder, const TunnelUses& uses) const;
  // For one that has passed that check. It stays while any of its uses is left, since each packet is judged.
  Result<> check_old_tunnel(const std::string& holder, const TunnelUses& uses) const;

 private:
  bool may_enter_at(const std::string& holder, uint16_t port) const;

  Rules rules_;
  uint16_t http_port_ = 0;
  ClusterAddresses cluster_;
};

// What one VM may pass in one direction. Each has its own, so a flood costs other VMs only the reading of it.
class Rations {
 public:
  // A SYN costs a checkpoint, and a place in the guest. So there are far fewer of those, and one peer gets
  // only half of them, which leaves room for others while it floods.
  static constexpr int64_t kOpeningsPerSecond = 2000;
  static constexpr int64_t kOpeningsAtOnce = 4096;
  // A packet counts once, and once more for each 2 KiB. This allows 600 MB a second or more.
  static constexpr int64_t kPacketsPerSecond = 400'000;
  static constexpr int64_t kPacketsAtOnce = 65'536;

  bool allow(Time now, Ipv4 peer, bool opens, size_t bytes);

 private:
  Ration<kPacketsPerSecond, kPacketsAtOnce> packets_;
  Ration<kOpeningsPerSecond, kOpeningsAtOnce> openings_;
  std::array<Ration<kOpeningsPerSecond / 2, kOpeningsAtOnce / 2>, 64> by_peer_;  // By a hash.
};

}  // namespace keel::network
