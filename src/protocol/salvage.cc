#include "protocol/salvage.h"

#include <algorithm>

namespace keel {
namespace {

const ReplicaStatus* replica_in(const HostReport& report, VmId vm) {
  const auto found = std::ranges::find(report.replicas, vm, &ReplicaStatus::vm);
  return found == report.replicas.end() ? nullptr : &*found;
}

// Empty if the member votes and is whole.
std::string defect(const Member& member, VmId vm, const std::map<HostId, HostReport>& reports) {
  const auto report = reports.find(member.host);
  if (report == reports.end()) return "it does not answer";
  if (!report->second.trouble.empty()) return report->second.trouble;
  const ReplicaStatus* replica = replica_in(report->second, vm);
  if (replica == nullptr || replica->id != member.replica) return "its replica was lost";
  return replica->copying ? "its replica is damaged, or half copied" : "";
}

bool holds_majority(const HostReport& report, const VmRecord& record) {
  const auto answers = [](const FollowerStatus& replica) {
    return replica.member && replica.state != ReplicaState::unreachable;
  };
  return std::ranges::any_of(report.vms, [&](const VmStatus& held) {
    return held.id == record.id &&
           2 * std::ranges::count_if(held.replicas, answers) > std::ssize(record.members);
  });
}

}  // namespace

bool may_have_forked(const VmRecord& record, const HostId& host, const ReplicaStatus& replica) {
  return replica.stamp != record.generation || !record.has_member(host, replica.id);
}

Result<Salvage> plan_salvage(const VmRecord& record, const std::map<HostId, HostReport>& reports) {
  Salvage plan;
  for (const Member& member : record.members) {
    if (std::string why = defect(member, record.id, reports); !why.empty()) plan.given_up[member.host] = why;
  }
  const auto is_held = [&](const auto& report) { return holds_majority(report.second, record); };
  if (2 * plan.given_up.size() < record.members.size() || std::ranges::any_of(reports, is_held)) {
    return fail(Errc::conflict, "a majority of the replicas of {} answer, so it needs no force", record.name);
  }
  for (const auto& [host, report] : reports) {
    const ReplicaStatus* replica = replica_in(report, record.id);
    if (replica == nullptr || replica->copying || !replica->stamp || !report.trouble.empty()) continue;
    // A paused primary goes on renewing its lease at the others, so none of them could take over.
    const bool fresher = replica->freshness() > plan.replica.freshness();
    if (fresher || (replica->freshness() == plan.replica.freshness() && host == record.holder))
      std::tie(plan.survivor, plan.replica) = std::tie(host, *replica);
  }
  if (!plan.survivor) {
    return fail(Errc::conflict, "no host that answers has a whole replica of {}; import an export of it",
                record.name);
  }
  plan.given_up.erase(plan.survivor);
  plan.in_doubt = may_have_forked(record, plan.survivor, plan.replica);
  return plan;
}

}  // namespace keel
