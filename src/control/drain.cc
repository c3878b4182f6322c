#include "control/drain.h"

#include <algorithm>

#include "control/unexplained.h"

namespace keel {
namespace {

constexpr size_t kMajority = kReplicas / 2 + 1;
constexpr size_t kNamesShown = 10;

// Refuses, naming them, if `matches` holds for any VM. A record that cannot be read might be such a VM's.
Result<> refuse_if_any(const Fleet& fleet, const std::vector<HostId>& hosts, std::string_view problem,
                       const std::function<bool(const VmRecord&)>& matches) {
  for (const HostId& host : hosts) {
    if (fleet.host(host) == nullptr) return fail(Errc::not_found, "there is no host named {}", host);
  }
  if (!fleet.unreadable.empty()) return fail(Errc::corrupt, "{}", fleet.unreadable.front());
  std::vector<std::string_view> names;
  for (const auto& vm : fleet.vms) {
    if (!vm->goal.deleted && matches(*vm)) names.push_back(vm->name);
  }
  if (names.empty()) return {};
  const size_t more = names.size() - std::min(names.size(), kNamesShown);
  names.resize(names.size() - more);
  return fail(Errc::conflict, "{}: {}{}", problem, fmt::join(names, ", "),
              more > 0 ? fmt::format(" and {} more", more) : "");
}

// Of a silent host, the others can tell those that it holds.
std::vector<ReplicaSet> unexplained_on(const Fleet& fleet, const HostId& name) {
  const FleetHost* host = fleet.host(name);
  if (host == nullptr) return {};
  UnexplainedVms found;
  for (const auto& [other, its] : fleet.hosts) {
    if (its.report && (other == name || !host->report))
      found.look_at(other, *its.report, std::bind_front(&Fleet::vm, &fleet));
  }
  std::vector<ReplicaSet> vms = found.list();
  std::erase_if(vms, [&](const ReplicaSet& vm) { return !host->report && vm.promised_to != name; });
  return vms;
}

std::string complaint_of(const ReplicaSet& vm) {
  return fmt::format("no record explains the replica of {}; `keel status` says what to do", describe(vm));
}

Result<> refuse_if_unexplained(const Fleet& fleet, const std::vector<HostId>& hosts) {
  for (const HostId& host : hosts) {
    if (const auto vms = unexplained_on(fleet, host); !vms.empty())
      return fail(Errc::conflict, "{}", complaint_of(vms.front()));
  }
  return {};
}

// A holder claims for its heir first, and only then stops the guest and hands it over. If it has not
// answered, only the heir can show that this is done.
bool may_still_run(const Fleet& fleet, const VmRecord& vm, const HostId& name) {
  if (const FleetHost* host = fleet.host(name); host != nullptr && host->report)
    return std::ranges::count(host->report->vms, vm.id, &VmStatus::id) > 0;
  const VmStatus* status = fleet.status(vm);
  return status == nullptr || status->state == VmState::starting;
}

Result<> refuse_if_calling(const Fleet& fleet, const std::vector<HostId>& hosts) {
  for (const HostId& name : hosts) {
    const FleetHost* host = fleet.host(name);
    if (host == nullptr || !host->report) continue;
    for (const VmStatus& vm : host->report->vms) {
      if (vm.attempts_without_keys == 0) continue;
      return fail(Errc::conflict, "{} is making a call without a key for {}; drain it first", name, vm.name);
    }
    if (host->report->calling_for.empty()) continue;
    return fail(
        Errc::conflict,
        "{} has yet to pass on the outcomes of calls that it made for these VMs: {}; see `keel vm calls`",
        name, fmt::join(host->report->calling_for, ", "));
  }
  return {};
}

// The hosts of its members, and those that its holder may make members before a stop takes effect.
std::vector<std::vector<HostId>> possible_members(const VmRecord& vm) {
  std::vector<HostId> present;
  std::ranges::transform(vm.members, std::back_inserter(present), &Member::host);
  Goal relieved = vm.goal;
  if (relieved.stand_in) relieved.keep_stand_in();
  return {present, vm.goal.hosts, relieved.hosts};
}

bool loses_majority(const Fleet& fleet, const VmRecord& vm, const std::vector<HostId>& members,
                    const std::vector<HostId>& stopping) {
  const auto stops = [&](const HostId& name) { return std::ranges::count(stopping, name) > 0; };
  const size_t left = std::ranges::count_if(members, [&](const HostId& name) {
    if (stops(name)) return false;
    if (vm.member_on(name) == nullptr) return true;  // It joins only once it is current.
    // A holder takes a moment to notice a dead backup, so the host must have answered too.
    const FleetHost* host = fleet.host(name);
    return host != nullptr && host->up() && !host->report->leaving && fleet.current(vm, name);
  });
  return left < kMajority && std::ranges::any_of(members, stops);
}

}  // namespace

Drain plan_drain(const Fleet& fleet, const HostId& host, bool for_removal) {
  Placer placer(fleet);
  Drain drain;
  DrainProgress& progress = drain.progress;
  // Without its record a VM can neither be handed over nor get another replica.
  for (const ReplicaSet& vm : unexplained_on(fleet, host)) {
    const std::optional<HostReport>& report = fleet.host(host)->report;
    const bool holds = !report || std::ranges::count(report->vms, vm.id, &VmStatus::id) > 0;
    ++progress.replicas;
    progress.primaries += holds ? 1 : 0;
    if (holds || for_removal) progress.stuck.push_back(complaint_of(vm));
  }
  for (const auto& vm : fleet.vms) {
    if (vm->goal.deleted || !vm->involves(host)) continue;
    ++progress.replicas;
    progress.primaries +=
        vm->holder == host || vm->goal.primary == host || may_still_run(fleet, *vm, host) ? 1 : 0;

    if (vm->holder == host) {
      const auto goal = leaving_goal(fleet, placer, *vm);
      if (!goal) progress.stuck.push_back(goal.error().message);
      if (goal && *goal != vm->goal) propose({vm, *goal}, placer, drain.handovers);
    } else if (for_removal && at_rest(*vm)) {
      const auto other = placer.replacement(placer.layout_of(*vm, vm->goal), host);
      if (!other) progress.stuck.push_back(fmt::format("{}: {}", vm->name, other.error().message));
    }
  }
  progress.finished = progress.primaries == 0 && (!for_removal || progress.replicas == 0);
  return drain;
}

Result<> check_ok_to_stop(const Fleet& fleet, const std::vector<HostId>& hosts) {
  const auto is_at_risk = [&](const VmRecord& vm) {
    return std::ranges::any_of(possible_members(vm), [&](const std::vector<HostId>& members) {
      return loses_majority(fleet, vm, members, hosts);
    });
  };
  return refuse_if_any(fleet, hosts, "these VMs would have no current majority", is_at_risk)
      .and_then([&] { return refuse_if_unexplained(fleet, hosts); })
      .and_then([&] { return refuse_if_calling(fleet, hosts); });
}

Result<> check_unused(const Fleet& fleet, const HostId& name) {
  const FleetHost* host = fleet.host(name);
  const bool answers = host != nullptr && host->report;
  const std::string problem = answers ? fmt::format("drain {} for removal first, as it has replicas of", name)
                                      : fmt::format(
                                            "{0} does not answer. If it will never return, `keel host lost "
                                            "{0}` has its replicas replaced. It still has those of",
                                            name);
  Result<> unused =
      refuse_if_any(fleet, {name}, problem, [&](const VmRecord& vm) { return vm.involves(name); });
  // Nobody would ask a removed host for them again.
  return unused.and_then([&] { return refuse_if_unexplained(fleet, {name}); });
}

}  // namespace keel
