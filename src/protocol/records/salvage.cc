#include "protocol/records/salvage.h"

#include <algorithm>
#include <charconv>

#include "base/hash.h"
#include "protocol/wire/reasons.h"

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
  if (!replica->copying) return "";
  return fmt::format("its replica, at checkpoint {}, is damaged, or half copied", replica->vouches_for);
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

// Not 0 if a majority answers, but has gone back.
CheckpointNumber lost_commit(const VmRecord& record, const std::map<HostId, HostReport>& reports) {
  const auto report = reports.find(record.holder);
  const ReplicaStatus* replica = report == reports.end() ? nullptr : replica_in(report->second, record.id);
  return replica == nullptr ? 0 : replica->lost_commit;
}

// Every member answers, and yet no takeover can end: the freshest log is damaged, and a suspect cannot show
// that the others have every commit.
bool awaits_damaged_log(const VmRecord& record, const std::map<HostId, HostReport>& reports) {
  std::pair<Generation, CheckpointNumber> whole;
  std::pair<Generation, CheckpointNumber> damaged;
  bool suspected = false;
  bool end_unknown = false;
  const auto is_taken_over = [&](const VmStatus& held) {
    return held.id == record.id && held.state != VmState::starting;
  };
  for (const Member& member : record.members) {
    const auto report = reports.find(member.host);
    if (report == reports.end() || std::ranges::any_of(report->second.vms, is_taken_over)) return false;
    const ReplicaStatus* replica = replica_in(report->second, record.id);
    if (replica == nullptr) return false;
    auto& freshest = replica->copying ? damaged : whole;
    freshest = std::max(freshest, {replica->stamp, replica->vouches_for});
    suspected = suspected || (replica->suspect && !replica->copying);
    end_unknown = end_unknown || replica->end_unknown;
  }
  return suspected && (end_unknown || damaged > whole);
}

bool is_suspect(const HostReport& report, VmId vm) {
  const ReplicaStatus* replica = replica_in(report, vm);
  return replica != nullptr && replica->suspect;
}

// A forced recovery would give up its log, although every page may yet be found.
Result<> check_none_is_mending(const VmRecord& record, const std::map<HostId, HostReport>& reports,
                               const ReplicaStatus& chosen) {
  for (const auto& [host, report] : reports) {
    const ReplicaStatus* replica = replica_in(report, record.id);
    if (replica != nullptr && replica->mending &&
        std::tie(replica->stamp, replica->vouches_for) > std::tie(chosen.stamp, chosen.vouches_for)) {
      return fail(Errc::conflict,
                  "the freshest replica of {} is damaged, and {} is mending it: try again in a minute",
                  record.name, host);
    }
  }
  return {};
}

// The generation is no part of it, since hosts go on claiming a VM that they cannot run.
std::string id_of(const VmRecord& record, const Freshness& kept) {
  const std::string log = fmt::format("{}-{}", kept.stamp.value, kept.last);
  const uint64_t check = hash64(fmt::format("{} {} {}", record.id.value, record.forced.value, log));
  return fmt::format("{}-{:08x}", log, static_cast<uint32_t>(check));
}

}  // namespace

bool may_have_forked(const VmRecord& record, const HostId& host, const ReplicaStatus& replica) {
  return replica.stamp != record.generation || !record.has_member(host, replica.id);
}

Result<Salvage> plan_salvage(const VmRecord& record, const std::map<HostId, HostReport>& reports) {
  const CheckpointNumber lost = lost_commit(record, reports);
  const bool awaits_damaged = awaits_damaged_log(record, reports);
  Salvage plan{.holder_is_stuck = lost != 0 || awaits_damaged};
  for (const Member& member : record.members) {
    std::string why = defect(member, record.id, reports);
    if (why.empty() && lost != 0) why = fmt::format("it lacks checkpoint {}, which was committed", lost);
    if (why.empty() && awaits_damaged && is_suspect(reports.at(member.host), record.id))
      why = "its disk may be an old copy, and the freshest replica is damaged";
    if (!why.empty()) plan.given_up[member.host] = why;
  }
  const auto is_held = [&](const auto& report) { return holds_majority(report.second, record); };
  if (2 * plan.given_up.size() < record.members.size() ||
      (!plan.holder_is_stuck && std::ranges::any_of(reports, is_held))) {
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
  if (const Result<> settled = check_none_is_mending(record, reports, plan.replica); !settled)
    return pass_on(settled);
  if (!plan.survivor) {
    return fail(
        Errc::conflict,
        "no host that answers has a whole replica of {}: start one that has, or else import an export",
        record.name);
  }
  plan.given_up.erase(plan.survivor);
  plan.in_doubt = may_have_forked(record, plan.survivor, plan.replica);
  return plan;
}

std::string plan_id(const VmRecord& record, const Salvage& plan) {
  return id_of(record, plan.replica.freshness());
}

Result<> check_consent(const VmRecord& record, const Salvage& plan, std::string_view accepted) {
  Freshness shown{.whole = true};
  const char* dash = std::from_chars(accepted.begin(), accepted.end(), shown.stamp.value).ptr;
  if (dash != accepted.end()) std::from_chars(dash + 1, accepted.end(), shown.last);
  if (accepted != id_of(record, shown)) {
    return fail(Errc::conflict, reason::kOtherPlan,
                "that is no plan for {0} as it is now: see one with `keel vm recover {0}`", record.name);
  }
  if (plan.replica.freshness() >= shown) return {};
  return fail(
      Errc::conflict, reason::kOtherPlan,
      "{0} would now go on from checkpoint {1} on {2}, and lose more than that plan showed, which had "
      "checkpoint {3}. Bring that replica back, or see the new plan with `keel vm recover {0}`",
      record.name, plan.replica.last.number, plan.survivor, shown.last);
}

}  // namespace keel
