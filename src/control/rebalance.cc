#include "control/rebalance.h"

#include <algorithm>
#include <set>

namespace keel {
namespace {

using Vm = std::shared_ptr<const VmRecord>;

// A hand-over costs milliseconds, so any that evens things out is worth it.
std::optional<GoalChange> best_handover(const Fleet& fleet, const std::vector<Vm>& vms, const Placer& placer,
                                        const HostId& to) {
  std::optional<GoalChange> best;
  int64_t most = placer.primaries(to) + 1;
  for (const Vm& vm : vms) {
    if (vm->member_on(to) == nullptr || placer.primaries(vm->holder) <= most) continue;
    if (!placer.can_promote(layout_of(*vm, vm->goal), to) || fleet.would_return(*vm, to)) continue;
    most = placer.primaries(vm->holder);
    best = {vm, with_primary(vm->goal, to), fmt::format("rebalancing from {} to {}", vm->holder, to)};
  }
  return best;
}

// A copy is dear, so a difference of a tenth is let be.
std::optional<GoalChange> best_copy(const std::vector<Vm>& vms, const Placer& placer, const HostId& to) {
  std::optional<GoalChange> best;
  int64_t most = placer.replicas(to) * 11 / 10 + 1;
  for (const Vm& vm : vms) {
    for (const HostId& from : vm->goal.hosts) {
      if (from == vm->holder || placer.replicas(from) <= most) continue;
      if (!placer.suits(layout_of(*vm, vm->goal), from, to)) continue;
      most = placer.replicas(from);
      best = {vm, with_replica_moved(vm->goal, from, to),
              fmt::format("rebalancing a replica from {} to {}", from, to)};
    }
  }
  return best;
}

}  // namespace

Rebalancing rebalance(const Fleet& fleet, const Pins& pins, Placer& placer) {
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
  for (const auto& [name, host] : fleet.hosts) {
    if (under_way + result.changes.size() >= kRebalancingAtOnce) break;
    if (!host.record.filling || !host.accepting() || occupied.contains(name)) continue;
    if (host.report->lacks_lease_store) continue;
    auto change = host.report->runner_fails ? std::nullopt : best_handover(fleet, movable, placer, name);
    if (!change) change = best_copy(movable, placer, name);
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
