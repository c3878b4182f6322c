#include "control/rebalance.h"

#include <algorithm>
#include <set>

namespace keel {
namespace {

using Vm = std::shared_ptr<const VmRecord>;

bool leaves_its_site(const Fleet& fleet, const VmRecord& vm, const HostId& from, const HostId& to) {
  return fleet.is_preferred(vm, from) && !fleet.is_preferred(vm, to);
}

// A hand-over to its backup in the site that it prefers, or if it has none there, a copy that makes one.
std::optional<GoalChange> step_to_preferred_site(const Fleet& fleet, const Vm& vm, const Placer& placer) {
  const Layout layout = placer.layout_of(*vm, vm->goal);
  const auto preferred = [&](const HostId& name) { return fleet.is_preferred(*vm, name); };
  const auto could_run_it = [&](const HostId& name) {
    const FleetHost* host = fleet.host(name);
    return preferred(name) && host->accepting() && !host->report->runner_fails &&
           !host->report->lacks_lease_store && !fleet.would_return(*vm, name);
  };
  for (const HostId& backup : vm->goal.hosts) {
    if (could_run_it(backup) && placer.can_promote(layout, backup)) {
      return GoalChange{vm, with_primary(vm->goal, backup),
                        fmt::format("moving to {}: it prefers {}", backup, layout.prefer_site)};
    }
    if (backup == vm->holder || std::ranges::any_of(vm->goal.hosts, preferred)) continue;
    const Result<HostId> to = placer.replacement(layout, backup);
    if (to && could_run_it(*to) && placer.check_primary(layout.sizes, *to)) {
      return GoalChange{vm, with_replica_moved(vm->goal, backup, *to),
                        fmt::format("copying to {}: it prefers {}", *to, layout.prefer_site)};
    }
  }
  return std::nullopt;
}

// A hand-over costs milliseconds, so any that evens things out is worth it.
std::optional<GoalChange> best_handover(const Fleet& fleet, const std::vector<Vm>& vms, const Placer& placer,
                                        const HostId& to) {
  std::optional<GoalChange> best;
  int64_t most = placer.primaries(to) + 1;
  for (const Vm& vm : vms) {
    if (vm->member_on(to) == nullptr || placer.primaries(vm->holder) <= most) continue;
    if (leaves_its_site(fleet, *vm, vm->holder, to)) continue;
    if (!placer.can_promote(placer.layout_of(*vm, vm->goal), to) || fleet.would_return(*vm, to)) continue;
    most = placer.primaries(vm->holder);
    best = {vm, with_primary(vm->goal, to), fmt::format("rebalancing from {} to {}", vm->holder, to)};
  }
  return best;
}

// A copy is dear, so a difference of a tenth is let be.
std::optional<GoalChange> best_copy(const Fleet& fleet, const std::vector<Vm>& vms, const Placer& placer,
                                    const HostId& to) {
  std::optional<GoalChange> best;
  int64_t most = placer.replicas(to) * 11 / 10 + 1;
  for (const Vm& vm : vms) {
    for (const HostId& from : vm->goal.hosts) {
      if (from == vm->holder || placer.replicas(from) <= most || leaves_its_site(fleet, *vm, from, to))
        continue;
      if (!placer.suits(placer.layout_of(*vm, vm->goal), from, to)) continue;
      most = placer.replicas(from);
      best = {vm, with_replica_moved(vm->goal, from, to),
              fmt::format("rebalancing a replica from {} to {}", from, to)};
    }
  }
  return best;
}

}  // namespace

Rebalancing rebalance(const Fleet& fleet, const Pins& pins, Placer& placer, const std::set<VmId>& strays) {
  std::vector<Vm> movable;
  std::set<HostId> occupied;  // With a change under way.
  size_t under_way = 0;
  for (const Vm& vm : fleet.vms) {
    const VmStatus* status = fleet.status(*vm);
    if (vm->goal.deleted || status == nullptr || status->state == VmState::paused) continue;
    if (!at_rest(*vm) || vm->goal.stand_in || status->state == VmState::starting) {
      ++under_way;
      occupied.insert(vm->goal.hosts.begin(), vm->goal.hosts.end());
      continue;
    }
    const auto pin = pins.find(vm->name);
    const bool pinned = pin != pins.end() && pin->second == vm->holder;
    if (!pinned && fleet.host(vm->holder)->report && status->fully_protected &&
        status->state != VmState::halted)
      movable.push_back(vm);
  }

  Rebalancing result;
  for (const Vm& vm : movable) {
    if (under_way + result.changes.size() >= kRebalancingAtOnce) break;
    auto change = strays.contains(vm->id) ? step_to_preferred_site(fleet, vm, placer) : std::nullopt;
    if (!change) continue;
    occupied.insert(change->goal.hosts.begin(), change->goal.hosts.end());
    propose(std::move(*change), placer, result.changes);
  }
  for (const GoalChange& change : result.changes) std::erase(movable, change.vm);
  for (const auto& [name, host] : fleet.hosts) {
    if (under_way + result.changes.size() >= kRebalancingAtOnce) break;
    if (!host.record.filling || !host.accepting() || occupied.contains(name)) continue;
    if (host.report->lacks_lease_store) continue;
    auto change = host.report->runner_fails ? std::nullopt : best_handover(fleet, movable, placer, name);
    if (!change) change = best_copy(fleet, movable, placer, name);
    if (!change) {
      result.filled.push_back(name);
      continue;
    }
    std::erase(movable, change->vm);
    occupied.insert(change->goal.hosts.begin(), change->goal.hosts.end());
    propose(std::move(*change), placer, result.changes);
  }
  // The last step may be one that only this round's changes make possible.
  if (under_way + result.changes.size() > 0) result.filled.clear();
  return result;
}

}  // namespace keel
