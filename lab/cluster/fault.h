// The faults that a local cluster can suffer. Each is injected from outside the daemons.
//
// A target is the name of a host, clone or lease store member, or "bank". Faults may overlap: a process runs
// again only once every crash and pause that names it is healed, a link carries traffic only while no
// fault cuts it, delays and losses add up, and the lowest rate holds.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace keel::cluster {

using Names = std::vector<std::string>;
using FaultId = Id<struct FaultTag>;
using SnapshotId = Id<struct SnapshotTag>;

// The loss of the targets' machines at one instant, with nothing left but their disks; healing restarts them.
// In a private network peers get silence, and elsewhere a reset.
//
// A lease store member that loses its disk to `wipe` or `restore` returns as a new member, which is the only
// way that etcd allows. If every member loses its disk, the store itself returns empty or old.
struct Crash {
  Names targets;
  bool wipe = false;                  // They return with empty disks,
  std::optional<SnapshotId> restore;  // or with the disks in this snapshot, which is used up.
  bool by_etcd = false;               // The lease store is restored by etcd's own tool, as a new cluster.
  // They are stopped and cut off, but their processes stay until `clear_away`. Ending a site's at once takes
  // seconds of processor time from the hosts that are taking over, which no real crash does.
  bool linger = false;
};

// Kills the targets' daemons, whose guests end with them; healing restarts them. The machines stay up, so
// peers get a reset, and what a daemon has left in RAM stays.
struct Kill {
  Names targets;
};

// What is left of a daemon that is only partly paused.
struct Hindrance {
  double awake = 0;    // The share of each tenth of a second in which it runs.
  bool hangs = false;  // Instead, its main thread stops for good, and the others run on.

  bool operator==(const Hindrance&) const = default;
};

// Freezes the targets. Their sockets stay open.
struct Pause {
  Names targets;
  bool only_daemon = false;  // A host's guests are left running.
  std::optional<Hindrance> partly;
};

// Cuts each group from the other groups. Whatever no group names, such as clients, is not affected.
struct Partition {
  std::vector<Names> groups;
  bool one_way = false;  // Drops only what a group sends to the groups after it.
};

// Slows all of the targets' traffic, that of clients and the bank included, in each direction.
struct SlowNet {
  Names targets;
  Duration delay{};
  Duration jitter{};  // A uniformly random extra of up to this much. A connection's packets keep their order.
  double loss = 0;    // The share of packets dropped.
  double mbit_s = 0;  // Each target's total; 0 sets no limit.
};

// Caps what each target writes to its disk, and makes syncs wait their turn. At 0 the disk stalls.
struct SlowDisk {
  Names targets;
  double mib_per_s = 0;
};

// Starts a second daemon under a host's name, in a folder and at an address of its own. Healing destroys it.
struct Clone {
  std::string host;
  std::optional<SnapshotId> disk;  // Used up. Without one, the clone starts with an empty disk.
  std::string beside;              // A partition that does not name the clone puts it on this server's side.
  std::string name;                // The cluster gives it one.
};

using Fault = std::variant<Crash, Pause, Partition, SlowNet, SlowDisk, Kill, Clone>;

}  // namespace keel::cluster
