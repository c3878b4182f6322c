// What the durable log amounts to. Recovery and the running store build it from the same records in the
// same way, so a snapshot is simply a copy of it.
#pragma once

#include <deque>
#include <map>

#include "storage/records.h"

namespace keel::storage {

struct CatalogReplica {
  ReplicaMeta meta;
  uint64_t images = 0;
  Position applied;
  std::deque<LogEntry> log;  // Those after `applied`.

  CheckpointNumber committed = 0;  // At least this much of the log is.
  CheckpointNumber mixed_until =
      0;                       // A crash or a copy may have left parts of the log this far in the images.
  bool images_synced = false;  // For recovery: the files must be there.
  std::string damage;          // What this start found.

  CheckpointNumber last() const { return applied.number + log.size(); }
  // Whether the images may hold more than `applied`.
  bool mixed() const { return meta.copying_over || applied.number < mixed_until; }
  void mark_applied(size_t count);
};

struct Catalog {
  uint64_t position = 0;
  DiskIdentity identity;
  std::string damage;  // Kept until the disk has a new id, so that no restart forgets it.
  std::map<VmId, CatalogReplica> replicas;

  // False, with no change, for a record that cannot follow the ones before.
  [[nodiscard]] bool add(const Record& record);

  Recovered describe() const;

  static std::optional<Catalog> from(const Snapshot& snapshot);
};

}  // namespace keel::storage
