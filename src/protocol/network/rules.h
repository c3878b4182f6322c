// What a VM may reach, and who may reach it. With no rule, nothing passes in either direction.
#pragma once

#include <vector>

#include "protocol/network/ipv4.h"

namespace keel::network {

// A holder is a certificate's role and name, as in "client:branch-7".
using Holders = std::vector<std::string>;
inline bool is_operator(std::string_view holder) { return holder.starts_with("operator:"); }

// "6379", or "9878:from=10.9.0.0/24,10.8.0.7,client:branch-7".
struct ListenRule {
  uint16_t port = 0;
  std::vector<Prefix> from;
  Holders holders;  // They may reach the port by a tunnel, as every operator may.

  bool operator==(const ListenRule&) const = default;
};

// "bank.example:9443", "10.9.0.7:9443" or "10.9.0.0/24:9443".
struct Target {
  std::string name;  // In lower case. If it is empty, `addresses` counts.
  Prefix addresses;
  uint16_t port = 0;

  // What the guest dials, if the target is reached by a tunnel.
  Ipv4 address_in_tunnel() const { return name.empty() ? addresses.first : stand_in_for(name); }
  auto operator<=>(const Target&) const = default;
};

// A target alone, or with ":via=tunnel" or ":via=client:dmz-1,client:dmz-2".
struct ConnectRule {
  Target target;
  bool via_tunnel = false;
  Holders holders;  // Their tunnels may stand in for the target, as every operator's may.

  bool operator==(const ConnectRule&) const = default;
};

struct Rules {
  static constexpr size_t kMostRules = 64;    // Of each kind.
  static constexpr size_t kMostSources = 32;  // In one rule's `from` or `via`.

  Ipv4 address = 0;  // 0 for a VM that has only tunnels.
  std::vector<ListenRule> listen;
  std::vector<ConnectRule> connect;
  std::string unknown;  // The fields of later versions (records/stored_json.h).

  bool empty() const { return listen.empty() && connect.empty(); }
  Ipv4 guest_address() const { return address != 0 ? address : kUnroutedGuest; }
  // The way is declared. It never depends on whether a tunnel happens to be open.
  bool goes_by_tunnel(const ConnectRule& rule) const { return rule.via_tunnel || address == 0; }
  bool operator==(const Rules&) const = default;
};

Result<Target> parse_target(std::string_view text);
// From the options' values. It makes every check that needs nothing else.
Result<Rules> parse_rules(const std::vector<std::string>& listen, const std::vector<std::string>& connect);
std::string to_text(const Target& target);
std::string to_text(const ListenRule& rule);
std::string to_text(const ConnectRule& rule);

// For an operator who sets rules: refuses those that could never let anything pass. The filter does not rely
// on this, since the hosts and the program may change later. `http_port` is 0 if the program has none.
Result<> check_rules(const Rules& rules, uint16_t http_port, const ClusterAddresses& cluster);

// A JSON object, for the VM's record. Each rule is kept as the text that an operator would write.
std::string encode_rules(const Rules& rules);
Result<Rules> decode_rules(std::string_view text);

}  // namespace keel::network
