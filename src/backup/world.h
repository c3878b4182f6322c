// What a host's part in backups sees of the world, and how it acts on it. That part runs on one thread, which
// is not the core, and has no clock of its own.
#pragma once

#include "backup/object.h"
#include "backup/object_store.h"
#include "protocol/wire/status.h"
#include "storage/disk_store.h"

namespace keel::backup {

// A replica of a VM that is chosen for backups, or whose record is not known yet.
struct Source {
  ImageProgress images;
  std::shared_ptr<const storage::ImageReader> reader;
  HostId holder;
  Revision revision = 0;
  std::optional<Description> description;  // Nothing without the record.
  std::vector<VmId> buried;                // As in the record.

  VmFolder folder() const { return {images.name, images.vm}; }
  bool usable() const { return images.settled && reader && description; }
};

// The host's replicas at one instant on the core.
struct Look {
  struct Applied {
    VmId vm;
    Position previous;
    Checkpoint checkpoint;
  };

  Time at;
  int64_t time_ms = 0;           // The same, since 1970.
  std::vector<Applied> applied;  // Since the look before.
  std::vector<Source> sources;
};

// It runs on another thread, and gives what is then to run on the caller's.
using Job = std::function<std::function<void()>()>;

struct World {
  HostId self;
  PublicKey key;
  std::shared_ptr<ObjectStore> store;
  uint64_t read_bytes_per_s = 0;
  size_t pages_in_object = 16 * MiB / kPageSize;
  size_t most_backlog_bytes = 256 * MiB;  // Of all VMs.
  Duration confirm_every = 4s;            // That the store still has an idle VM's last object.

  std::function<Time()> now;
  std::function<void(Job)> read;  // For jobs on the host's own store,
  std::function<void(Job)> send;  // and those on the object store, which may never end.
  std::function<void()> ask_for_look;
  std::function<void(const ImageProgress& before, const std::string& why)> replica_damaged;
};

inline constexpr Duration kRetryAfter = 1s;

inline bool is_later(Position one, Position other) {
  return std::tie(one.generation, one.number) > std::tie(other.generation, other.number);
}

}  // namespace keel::backup
