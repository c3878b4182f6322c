// Makes the VMs' records true again after the lease store was restored from a snapshot, or emptied.
//
// The snapshot's generations and members are out of date, and a takeover under them could reuse a generation
// or adopt a stale log. So every host is made to hold still, through the seal, and each record is made anew
// from the replicas that they have. A seal of the next era then starts a new life on each.
#pragma once

#include <set>

#include "control/fleet.h"
#include "protocol/node.h"

namespace keel {

struct RebuildOptions {
  std::set<HostId> expected;                       // Hosts that must answer, besides those in the snapshot.
  std::set<HostId> lost;                           // Hosts to go on without.
  bool stopped = false;                            // Start no VM.
  bool start_found = false;                        // Start even those that had no record.
  std::map<HostId, std::string> remembered_racks;  // An emptied store knows no lost host.
  std::map<HostId, std::string> domains;           // The rebuild fills these in (Sites::domain_of).
};

// Names of VMs.
struct Rebuilt {
  std::vector<std::string> restored;
  std::vector<std::string> found;        // They had no record.
  std::vector<std::string> gone;         // In the snapshot, and on no host.
  std::vector<std::string> no_majority;  // Also in one of the first two lists. They need a forced recovery.
};

// Runs the function on the Node's thread, after the wait.
using Later = std::function<void(Duration, std::function<void()>)>;

// `store` must give the restored records, which the Node's own lease store refuses to. Errc::conflict if the
// seal is intact and a record explains every replica, and no VM that lacked a majority can now do better.
// Safe to repeat.
void rebuild_records(Node& node, LeaseStore& store, Later later, RebuildOptions options,
                     Callback<Rebuilt> done);

}  // namespace keel
