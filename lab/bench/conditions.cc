#include "bench/conditions.h"

namespace keel::bench {
namespace {

// Twice the time after which a holder marks a silent member as out.
constexpr Seconds kMarking = 2;
constexpr Seconds kClaiming = 0.5;

bool has(const Names& names, std::string_view name) { return std::ranges::count(names, name) > 0; }
bool active(const FaultRecord& fault, Seconds time) { return fault.at <= time && time < fault.healed; }
bool loses_disk(FaultKind kind) { return kind == FaultKind::wipe || kind == FaultKind::rollback; }

bool separates(const FaultRecord& fault, std::string_view one, std::string_view other) {
  const auto group_of = [&](std::string_view server) {
    return std::ranges::find_if(fault.groups, [&](const Names& group) { return has(group, server); });
  };
  const auto first = group_of(one);
  const auto second = group_of(other);
  return first != second && first != fault.groups.end() && second != fault.groups.end();
}

}  // namespace

bool fails_hosts(const FaultRecord& fault) { return !is_operation(fault.kind); }

bool stops_servers(const FaultRecord& fault) {
  return fails_hosts(fault) && fault.kind != FaultKind::partition && fault.kind != FaultKind::slow_net &&
         fault.kind != FaultKind::slow_disk && fault.kind != FaultKind::clone;
}

// A primary that has just moved is not yet a member.
bool touches(const FaultRecord& fault, const Placement& placement) {
  const auto hit = [&](const std::string& host) { return has(fault.servers, host); };
  return fails_hosts(fault) && (hit(placement.primary) || std::ranges::any_of(placement.members, hit));
}

bool touches_bank(const FaultRecord& fault) { return has(fault.servers, kBank); }

bool Conditions::up(std::string_view server, Seconds time) const {
  return std::ranges::none_of(faults_, [&](const FaultRecord& fault) {
    return active(fault, time) && (stops_servers(fault) || server == kBank) && has(fault.servers, server);
  });
}

bool Conditions::linked(std::string_view one, std::string_view other, Seconds time) const {
  return up(one, time) && up(other, time) && std::ranges::none_of(faults_, [&](const FaultRecord& fault) {
           return active(fault, time) && separates(fault, one, other);
         });
}

bool Conditions::reaches_lease_store(const std::string& host, Seconds time) const {
  return std::ranges::any_of(lease_members_, [&](const std::string& member) {
    const size_t peers = std::ranges::count_if(
        lease_members_, [&](const std::string& other) { return linked(member, other, time); });
    return linked(host, member, time) && 2 * peers > lease_members_.size();
  });
}

// An emptied replica is part of no quorum until it has been rebuilt.
bool Conditions::holds_replica(const Placement& placement, const std::string& host, Seconds time) const {
  return std::ranges::none_of(faults_, [&](const FaultRecord& fault) {
    return loses_disk(fault.kind) && fault.at <= time && fault.at > placement.last_protected &&
           has(fault.servers, host);
  });
}

bool Conditions::has_majority(const Placement& placement, const std::string& host, Seconds time) const {
  return holds_replica(placement, host, time) &&
         std::ranges::any_of(placement.members, [&](const std::string& other) {
           return other != host && linked(host, other, time) && holds_replica(placement, other, time);
         });
}

// A disk may be an old copy once its machine has lost its RAM. Such a replica counts for a takeover only if
// every member answers, or if the missing one had been away for long enough to be marked as out.
bool Conditions::can_take_over(const Placement& placement, const std::string& host, Seconds time) const {
  const auto missing = std::ranges::find_if(
      placement.members, [&](const std::string& other) { return !linked(host, other, time); });
  if (missing == placement.members.end()) return true;
  return std::ranges::none_of(faults_, [&](const FaultRecord& fault) {
    const bool forgets =
        fault.kind == FaultKind::crash || fault.kind == FaultKind::reboot || fault.kind == FaultKind::silence;
    if (!forgets || fault.healed > time || fault.healed < placement.last_protected) return false;
    const auto present = [&](const std::string& member) {
      return member != *missing && has(fault.servers, member);
    };
    const bool marked = !linked(host, *missing, fault.at - kMarking);
    return !marked && std::ranges::any_of(placement.members, present);
  });
}

bool Conditions::killed(const std::string& host, Seconds from, Seconds to) const {
  return std::ranges::any_of(faults_, [&](const FaultRecord& fault) {
    const bool kills = fault.kind == FaultKind::crash || fault.kind == FaultKind::kill ||
                       fault.kind == FaultKind::reboot || fault.kind == FaultKind::silence ||
                       loses_disk(fault.kind);
    return kills && fault.healed > from && fault.at <= to && has(fault.servers, host);
  });
}

bool Conditions::has_quorum(const Placement& placement, Seconds time) const {
  return up(kBank, time) && std::ranges::any_of(placement.members, [&](const std::string& host) {
           const bool running = host == placement.primary && !killed(host, placement.resumed, time);
           return has_majority(placement, host, time) &&
                  (running || (reaches_lease_store(host, time) && can_take_over(placement, host, time)));
         });
}

bool Conditions::alone_on_bad_link(const Placement& placement, Seconds time) const {
  const auto is_sick = [&](const std::string& host) {
    return std::ranges::any_of(faults_, [&](const FaultRecord& fault) {
      return fault.kind == FaultKind::slow_net && fault.at <= time && time < fault.healed + kClaiming &&
             !fault.groups.empty() && has(fault.groups.front(), host);
    });
  };
  return is_sick(placement.primary) && std::ranges::none_of(placement.members, [&](const std::string& host) {
           return host != placement.primary && is_sick(host);
         });
}

bool Conditions::lost_majority(const Placement& placement, Seconds from, Seconds to) const {
  const auto cut = [&](Seconds time) { return !has_majority(placement, placement.primary, time); };
  return killed(placement.primary, placement.resumed, to) || cut(from) ||
         std::ranges::any_of(faults_, [&](const FaultRecord& fault) {
           // A rebuild of the lease store ends every holder's generation.
           const bool rebuilt = loses_store(fault.kind) && fault.at <= to && fault.healed > from;
           return rebuilt || (fault.at > from && fault.at <= to && cut(fault.at));
         });
}

}  // namespace keel::bench
