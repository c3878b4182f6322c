// IPv4 addresses, and the ranges of them that Keel treats specially.
#pragma once

#include <compare>
#include <set>

#include "base/result.h"

namespace keel::network {

using Ipv4 = uint32_t;  // In the machine's byte order, so 10.0.0.1 is 0x0a000001.

struct Prefix {
  Ipv4 first = 0;
  int length = 32;

  constexpr Ipv4 last() const { return first | static_cast<Ipv4>(uint64_t{UINT32_MAX} >> length); }
  constexpr bool contains(Ipv4 address) const { return first <= address && address <= last(); }
  constexpr bool contains(Prefix other) const { return contains(other.first) && contains(other.last()); }
  auto operator<=>(const Prefix&) const = default;
};

Result<Ipv4> parse_ipv4(std::string_view text);
Result<Prefix> parse_prefix(std::string_view text);  // A lone address counts as one of length 32.
Result<uint16_t> parse_port(std::string_view text);
std::string to_text(Ipv4 address);
std::string to_text(Prefix prefix);

// Users' text for a message: in quotes, short, and with nothing that a terminal would obey.
std::string in_quotes(std::string_view text);

// What kind of addresses these are, such as "loopback", if no rule can let any of them in or out. Else empty.
std::string_view why_special(Prefix prefix);
inline bool is_special(Ipv4 address) { return !why_special({address}).empty(); }

// The addresses of the cluster's hosts and of its etcd, with which no guest exchanges packets.
using ClusterAddresses = std::set<Ipv4>;

// These come from 240.0.0.0/4, which the Internet does not route and the filter counts as special. They exist
// only inside guests and tunnels, so they hide no address that a guest may need. Guests keep them in their
// memory, so neither they nor the two functions may change.
inline constexpr Ipv4 kUnroutedGuest = 0xf0000001;  // Of each VM that has no address of its own.
// The source of the connections that come in by a tunnel. Every host assigns the same. Two tunnels may share
// one, and a VM still tells their connections apart. The guest's kernel shows an operator's as loopback.
Ipv4 tunnel_source(uint64_t session, bool is_operators);
// What a guest is told for a name that it reaches by a tunnel.
Ipv4 stand_in_for(std::string_view name);

}  // namespace keel::network
