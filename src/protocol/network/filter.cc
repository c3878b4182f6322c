#include "protocol/network/filter.h"

#include <algorithm>

#include "protocol/wire/reasons.h"

namespace keel::network {
namespace {

bool is_among(const std::string& holder, const Holders& holders) {
  return is_operator(holder) || std::ranges::count(holders, holder) > 0;
}

// Stacks differ on whether a SYN with a FIN or a reset opens a connection, so it could slip past the rules.
bool is_plain(const tcp::Segment& segment) {
  const bool is_odd_syn = segment.has(tcp::kSyn) && (segment.has(tcp::kFin) || segment.has(tcp::kRst));
  return !is_odd_syn && segment.source.port != 0 && segment.destination.port != 0;
}

}  // namespace

std::optional<Arrival> read_arrival(std::string_view packet) {
  const tcp::Parsed parsed = tcp::parse(packet, tcp::Verify::headers);
  if (const auto* segment = std::get_if<tcp::Segment>(&parsed); segment != nullptr && is_plain(*segment))
    return Arrival{segment->destination.address, ends_of(segment->destination, segment->source), *segment};
  if (const auto* error = std::get_if<tcp::Unreachable>(&parsed))
    return Arrival{error->source.address, ends_of(error->source, error->destination)};
  return std::nullopt;
}

std::optional<tcp::Segment> read_departure(std::string_view packet) {
  const tcp::Parsed parsed = tcp::parse(packet, tcp::Verify::headers);
  const auto* segment = std::get_if<tcp::Segment>(&parsed);
  return segment != nullptr && is_plain(*segment) ? std::optional(*segment) : std::nullopt;
}

Filter::Filter(Rules rules, uint16_t http_port, ClusterAddresses cluster)
    : rules_(std::move(rules)), http_port_(http_port), cluster_(std::move(cluster)) {
  std::erase_if(rules_.listen, [&](const ListenRule& rule) { return rule.port == http_port; });
}

bool Filter::may_meet(Ipv4 peer) const {
  return rules_.address != 0 && peer != rules_.address && !is_special(peer) && !cluster_.contains(peer);
}

Way Filter::way_to(std::string_view name) const {
  const auto rule =
      std::ranges::find(rules_.connect, name, [](auto& each) -> auto& { return each.target.name; });
  if (name.empty() || rule == rules_.connect.end()) return Way::none;
  return rules_.goes_by_tunnel(*rule) ? Way::tunnel : Way::direct;
}

bool Filter::admits(const Ends& ends, const TunnelId& tunnel) const {
  if (tunnel) return ends.peer == tunnel.source() && may_enter_at(tunnel.holder, ends.port);
  const auto has_peer = [&](Prefix prefix) { return prefix.contains(ends.peer); };
  return may_meet(ends.peer) && std::ranges::any_of(rules_.listen, [&](const ListenRule& rule) {
           return rule.port == ends.port && std::ranges::any_of(rule.from, has_peer);
         });
}

const ConnectRule* Filter::rule_to_dial(const Ends& ends,
                                        const std::function<bool(const std::string&)>& means_peer) const {
  if (ends.port == http_port_) return nullptr;  // The peer's packets would go to that port.
  const ConnectRule* direct = nullptr;
  for (const ConnectRule& rule : rules_.connect) {
    const Target& target = rule.target;
    if (target.port != ends.peer_port) continue;
    if (rules_.goes_by_tunnel(rule)) {
      // Such a rule names one peer, so it comes before a prefix that has the same.
      if (target.addresses.length == 32 && target.address_in_tunnel() == ends.peer) return &rule;
    } else if (target.name.empty() ? target.addresses.contains(ends.peer) : means_peer(target.name)) {
      direct = &rule;
    }
  }
  return may_meet(ends.peer) ? direct : nullptr;
}

bool Filter::may_concern_guest(const Arrival& arrival, const TunnelId& tunnel) const {
  if (arrival.to != rules_.guest_address()) return false;
  if (admits(arrival.ends, tunnel)) return true;
  if (arrival.opens()) return false;
  const ConnectRule* rule = rule_to_dial(arrival.ends, [](const std::string&) { return true; });
  if (rule == nullptr) return false;
  return rules_.goes_by_tunnel(*rule) ? tunnel && may_answer_for(tunnel.holder, rule->target) : !tunnel;
}

bool Filter::may_enter_at(const std::string& holder, uint16_t port) const {
  return std::ranges::any_of(rules_.listen, [&](const ListenRule& rule) {
    return rule.port == port && is_among(holder, rule.holders);
  });
}

bool Filter::may_answer_for(const std::string& holder, const Target& target) const {
  return target.addresses.length == 32 && std::ranges::any_of(rules_.connect, [&](const ConnectRule& rule) {
           return rule.target == target && rules_.goes_by_tunnel(rule) && is_among(holder, rule.holders);
         });
}

Result<> Filter::check_tunnel(const std::string& holder, const TunnelUses& uses) const {
  if (uses.ports.empty() && uses.targets.empty())
    return fail(Errc::invalid, "a tunnel needs a port or a target");
  // The refusal is the same whether or not there is a rule for others, so it tells a client nothing of those.
  for (const uint16_t port : uses.ports) {
    if (!may_enter_at(holder, port))
      return fail(Errc::forbidden, reason::kNoRule, "the VM has no rule --listen {}{}", port,
                  is_operator(holder) ? "" : ":from=" + holder);
  }
  for (const Target& target : uses.targets) {
    if (may_answer_for(holder, target)) continue;
    return fail(Errc::forbidden, reason::kNoRule, "the VM has no rule --connect {}:via={}", to_text(target),
                is_operator(holder) ? "tunnel" : holder);
  }
  return {};
}

Result<> Filter::check_old_tunnel(const std::string& holder, const TunnelUses& uses) const {
  const bool has_use =
      std::ranges::any_of(uses.ports, [&](uint16_t port) { return may_enter_at(holder, port); }) ||
      std::ranges::any_of(uses.targets, [&](const Target& target) { return may_answer_for(holder, target); });
  return has_use ? Result<>() : check_tunnel(holder, uses);
}

bool Rations::allow(Time now, Ipv4 peer, bool opens, size_t bytes) {
  constexpr uint32_t kGoldenRatio = 0x9e3779b9;
  static_assert(std::tuple_size_v<decltype(by_peer_)> == 1 << 6);
  // The narrowest comes first, so what it refuses uses up nothing of the others.
  if (opens && !(by_peer_[peer * kGoldenRatio >> (32 - 6)].take(now) && openings_.take(now))) return false;
  return packets_.take(now, static_cast<int64_t>(1 + bytes / (2 * KiB)));
}

}  // namespace keel::network
