#include "control/goals.h"

#include <algorithm>

namespace keel {
namespace {

Result<> check_destination(const Fleet& fleet, const HostId& name) {
  const FleetHost* host = fleet.host(name);
  if (host == nullptr) return fail(Errc::not_found, "there is no host named {}", name);
  if (host->accepting()) return {};
  if (!host->report) return fail(Errc::conflict, "{} does not answer", name);
  if (!host->up()) return fail(Errc::conflict, "{} takes no VMs: {}", name, host->report->complaint());
  return fail(Errc::conflict, "{} is {}", name,
              host->report->leaving ? "shutting down" : to_string(host->record.mode));
}

// The newcomer replaces the member on its own rack, or else one in its own site, or else the old primary. So
// the VM spans as many of each as before.
HostId displaced_by(const Fleet& fleet, const VmRecord& vm, const HostId& name) {
  const HostRecord& newcomer = fleet.host(name)->record;
  return std::ranges::max(vm.goal.hosts, {}, [&](const HostId& member) {
    const FleetHost* host = fleet.host(member);
    return std::tuple(host != nullptr && same_rack(host->record, newcomer),
                      host != nullptr && same_site(host->record, newcomer), member == vm.holder);
  });
}

}  // namespace

const HostId* joining_host(const VmRecord& vm) {
  const auto found = std::ranges::find_if(vm.goal.hosts, [&](const HostId& host) {
    return vm.member_on(host) == nullptr && !vm.stand_in_has_seat_of(host);
  });
  return found == vm.goal.hosts.end() ? nullptr : &*found;
}

bool at_rest(const VmRecord& vm) { return !vm.goal.primary && joining_host(vm) == nullptr; }

Goal with_primary(Goal goal, const HostId& primary) {
  goal.primary = primary;
  return goal;
}

Goal with_replica_moved(Goal goal, const HostId& from, const HostId& to) {
  std::vector<HostId> hosts = goal.hosts;
  std::ranges::replace(hosts, from, to);
  goal.set_hosts(std::move(hosts));
  return goal;
}

Result<HostId> best_successor(const Fleet& fleet, const Placer& placer, const VmRecord& vm) {
  const auto cost = [&](const HostId& host) {
    const HostReport& report = *fleet.host(host)->report;
    return std::tuple(report.runner_fails, report.lacks_lease_store, !fleet.is_preferred(vm, host),
                      placer.primaries(host));
  };
  const HostId* best = nullptr;
  const HostId* cut_off = nullptr;
  for (const HostId& host : vm.goal.hosts) {
    if (host == vm.holder || !fleet.current(vm, host) || !check_destination(fleet, host)) continue;
    if (fleet.would_return(vm, host)) {
      cut_off = &host;
      continue;
    }
    if (best == nullptr || cost(host) < cost(*best)) best = &host;
  }
  if (best != nullptr) return *best;
  if (cut_off != nullptr)
    return fail(Errc::conflict, "{} could go only to {}, which cannot reach its external service", vm.name,
                *cut_off);
  return fail(Errc::conflict, "{} has no current backup on a host that is up and uncordoned", vm.name);
}

Result<Goal> leaving_goal(const Fleet& fleet, const Placer& placer, const VmRecord& vm) {
  const auto ready = [&](const std::optional<HostId>& host) { return host && fleet.current(vm, *host); };
  if (ready(vm.goal.primary) || ready(vm.goal.stopover)) return vm.goal;
  return best_successor(fleet, placer, vm).map([goal = vm.goal](const HostId& next) mutable {
    (goal.primary ? goal.stopover : goal.primary) = next;
    return goal;
  });
}

Result<Goal> move_goal(const Fleet& fleet, const Placer& placer, const VmRecord& vm,
                       const std::optional<HostId>& to) {
  if (vm.goal.deleted) return fail(Errc::not_found, "there is no VM named {}", vm.name);
  if (vm.members.size() < kReplicas) return fail(Errc::conflict, "{} is still being created", vm.name);
  if (vm.goal.primary && to && to != vm.goal.primary) {
    return fail(Errc::conflict, "{} is moving to {}; cancel that first", vm.name, *vm.goal.primary);
  }
  if (vm.goal.primary || to == vm.holder) return vm.goal;
  if (!to) return best_successor(fleet, placer, vm).map(std::bind_front(with_primary, vm.goal));

  if (auto open = check_destination(fleet, *to); !open) return pass_on(open);
  if (std::ranges::count(vm.goal.hosts, *to) > 0) return with_primary(vm.goal, *to);
  // A stand-in with a seat is one of the three from now on.
  if (vm.goal.stand_in && vm.stand_in_has_seat_of(vm.goal.stand_in->seat)) {
    VmRecord settled = vm;
    settled.goal.keep_stand_in();
    return move_goal(fleet, placer, settled, to);
  }
  if (const HostId* joining = joining_host(vm)) {
    return fail(Errc::conflict, "{} is copying a replica to {}; try again after that", vm.name, *joining);
  }
  if (auto room = placer.check_primary(placer.sizes_of(vm), *to); !room) return pass_on(room);
  return with_primary(with_replica_moved(vm.goal, displaced_by(fleet, vm, *to), *to), *to);
}

Goal abandoned_goal(const VmRecord& vm) {
  KEEL_ASSERT(vm.members.size() >= kReplicas);
  Goal goal = vm.goal;
  goal.primary = goal.stopover = std::nullopt;
  std::vector<HostId> hosts;
  hosts.reserve(vm.members.size());
  for (const Member& member : vm.members) hosts.push_back(member.host);
  goal.set_hosts(std::move(hosts));
  return goal;
}

void propose(GoalChange change, Placer& placer, std::vector<GoalChange>& changes) {
  placer.remove(placer.layout_of(*change.vm, change.vm->goal));
  placer.add(placer.layout_of(*change.vm, change.goal));
  changes.push_back(std::move(change));
}

std::function<Result<Goal>(const VmRecord&)> if_unchanged(const GoalChange& change) {
  return [change](const VmRecord& now) -> Result<Goal> {
    if (now.revision != change.vm->revision) return fail(Errc::conflict, "{} has changed", now.name);
    return change.goal;
  };
}

}  // namespace keel
