// What the log holds. Changing any of these changes the format (kFormatVersion in format.h).
#pragma once

#include <variant>

#include "base/codec.h"
#include "protocol/ports/store.h"

// Those of format 1.
template <>
inline constexpr size_t keel::kCodedFields<keel::ReplicaMeta> = 7;
template <>
inline constexpr size_t keel::kCodedFields<keel::ImageSizes> = 2;

namespace keel::storage {

// Where the body of a large checkpoint lies: its `guest`, then its `devices`.
struct BulkPlace {
  uint64_t file = 0;
  uint64_t offset = 0;
  uint64_t guest_size = 0;
  uint64_t devices_size = 0;
};

// A logged checkpoint. On the disk, one with a `bulk` place has no body of its own.
struct LogEntry {
  Checkpoint checkpoint;
  std::optional<BulkPlace> bulk;

  LogEntry as_stored() const {
    LogEntry entry = *this;
    if (bulk) entry.checkpoint.guest = entry.checkpoint.devices = {};
    return entry;
  }
};

struct MetaRecord {
  ReplicaMeta meta;
  uint64_t images = 0;  // Numbers the image files, so that a replica made anew never meets its old ones.
};

struct AppendRecord {
  VmId vm;
  LogEntry entry;
  CheckpointNumber applied = 0;  // Known to be committed, so recovery can apply this far by itself.
};

struct CutRecord {
  VmId vm;
  CheckpointNumber last_kept = 0;
};

// Empties a replica's log, at each end of a copy.
struct ResetRecord {
  VmId vm;
  Position applied;
  bool images_synced = false;  // It ends a copy.
};

struct RemoveRecord {
  VmId vm;
};

using Record = std::variant<DiskIdentity, MetaRecord, AppendRecord, CutRecord, ResetRecord, RemoveRecord>;

// Where the next frame goes, if it fits.
struct LogPoint {
  uint64_t sequence = 1;
  uint64_t segment = 0;  // 0 before the first.
  uint64_t offset = 0;
};

struct SnapshotReplica {
  MetaRecord created;
  Position applied;  // The images were synced with this checkpoint in them.
  std::vector<LogEntry> log;
};

// Stands in for all of the log before `point`.
struct Snapshot {
  uint64_t serial = 0;
  uint64_t salt = 0;  // Seeds the checksums of frames, so that a guest's data cannot pass for one.
  LogPoint point;
  uint64_t position = 0;
  DiskIdentity identity;
  std::string damage;
  std::vector<SnapshotReplica> replicas;
};

}  // namespace keel::storage
