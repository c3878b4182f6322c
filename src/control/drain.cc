#include "control/drain.h"

#include <algorithm>
#include <set>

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

}  // namespace

Drain plan_drain(const Fleet& fleet, const HostId& host, bool for_removal) {
  Placer placer(fleet);
  Drain drain;
  DrainProgress& progress = drain.progress;
  // A holder claims for its heir first, and only then stops the guest and hands it over.
  std::set<VmId> running;
  if (const FleetHost* drained = fleet.host(host); drained != nullptr && drained->report) {
    for (const VmStatus& status : drained->report->vms) running.insert(status.id);
  }
  for (const auto& vm : fleet.vms) {
    if (vm->goal.deleted || !vm->involves(host)) continue;
    ++progress.replicas;
    progress.primaries += vm->holder == host || vm->goal.primary == host || running.contains(vm->id) ? 1 : 0;

    if (vm->holder == host) {
      const auto goal = leaving_goal(fleet, placer, *vm);
      if (!goal) progress.stuck.push_back(goal.error().message);
      if (goal && *goal != vm->goal) propose({vm, *goal}, placer, drain.handovers);
    } else if (for_removal && at_rest(*vm)) {
      const auto other = placer.replacement(layout_of(*vm, vm->goal), host);
      if (!other) progress.stuck.push_back(fmt::format("{}: {}", vm->name, other.error().message));
    }
  }
  progress.finished = progress.primaries == 0 && (!for_removal || progress.replicas == 0);
  return drain;
}

Result<> check_ok_to_stop(const Fleet& fleet, const std::vector<HostId>& hosts) {
  const auto stops = [&](const Member& member) { return std::ranges::count(hosts, member.host) > 0; };
  return refuse_if_any(fleet, hosts, "these VMs would have no current majority", [&](const VmRecord& vm) {
    const size_t left = std::ranges::count_if(vm.members, [&](const Member& member) {
      // A holder takes a moment to notice a dead backup, so the host must have answered too.
      const FleetHost* host = fleet.host(member.host);
      return !stops(member) && host != nullptr && host->up() && !host->report->leaving &&
             fleet.current(vm, member.host);
    });
    return left < kMajority && std::ranges::any_of(vm.members, stops);
  });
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
  if (!unused || !answers) return unused;
  // Nobody would ask a removed host for them again.
  UnexplainedVms found;
  found.look_at(name, *host->report, std::bind_front(&Fleet::vm, &fleet));
  const std::vector<ReplicaSet> vms = found.list();
  if (vms.empty()) return {};
  return fail(Errc::conflict, "no record explains the replica of {}; `keel status` says what to do",
              describe(vms.front()));
}

}  // namespace keel
