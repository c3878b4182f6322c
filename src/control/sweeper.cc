#include "control/sweeper.h"

#include <algorithm>
#include <set>

#include "control/rebalance.h"
#include "protocol/records/names.h"

namespace keel {
namespace {

constexpr size_t kMostInARound = 256;

}  // namespace

void Sweeper::look(const Fleet& fleet, Time now) {
  const auto deleted = [](const auto& vm) { return vm->goal.deleted; };
  const auto up = [](const auto& host) { return host.second.up(); };
  if (std::ranges::none_of(fleet.vms, deleted) || !std::ranges::all_of(fleet.hosts, up) ||
      !fleet.unreadable.empty())
    return;
  std::set<std::string_view> in_use;
  for (const auto& [name, host] : fleet.hosts) {
    for (const ReplicaStatus& replica : host.report->replicas) {
      if (const VmRecord* vm = fleet.vm(replica.name); vm != nullptr && vm->goal.deleted)
        in_use.insert(vm->name);
    }
  }
  unused_.begin_look(now);
  Tombstones due;
  for (const auto& vm : fleet.vms) {
    if (!deleted(vm) || in_use.contains(vm->name)) continue;
    if (unused_.note(vm->revision) >= keep_ && due.size() < kMostInARound) due.push_back(vm);
  }
  if (!due.empty()) raise_floor(due);
}

// Whatever fails is due again in the next round.
void Sweeper::raise_floor(const Tombstones& due) {
  const Generation needed = (*std::ranges::max_element(due, {}, &VmRecord::generation))->generation;
  const auto erase_all = lifetime_.guard([this, due, needed](const Result<Swapped>& swapped) {
    if (!swapped || decode_floor(swapped->now).value_or(Generation{}) < needed) return;
    for (const auto& tombstone : due) note_use_and_erase(*tombstone);
  });
  leases_.get(kFloorKey, lifetime_.guard([this, needed, erase_all](const Result<Entry>& entry) {
    if (const Result<Generation> floor = entry.and_then(decode_floor))
      leases_.swap(kFloorKey, entry->revision, encode_floor(std::max(*floor, needed)), erase_all);
  }));
}

void Sweeper::note_use_and_erase(const VmRecord& tombstone) {
  if (!tombstone.has_used_name()) return erase(tombstone);
  names::note_used(leases_, tombstone.name, lifetime_.guard([this, tombstone](const Result<>& noted) {
    if (noted) erase(tombstone);
  }));
}

void Sweeper::erase(const VmRecord& tombstone) {
  const std::string pin = std::string(kPinKeyPrefix).append(tombstone.name);
  leases_.get(pin, lifetime_.guard([this, pin, tombstone](const Result<Entry>& entry) {
    if (!entry) return;
    // A later pin is that of a new VM of this name.
    if (entry->revision != 0 && entry->revision < tombstone.revision)
      leases_.swap(pin, entry->revision, std::nullopt, [](const auto&) {});
    leases_.swap(vm_key(tombstone.name), tombstone.revision, std::nullopt, [](const auto&) {});
  }));
}

}  // namespace keel
