#include "control/unexplained.h"

#include <algorithm>

namespace keel {
namespace {

constexpr Duration kSurveyWait = 500ms;

using Reports = std::map<HostId, HostReport>;

// Gives nothing if there is no record, and otherwise a tombstone as it is.
void read_after(LeaseStore& leases, const std::string& name, Callback<std::optional<VmRecord>> done) {
  leases.get(vm_key(name), [done = std::move(done)](const Result<Entry>& entry) {
    if (entry && entry->revision == 0) return done(std::nullopt);
    done(entry.and_then(decode_record));
  });
}

void record_discard(LeaseStore& leases, const ReplicaSet& vm, const std::optional<VmRecord>& record,
                    const Callback<Discarding>& done) {
  const auto written = [vm, done](const Result<Swapped>& swapped) {
    if (!swapped) return done(fail(Errc::unknown, "{}", swapped.error().message));
    if (const Result<VmRecord> now = decode_record(swapped->now); now && now->shows_deleted(vm.id))
      return done(Discarding{vm, true});
    done(fail(Errc::busy, "the record of {} changed meanwhile; try again", vm.name));
  };
  leases.get(kFloorKey, [&leases, vm, record, written, done](const Result<Entry>& entry) {
    const Result<VmRecord> next = entry.and_then(decode_floor).and_then([&](Generation floor) {
      return record_discarding(vm, record ? &*record : nullptr, floor);
    });
    if (!next) return done(pass_on(next));
    leases.swap(vm_key(vm.name), next->revision, encode_record(*next), written);
  });
}

ReplicaSet replicas_of(const Reports& reports, const std::string& name, VmId id) {
  ReplicaSet vm{name, id};
  for (const auto& [host, report] : reports) {
    for (const ReplicaStatus& replica : report.replicas) {
      if (replica.vm == id) vm.add(host, report, replica);
    }
  }
  return vm;
}

}  // namespace

void ReplicaSet::add(const HostId& host, const HostReport& report, const ReplicaStatus& replica) {
  sizes = replica.sizes;
  replicas.push_back({host, replica.id});
  std::tie(promised, promised_to) =
      std::max(std::tuple(promised, promised_to), std::tuple(replica.promised, replica.promised_to));
  if (std::tie(replica.stamp, replica.last.number) > std::tie(stamp, checkpoint))
    std::tie(stamp, checkpoint) = std::tie(replica.stamp, replica.last.number);
  const auto held = std::ranges::find(report.vms, id, &VmStatus::id);
  if (held != report.vms.end() && held->state == VmState::running) running_on = host;
}

void UnexplainedVms::look_at(const HostId& host, const HostReport& report, const FindRecord& find) {
  for (const ReplicaStatus& replica : report.replicas) {
    if (!unexplained(replica, find(replica.name))) continue;
    found_.try_emplace({replica.name, replica.vm}, ReplicaSet{replica.name, replica.vm})
        .first->second.add(host, report, replica);
  }
}

std::vector<ReplicaSet> UnexplainedVms::list() const {
  std::vector<ReplicaSet> all;
  all.reserve(found_.size());
  for (const auto& [key, vm] : found_) all.push_back(vm);
  return all;
}

std::string describe(const ReplicaSet& vm) {
  return fmt::format("{} (id {}) on {}", vm.name, to_hex(vm.id.value), host_list(vm.replicas));
}

Result<VmRecord> record_discarding(const ReplicaSet& vm, const VmRecord* record, Generation floor) {
  if (record != nullptr && record->id == vm.id && !record->goal.deleted) {
    return fail(Errc::conflict, "{} with id {} has a record; `keel vm delete` deletes such a VM", vm.name,
                to_hex(vm.id.value));
  }
  VmRecord next;
  if (record != nullptr) {
    next = *record;
    if (next.buried.size() >= kMostBuried) next.buried.erase(next.buried.begin());
    next.buried.push_back(vm.id);
  } else {
    next = {.name = vm.name, .id = vm.id, .sizes = vm.sizes, .generation = floor, .goal = {.deleted = true}};
    // The next VM of this name waits until these have let go, as the guest may still be running.
    next.members.assign(vm.replicas.begin(),
                        vm.replicas.begin() + std::min<ptrdiff_t>(std::ssize(vm.replicas), kReplicas));
    next.holder = next.members.front().host;
  }
  // A host ignores a record that is older than one it has seen. Only a claim may raise a live VM's.
  if (!next.goal.deleted) return next;
  next.generation = {std::max(next.generation, vm.promised).value + 1};
  next.raise_roster();
  next.name_reused = true;  // Its members do not show whether the discarded VM ran.
  return next;
}

void check_name_unused(Node& node, LeaseStore& leases, const std::vector<HostId>& hosts,
                       const std::string& name, Callback<Generation> done) {
  node.survey(hosts, name, kSurveyWait, [&leases, name, done = std::move(done)](const Reports& reports) {
    Generation remembered;
    for (const auto& [host, report] : reports) {
      for (const VmRecord& record : report.records) remembered = std::max(remembered, record.generation);
    }
    if (std::ranges::all_of(reports, [](const auto& each) { return each.second.replicas.empty(); }))
      return done(remembered);
    read_after(leases, name, [reports, remembered, done](const Result<std::optional<VmRecord>>& record) {
      if (!record) return done(pass_on(record));
      UnexplainedVms found;
      for (const auto& [host, report] : reports)
        found.look_at(host, report, [&](const auto&) { return *record ? &**record : nullptr; });
      const std::vector<ReplicaSet> vms = found.list();
      if (vms.empty()) return done(remembered);
      done(fail(
          Errc::conflict,
          "the name is in use by replicas that no record explains: {}. Bring that VM back with `keel "
          "lease-store rebuild`, delete them with `keel replica discard {} --id {}`, or use another name",
          describe(vms.front()), vms.front().name, to_hex(vms.front().id.value)));
    });
  });
}

void discard_replicas(Node& node, LeaseStore& leases, const std::vector<HostId>& hosts,
                      const std::string& name, VmId id, bool accepted, Callback<Discarding> done) {
  const auto surveyed = [&leases, name, id, accepted, done = std::move(done)](const Reports& reports) {
    const ReplicaSet vm = replicas_of(reports, name, id);
    read_after(leases, name, [&leases, vm, accepted, done](const Result<std::optional<VmRecord>>& read) {
      if (!read) return done(pass_on(read));
      const VmRecord* record = *read ? &**read : nullptr;
      if (record != nullptr && record->shows_deleted(vm.id)) return done(Discarding{vm, true});
      if (vm.replicas.empty()) {
        return done(fail(Errc::not_found, "no host that answers has a replica of {} with id {}", vm.name,
                         to_hex(vm.id.value)));
      }
      if (accepted) return record_discard(leases, vm, *read, done);
      done(record_discarding(vm, record, {}).map([&](const VmRecord&) { return Discarding{vm}; }));
    });
  };
  node.survey(hosts, name, kSurveyWait, surveyed);
}

}  // namespace keel
