#include "storage/catalog.h"

#include <algorithm>
#include "base/growth.h"

namespace keel::storage {
namespace {

bool change(CatalogReplica& replica, const AppendRecord& record) {
  if (record.entry.checkpoint.position.number != replica.last() + 1 || record.applied > replica.last()) {
    return false;
  }
  replica.log.push_back(record.entry);
  replica.committed = std::max(replica.committed, record.applied);
  return true;
}

bool change(CatalogReplica& replica, const CutRecord& record) {
  if (record.last_kept < std::max(replica.applied.number, replica.committed)) return false;
  while (replica.last() > record.last_kept) replica.log.pop_back();
  replica.mixed_until = std::min(replica.mixed_until, record.last_kept);
  return true;
}

bool change(CatalogReplica& replica, const ResetRecord& record) {
  replica.log.clear();
  replica.applied = record.applied;
  replica.committed = replica.mixed_until = record.applied.number;
  replica.images_synced = replica.images_synced || record.images_synced;
  // Here, because a release that does not know the mark begins a copy without saving the replica's meta.
  if (!record.images_synced) replica.meta.mendable = false;
  return true;
}

template <class ReplicaRecord>
bool change(Catalog& catalog, const ReplicaRecord& record) {
  const auto found = catalog.replicas.find(record.vm);
  return found != catalog.replicas.end() && change(found->second, record);
}

bool change(Catalog& catalog, const DiskIdentity& identity) {
  if (identity.id != catalog.identity.id) catalog.damage.clear();
  catalog.identity = identity;
  return true;
}

bool change(Catalog& catalog, const MetaRecord& record) {
  const auto found =
      catalog.replicas.try_emplace(record.meta.vm, CatalogReplica{record.meta, record.images}).first;
  CatalogReplica& replica = found->second;
  const bool same_life = record.images == 0 || record.images == replica.images;
  if (!same_life || !holds(record.meta.sizes, replica.meta.sizes)) return false;
  if (replica.meta.copying_over) replica.mixed_until = replica.last();
  replica.meta = record.meta;
  return true;
}

bool change(Catalog& catalog, const RemoveRecord& record) {
  catalog.replicas.erase(record.vm);
  return true;
}

}  // namespace

void CatalogReplica::mark_applied(size_t count) {
  for (; count > 0; --count) {
    applied = log.front().checkpoint.position;
    log.pop_front();
  }
}

bool Catalog::add(const Record& record) {
  if (!std::visit([this](const auto& chosen) { return change(*this, chosen); }, record)) return false;
  ++position;
  return true;
}

Recovered Catalog::describe() const {
  Recovered recovered{.identity = identity, .damage = damage};
  for (const auto& [vm, replica] : replicas) {
    RecoveredReplica described{replica.meta, replica.applied, {}, replica.damage};
    for (const LogEntry& entry : replica.log) described.log.push_back(entry.checkpoint);
    recovered.replicas.push_back(std::move(described));
  }
  return recovered;
}

std::optional<Catalog> Catalog::from(const Snapshot& snapshot) {
  Catalog catalog{snapshot.position, snapshot.identity, snapshot.damage};
  for (const SnapshotReplica& replica : snapshot.replicas) {
    const VmId vm = replica.created.meta.vm;
    bool sound = change(catalog, replica.created) && change(catalog, ResetRecord{vm, replica.applied, true});
    for (const LogEntry& entry : replica.log) sound = sound && change(catalog, AppendRecord{vm, entry});
    if (!sound) return std::nullopt;
  }
  return catalog;
}

}  // namespace keel::storage
