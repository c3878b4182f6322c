#include "cli/apply/abort.h"

#include "cli/apply/vm_json.h"
#include "cli/selector.h"
#include "cli/text.h"

namespace keel::cli {

using enum RolloutRecord::State;

Result<std::optional<Unfinished>> find_unfinished(Crew& crew, const Names& vms) {
  // The marks are read first: a rollout writes its record before them.
  std::map<std::string, Json> listed;
  const auto list = [&](ApiClient& api, size_t) {
    return select_vms(api, "name=*").map([&](const Json& listing) {
      for (const Json& vm : listing.at("vms")) listed[vm.at("name")] = vm;
    });
  };
  const auto records = crew.run("listing", 1, list).and_then([&] { return read_rollouts(crew); });
  if (!records) return pass_on(records);

  RolloutRecord unrecorded;
  for (const auto& [name, vm] : listed) {
    if (Mark::on(vm) && (vms.empty() || vms.contains(name))) unrecorded.vms.insert(name);
  }
  std::vector<RolloutRecord> found;
  for (const RolloutRecord& record : *records) {
    for (const std::string& name : record.vms) unrecorded.vms.erase(name);
    if (record.state != committed && (vms.empty() || record.overlaps(vms))) found.push_back(record);
  }
  // Marks that no record has come last, so that a repeat of the command reaches them.
  if (!unrecorded.vms.empty() && (found.empty() || vms.empty())) found.push_back(unrecorded);
  if (found.empty()) return std::nullopt;
  if (found.size() > 1) {
    std::vector<std::string> each;
    each.reserve(found.size());
    for (const RolloutRecord& record : found) each.push_back(some_of(record.vms));
    return fail(Errc::conflict, "{} rollouts are unfinished: of {}. Give a file that has VMs of only one",
                found.size(), fmt::join(each, "; of "));
  }
  Unfinished rollout{found.front()};
  for (const std::string& name : rollout.record.vms) {
    if (listed.contains(name)) rollout.fence = std::max(rollout.fence, fence_of(listed.at(name)));
  }
  return rollout;
}

Result<Claim> claim_to_abort(Crew& crew, Unfinished rollout) {
  rollout.record.state = aborting;
  rollout.record.others.clear();
  Claim claim(crew, std::move(rollout.record));
  return claim.take(rollout.fence).map([&] { return claim; });
}

Result<> close_committed(Crew& crew, const Names& vms) {
  return read_rollouts(crew).and_then([&](const std::vector<RolloutRecord>& records) -> Result<> {
    for (const RolloutRecord& record : records) {
      if (record.state != committed || (!vms.empty() && !record.concerns(vms))) continue;
      if (Result<> closed = Claim(crew, record).close(); !closed) return closed;
    }
    return {};
  });
}

}  // namespace keel::cli
