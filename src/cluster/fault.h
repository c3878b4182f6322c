// The faults that a local cluster can suffer. Each is injected from outside the daemons.
//
// A target is the name of a host, of a lease store member or "bank". Faults may overlap: a process runs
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

// Kills the targets at one instant; healing restarts them. In a private network peers get silence, and
// elsewhere a reset. A lease store member that loses its disk to `wipe` or `restore` returns as a new
// member, which is the only way that etcd allows.
struct Crash {
  Names targets;
  bool wipe = false;                  // They return with empty disks,
  std::optional<SnapshotId> restore;  // or with the disks in this snapshot, which is used up.
};

// Freezes the targets. Their sockets stay open.
struct Pause {
  Names targets;
  bool only_daemon = false;  // A host's guests are left running.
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
  Duration jitter{};  // A uniformly random extra of up to this much. Packets keep their order.
  double loss = 0;    // The share of packets dropped.
  double mbit_s = 0;  // Each target's total; 0 sets no limit.
};

// Caps what each target writes to its disk, and makes syncs wait their turn. At 0 the disk stalls.
struct SlowDisk {
  Names targets;
  double mib_per_s = 0;
};

using Fault = std::variant<Crash, Pause, Partition, SlowNet, SlowDisk>;

}  // namespace keel::cluster
