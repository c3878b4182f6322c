// A host's durable state: for each replica its votes, its log and its three images.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/network/rules.h"
#include "protocol/records/seating.h"
#include "protocol/wire/checkpoint.h"
#include "protocol/wire/version.h"

namespace keel {

struct DiskIdentity {
  DiskId id;  // 0 on a disk that has never been used.
  uint64_t boots = 0;

  bool operator==(const DiskIdentity&) const = default;
};

// A stop or a start, with the place of the record that first showed it. A restored lease store may lack it.
struct RunChange {
  Generation generation;
  int64_t revision = 0;
  bool stopped = false;

  auto operator<=>(const RunChange&) const = default;
};

// Likewise for a change of the VM's network rules.
struct RulesChange {
  Generation generation;
  int64_t revision = 0;
  network::Rules rules;

  bool follows(const RulesChange& other) const {
    return std::tie(generation, revision) > std::tie(other.generation, other.revision);
  }
  bool operator==(const RulesChange&) const = default;
};

struct ReplicaMeta {
  VmId vm;
  std::string name;
  ImageSizes sizes;
  uint64_t salt = 0;  // With the disk's id, gives the replica's id.
  Generation promised;
  Generation stamp;
  // Set while the images are being overwritten by a copy, or are damaged: the last checkpoint that the
  // replica held before. It still votes with that, but is no source.
  std::optional<CheckpointNumber> copying_over;
  Seating seating;
  HostId promised_to;  // An old lease store could give that generation to another host as well.
  // With `copying_over`: damage took some of the log, and only a copy can make up for that.
  bool log_lost = false;
  // With `copying_over`: no copy has begun. So the replica is whole again once its log has no hole and
  // every page passes its sum, which half a copy would do too. `begin_copy` clears it.
  bool mendable = false;
  RunChange run_change;       // The latest.
  std::vector<Seat> members;  // Under the roster of `seating`. Empty if an older release stored that.
  // Damage took records that the disk had acknowledged, so the replica may have held more than it shows.
  bool end_unknown = false;
  std::vector<VmId> originals;  // As in the VM's goal. A restored lease store may lack them.
  RulesChange rules_change;     // The latest.

  bool operator==(const ReplicaMeta&) const = default;
};

struct RecoveredReplica {
  ReplicaMeta meta;
  Position applied;             // The images hold this checkpoint, and perhaps parts of later ones.
  std::vector<Checkpoint> log;  // Those after `applied`, without gaps. A damaged one may have holes.
  // Not empty if this start found its log or key damaged. Its votes are intact, and `copying_over` is set.
  std::string damage;
};

struct Recovered {
  DiskIdentity identity;
  std::vector<RecoveredReplica> replicas;
  // Not empty if something acknowledged was lost that may have been any replica's. They are then what could
  // be saved, and vote only under new ids.
  std::string damage;
};

// The sum of a page that is damaged, or whose recorded sum is. No content has it, so the page is never
// served.
inline constexpr uint64_t kLostSum = UINT64_MAX;

struct PageRange {
  Space space = Space::memory;
  uint32_t first = 0;
  uint32_t count = 0;

  bool operator==(const PageRange&) const = default;
};

// Calls for one VM take effect in the order made. After a failed sync or write, no `Done` ever runs
// again, and the owner tells the Node. A full disk only delays them.
class Store {
 public:
  using Done = std::function<void()>;

  virtual ~Store() = default;

  // No release that lacks this level will open the store again, so later calls may be stored in its format.
  virtual void allow_level(Version level) = 0;

  // The log. `done` runs once the call, and every earlier one of these for the same VM, is durable.
  virtual void save_identity(const DiskIdentity& identity, Done done) = 0;
  virtual void save(const ReplicaMeta& meta, Done done) = 0;  // The first one creates images of zeros.
  virtual void append(VmId vm, const Checkpoint& checkpoint, Done done) = 0;
  virtual void cut(VmId vm, CheckpointNumber last_kept, Done done) = 0;
  virtual void remove(VmId vm, Done done) = 0;  // A later `save` creates the replica anew.
  // An output waits for the VM's appends up to this one, whether they have been made or are about to be. They
  // go ahead of other VMs' calls.
  virtual void hurry(VmId vm, CheckpointNumber through) = 0;

  // Writes the next durable, committed checkpoint to the images. After `done`, readers of the files see
  // it. A crash may undo that, and then the checkpoint is back in the recovered log. `done` may be empty.
  virtual void apply(VmId vm, const Checkpoint& checkpoint, Done done) = 0;

  // Reading. Pages are checked against their sums (Errc::corrupt), except any that a logged checkpoint
  // not yet applied will patch: after a crash or a copy those may be a mix of versions.
  // The state image, up to its last page that is not zeros.
  virtual void read_state(VmId vm, Callback<Bytes> done) = 0;
  // Changes that set each of these pages, whole.
  virtual void read_pages(VmId vm, Space space, std::vector<uint32_t> pages, Callback<Bytes> done) = 0;
  // The recorded page_sum of each page. Those in `doubted`, which is sorted, are read as well, and one whose
  // bytes fail its sum gets kLostSum.
  virtual void read_sums(VmId vm, PageRange range, std::vector<uint32_t> doubted,
                         std::function<void(std::vector<uint64_t>)> done) = 0;
  // How many of the range's first pages are known to be zeros. It reads nothing, however long the range is.
  virtual void count_unused(VmId vm, PageRange range, std::function<void(uint32_t)> done) = 0;

  // Catching up by copy, with `copying_over` saved first. Both are calls on the log. `begin_copy` applies
  // all of the log, and starts an empty one after `start`. Pages are in the images once `done` runs, and
  // checkpoints may be applied before or after them until then. Mending writes pages with no `begin_copy`.
  virtual void begin_copy(VmId vm, Position start, Done done) = 0;
  virtual void write_pages(VmId vm, Bytes changes, Done done) = 0;
  // Gives a hole in the log its body back. It is a call on the log too.
  virtual void fill_hole(VmId vm, const Checkpoint& checkpoint, Done done) = 0;

  // Rises with each durable call on the log and at no other time. Only a rolled-back disk reopens lower.
  virtual uint64_t position() const = 0;
  virtual uint64_t free_bytes() const = 0;
};

}  // namespace keel
