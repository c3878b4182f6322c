#include "host/api/vm_view.h"

#include <algorithm>

#include "control/sites.h"

namespace keel::host {
namespace {

bool is_member(const VmView& view, const HostId& host) {
  return view.record == nullptr || view.record->member_on(host) != nullptr;
}

// For a host that is cut off. A holder without a lease may have been deposed, whatever state it reports.
void doubt(VmView& view, bool record_is_current) {
  if (view.status != nullptr && view.status->state == VmState::running) return;
  const auto members =
      std::ranges::count_if(view.replicas, [&](const auto& entry) { return is_member(view, entry.first); });
  if (static_cast<size_t>(members) > kReplicas / 2) return;
  // The record shows that nobody has taken over from this holder.
  if (record_is_current && view.status != nullptr) return;
  view.out_of_sight = true;
  view.status = nullptr;
  if (!record_is_current) view.primary = {};
}

bool is_majority_silent(const VmView& view, const Overview& overview) {
  const auto is_silent = [&](const HostId& host) {
    return !overview.reports.contains(host) && !overview.lost.contains(host);
  };
  if (view.record == nullptr && view.replicas.size() > kReplicas / 2) return false;
  const size_t silent =
      view.record != nullptr
          ? std::ranges::count_if(view.record->members, is_silent, &Member::host)
          : std::ranges::count_if(overview.hosts, [&](const auto& host) { return is_silent(host.first); });
  return silent > kReplicas / 2;
}

// A record from memory may name a holder that has been followed by another.
void drop_former_primary(VmView& view) {
  const auto is_later = [&](const auto& entry) { return entry.second->promised > view.generation; };
  if (std::ranges::none_of(view.replicas, is_later)) return;
  view.status = nullptr;
  view.primary = {};
  view.primary_answers = false;
}

}  // namespace

std::optional<VmState> VmView::state() const {
  if (status != nullptr) return status->state;
  if (out_of_sight || majority_is_silent || (!primary_answers && trusting_backup())) return std::nullopt;
  return VmState::paused;
}

HostId VmView::trusting_backup() const {
  for (const auto& [host, replica] : replicas) {
    if (replica->waiting.empty() && is_member(*this, host)) return host;
  }
  return {};
}

std::string VmView::reason() const {
  if (out_of_sight) {
    return fmt::format("the host that was asked is cut off, and hears no majority: {} of {} replicas answer",
                       replicas.size(), kReplicas);
  }
  const auto awaits = [](const auto& entry) { return !entry.second->awaited.empty(); };
  if (!awaited().empty()) return std::ranges::find_if(replicas, awaits)->second->waiting;
  if (status != nullptr) return status->reason;
  std::string why = !primary          ? "no primary answers"
                    : primary_answers ? fmt::format("{} is not running it", primary)
                                      : fmt::format("its primary {} does not answer", primary);
  if (!primary_answers && trusting_backup())
    return fmt::format("{}, but its lease on {} has not run out", why, trusting_backup());
  if (majority_is_silent) why += ", and it is paused unless the silent hosts are only cut off";
  for (const auto& [host, replica] : replicas) {
    if (!replica->waiting.empty()) return fmt::format("{}; {}: {}", why, host, replica->waiting);
  }
  if (replicas.size() <= kReplicas / 2) {
    why += fmt::format("; no majority: {} of {} replicas answer", replicas.size(), kReplicas);
  }
  return why;
}

bool VmView::is_suspect(const HostId& host) const {
  const auto found = replicas.find(host);
  return found != replicas.end() && found->second->suspect;
}

bool VmView::is_out(const HostId& host) const {
  const Member* member = record == nullptr ? nullptr : record->member_on(host);
  return member != nullptr && member->out;
}

std::vector<HostId> VmView::awaited() const {
  if (state() != VmState::paused && state() != VmState::starting) return {};
  std::set<HostId> hosts;
  for (const auto& [host, replica] : replicas) hosts.insert(replica->awaited.begin(), replica->awaited.end());
  return {hosts.begin(), hosts.end()};
}

bool output_waits(const VmStatus& vm) {
  if (vm.state == VmState::running) return vm.output_waits.value_or(!vm.reason.empty());
  const auto owes = [](const StreamStatus& stream) {
    return stream.answered < stream.issued && !stream.trouble.empty();
  };
  return (vm.state == VmState::stopped || vm.state == VmState::exited) &&
         std::ranges::any_of(vm.streams, owes);
}

bool has_debts_to_settle(const VmStatus& vm) {
  return vm.owed_swaps > 0 && !(vm.program && vm.program->reconciles);
}

std::string shared_rack(const VmRecord& vm, const std::map<HostId, HostRecord>& hosts) {
  std::vector<const HostRecord*> earlier;
  for (const Member& member : vm.members) {
    const auto host = hosts.find(member.host);
    if (host == hosts.end()) continue;
    if (std::ranges::any_of(earlier,
                            [&](const HostRecord* other) { return same_rack(*other, host->second); }))
      return host->second.rack;
    earlier.push_back(&host->second);
  }
  return {};
}

std::vector<VmView> view_vms(const Overview& overview) {
  std::map<VmId, VmView> by_id;
  for (const VmRecord& record : overview.records) {
    if (record.goal.deleted) continue;
    by_id[record.id] = {record.name,
                        record.id,
                        &record,
                        nullptr,
                        record.holder,
                        record.generation,
                        {},
                        overview.reports.contains(record.holder),
                        shared_rack(record, overview.hosts)};
  }
  // Records decide which VMs exist, if there are records: a host may still hold part of a deleted one.
  const auto find = [&](VmId id, const std::string& name) -> VmView* {
    if (overview.lease_store_error) by_id.try_emplace(id, VmView{name, id});
    const auto found = by_id.find(id);
    return found == by_id.end() ? nullptr : &found->second;
  };
  for (const auto& [host, report] : overview.reports) {
    for (const ReplicaStatus& replica : report.replicas) {
      if (VmView* view = find(replica.vm, replica.name)) view->replicas[host] = &replica;
    }
    for (const VmStatus& status : report.vms) {
      // A deposed holder may not know it yet, and a new one may be newer than the record that was read.
      VmView* view = find(status.id, status.name);
      if (view == nullptr || status.generation < view->generation) continue;
      view->status = &status;
      view->primary = host;
      view->generation = status.generation;
    }
  }
  std::vector<VmView> views;
  views.reserve(by_id.size());
  const bool cut_off = overview.may_be_cut_off && 2 * overview.reports.size() <= overview.hosts.size();
  for (auto& [id, view] : by_id) {
    if (overview.records_remembered) drop_former_primary(view);
    if (cut_off) doubt(view, view.record != nullptr && !overview.records_remembered);
    view.majority_is_silent = view.status == nullptr && is_majority_silent(view, overview);
    views.push_back(std::move(view));
  }
  std::ranges::sort(views, {}, &VmView::name);
  return views;
}

}  // namespace keel::host
