#include "sim/check/audit.h"

#include <charconv>

#include "base/overloaded.h"
#include "protocol/network/test_packets.h"
#include "sim/describe.h"

namespace keel::sim {

VmAudit* Audit::find(const std::string& name) {
  const auto found = names_.find(name);
  return found == names_.end() ? nullptr : &vm(found->second);
}

EpochId Audit::open_epoch() {
  vm_of_epoch_.emplace_back();
  return vm_of_epoch_.size() - 1;
}

void Audit::close_epoch(VmId vm, const GuestState& state, uint64_t first_page_sum) {
  vm_of_epoch_[state.epoch] = vm;
  epochs_by_sum_[first_page_sum] = state;
}

std::vector<GuestState> Audit::epochs_in(const Checkpoint& checkpoint) const {
  std::vector<GuestState> states;
  const Bytes with_memory = checkpoint.changes().front();
  std::string_view changes = with_memory.view();
  while (const auto patch = take_patch(changes)) {
    if (patch->header.space != Space::memory || patch->header.page != 0) continue;
    if (const auto found = epochs_by_sum_.find(patch->header.sum); found != epochs_by_sum_.end()) {
      states.push_back(found->second);
    }
  }
  return states;
}

void Audit::released(std::string_view output, std::string_view what) {
  if (output.starts_with(kBeforeEpoch)) output.remove_prefix(kBeforeEpoch.size());
  if (output.starts_with(kNotRunIn)) output.remove_prefix(kNotRunIn.size());
  EpochId epoch = 0;
  std::from_chars(output.begin(), output.end(), epoch);
  if (epoch >= vm_of_epoch_.size() || !vm_of_epoch_[epoch]) {
    return sim_.fail("{} that no guest produced: '{}'", what, output);
  }
  vm(vm_of_epoch_[epoch]).released(epoch, what);
}

void Audit::recorded(const Entry& entry) {
  if (entry.key.starts_with(kLifeKeyPrefix))
    life_recorded({entry.key.substr(kLifeKeyPrefix.size())}, *decode_life(entry));
  if (entry.key == kSealKey && decode_seal(entry).state == Seal::State::intact && store_went_back &&
      entry.revision != 0 && decode_seal(entry).era > Era{1}) {
    store_went_back = false;
    ++sim_.counters[Sight::lease_stores_rebuilt];
    for (auto& [id, audit] : vms_) audit.store_rebuilt();
  }
  if (!entry.key.starts_with(kVmKeyPrefix) || entry.revision == 0) {
    return sim_.trace("lease store: {} = {}", entry.key, entry.value);
  }
  const auto record = decode_record(entry);
  if (!record) return sim_.fail("{}", record.error().message);
  if (sim_.tracing()) sim_.trace("lease store: {}", describe(*record));
  if (VmAudit* before = find(record->name);
      before != nullptr && before->record().id != record->id && !before->record().goal.deleted) {
    // A repeated create can reach a store that has forgotten the first. The audit knows no record of that VM,
    // so it fails if it runs, or if the first does not come back.
    if (store_went_back) return;
    return sim_.fail("the record of {} was replaced by another VM's", record->name);
  }
  names_[record->name] = record->id;
  vm(record->id).recorded(*record);
}

template <class Visit>
void Audit::for_replicas_on(const HostId& host, Visit visit) {
  for (auto& [id, audit] : vms_) {
    if (ReplicaAudit* replica = audit.find_replica(host)) visit(id, *replica);
  }
}

void Audit::life_recorded(const HostId& host, const LifeRecord& record) {
  for (const HostId& machine : {host, clone_of(host)}) {
    const bool its_own = !record.lost && record.address == machine.value;
    newest_life_[machine] = its_own ? record.life : Life{};
    if (!its_own) for_replicas_on(machine, [](VmId, ReplicaAudit& replica) { replica.superseded(); });
  }
}

void Audit::store_restored(const std::vector<Entry>& records) {
  store_went_back = true;
  for (auto& [id, audit] : vms_) audit.store_went_back();
  for (const Entry& entry : records) {
    const VmRecord record = *decode_record(entry);
    vm(record.id).recorded(record);
  }
}

void Audit::sent(const HostId& from, const Message& message) {
  std::visit(Overloaded{
                 [&](const Promise& promise) { vm(promise.route.vm).replica(from).promised(promise); },
                 [&](const Appended& appended) {
                   vm(appended.route.vm)
                       .replica(from)
                       .acknowledged(appended, appended.route.life == newest_life_[from]);
                 },
                 [&](const HeartbeatAnswer& answer) {
                   for (const Renewal& lease : answer.granted)
                     vm(lease.vm).replica(from).granted_lease(lease);
                 },
                 [&](const network::Outbound& outbound) {
                   for (const std::string& packet : network::test::records(outbound.packets)) {
                     // Only the device's own resets name no epoch.
                     if (const tcp::Segment segment = network::test::segment_of(packet);
                         !segment.has(tcp::kRst))
                       released(segment.payload, "promise 1: a packet left");
                   }
                 },
                 [&](const Submit& submit) {
                   if (submit.submission.is_question) questions_.insert(submit.call);
                 },
                 [&](const Submitted& submitted) {
                   const auto* reply = std::get_if<std::string>(&submitted.answer);
                   // One that is left out is checked as its client gets it.
                   if (reply != nullptr && !submitted.is_at_hand && !questions_.contains(submitted.call))
                     released(*reply, "promise 1: a reply was forwarded");
                 },
                 [](const auto&) {},
             },
             message);
}

void Audit::reported(const HostId& host, const Event& event) {
  if (event.kind == EventKind::replica_created) vm(event.vm_id).replica(host).named(event.replica);
  if (event.kind == EventKind::halted && event.detail.starts_with(kFaultInState) && event.vm != has_bad_state)
    sim_.fail("{} halted {}: {}", host, event.vm, event.detail);
}

void Audit::recovered(const HostId& host, const Recovered& recovered) {
  const bool may_be_damaged = rotten && (host == *rotten || host == clone_of(*rotten));
  std::string damage = recovered.damage;
  for (const RecoveredReplica& replica : recovered.replicas) damage += replica.damage;
  if (!damage.empty()) {
    if (!may_be_damaged) return sim_.fail("{} reports damage: {}", host, damage);
    ++sim_.counters[Sight::damage_found_at_start];
  }
  if (!recovered.damage.empty()) disk_lost(host);
  for_replicas_on(host, [&](VmId id, ReplicaAudit& replica) {
    const auto found =
        std::ranges::find(recovered.replicas, id, [](const RecoveredReplica& each) { return each.meta.vm; });
    replica.recovered(found == recovered.replicas.end() ? nullptr : &*found, may_be_damaged);
    vm(id).check_recoverable();
  });
}

void Audit::disk_renamed(const HostId& host) {
  for_replicas_on(host, [](VmId, ReplicaAudit& replica) { replica.renamed(); });
}

void Audit::disk_lost(const HostId& host) {
  for_replicas_on(host, [](VmId, ReplicaAudit& replica) { replica.lost(); });
}

void Audit::disk_put_back(const HostId& host) {
  for_replicas_on(host, [](VmId, ReplicaAudit& replica) { replica.put_back(); });
}

void Audit::new_clone(const HostId& machine) {
  for (auto& [id, audit] : vms_) audit.replica(machine).forget_promises();
}

std::optional<Route> write_route(const Message& message) {
  return std::visit(
      []<class Kind>(const Kind& request) -> std::optional<Route> {
        using Writes = boost::mp11::mp_list<Append, CopyBegin, CopyPages, CopyEnd>;
        if constexpr (boost::mp11::mp_contains<Writes, Kind>::value) return request.route;
        return std::nullopt;
      },
      message);
}

}  // namespace keel::sim
