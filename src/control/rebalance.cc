#include "control/rebalance.h"

#include <algorithm>
#include <set>

namespace keel {
namespace {

using Vm = std::shared_ptr<const VmRecord>;

constexpr size_t kVmsWeighedInAStep = 32;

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
  Turn turn = Turn::endless();
  return *Rebalancer(fleet, pins, placer, strays).go_on(turn);
}

Rebalancer::Rebalancer(const Fleet& fleet, const Pins& pins, Placer& placer, const std::set<VmId>& strays)
    : fleet_(fleet), placer_(placer) {
  for (const Vm& vm : fleet.vms) {
    const VmStatus* status = fleet.status(*vm);
    if (vm->goal.deleted || status == nullptr || status->state == VmState::paused) continue;
    if (!at_rest(*vm) || vm->goal.stand_in || status->state == VmState::starting) {
      ++under_way_;
      occupied_.insert(vm->goal.hosts.begin(), vm->goal.hosts.end());
      continue;
    }
    const auto pin = pins.find(vm->name);
    const bool pinned = pin != pins.end() && pin->second == vm->holder;
    if (pinned || !fleet.host(vm->holder)->report || !status->fully_protected ||
        status->state == VmState::halted)
      continue;
    movable_.push_back(vm);
    if (strays.contains(vm->id)) strays_.push_back(vm);
  }
}

std::optional<Rebalancing> Rebalancer::go_on(Turn& turn) {
  const auto bring_home = [this](const Vm& vm) {
    if (!may_change_more()) return;
    if (auto change = step_to_preferred_site(fleet_, vm, placer_)) add(std::move(*change));
  };
  if (!turn.go_through(strays_, next_stray_, kReplicas - 1, bring_home)) return std::nullopt;
  for (; next_host_ != fleet_.hosts.end() && may_change_more(); ++next_host_) {
    const auto& [name, host] = *next_host_;
    if (!host.record.filling || !host.accepting() || occupied_.contains(name)) continue;
    if (host.report->lacks_lease_store) continue;
    if (!turn.take(movable_.size() / kVmsWeighedInAStep)) return std::nullopt;
    fill(name, host);
  }
  // The last step may be one that only this round's changes make possible.
  if (under_way_ + result_.changes.size() > 0) result_.filled.clear();
  return std::move(result_);
}

void Rebalancer::fill(const HostId& name, const FleetHost& host) {
  auto change = host.report->runner_fails ? std::nullopt : best_handover(fleet_, movable_, placer_, name);
  if (!change) change = best_copy(fleet_, movable_, placer_, name);
  change ? add(std::move(*change)) : result_.filled.push_back(name);
}

void Rebalancer::add(GoalChange change) {
  std::erase(movable_, change.vm);
  occupied_.insert(change.goal.hosts.begin(), change.goal.hosts.end());
  propose(std::move(change), placer_, result_.changes);
}

}  // namespace keel
