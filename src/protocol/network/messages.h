// What a VM's network device, at its primary, exchanges with the edges, which are on every host. Any message
// may be lost, as a packet may.
#pragma once

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "protocol/network/rules.h"

namespace keel::network {

// One run of the command at a tunnel's far end. It stays the same while that goes from host to host.
struct TunnelId {
  uint64_t session = 0;  // Random. With 0 this names no tunnel, and stands for the hosts' own network.
  std::string holder;

  explicit operator bool() const { return session != 0; }
  Ipv4 source() const { return tunnel_source(session, is_operator(holder)); }
  auto operator<=>(const TunnelId&) const = default;
};

// What a tunnel is opened for.
struct TunnelUses {
  std::vector<uint16_t> ports;  // Of the guest, which it dials.
  std::vector<Target> targets;  // For which it answers the guest.

  bool operator==(const TunnelUses&) const = default;
};

// To every edge, at each change and then again and again: the sender is this VM's primary.
struct Announcement {
  VmId vm;
  Generation generation;
  uint64_t starts = 0;  // Of the guest in this generation. Packets that came before the latest may be lost.
  Rules rules;
  uint64_t lap = 0;  // See laps.h.
};

// An announcement may be lost, and a host may have started since. By its absence an edge also learns that it
// is cut off, which is urgent only for the tunnels that end there.
inline constexpr Duration kAnnounceEvery = 1s;
inline constexpr Duration kAnnounceToTunnelsEvery = 250ms;

// To the primary, after each announcement: the tunnel ends at the sender.
struct Attachment {
  VmId vm;
  TunnelId tunnel;
  uint64_t attempt = 0;  // Rises with each of the tunnel's dials, so a host that it has left cannot claim it.
  TunnelUses uses;
  bool has_hung_up = false;  // Or rather it did, and its command has died unless it dials again.
};

struct Inbound {
  VmId vm;
  TunnelId tunnel;
  Bytes packets;     // A batch.
  uint64_t lap = 0;  // In which they came from the hosts' network, as far as the edge had heard.
};

struct Outbound {
  VmId vm;
  Generation generation;
  TunnelId tunnel;
  Bytes packets;
};

}  // namespace keel::network
