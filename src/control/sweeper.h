// Deletes the tombstones of VMs that have long been gone from every host.
//
// A tombstone tells a host to delete its replica, so every host must have shown that it has none. It also
// keeps its name's generations rising, which the floor takes over: no VM starts at a generation below that.
#pragma once

#include "base/lifetime.h"
#include "control/fleet.h"
#include "control/streaks.h"

namespace keel {

class Sweeper {
 public:
  Sweeper(LeaseStore& leases, Duration keep) : leases_(leases), keep_(keep) {}

  // `fleet` has asked every host.
  void look(const Fleet& fleet, Time now);

 private:
  using Tombstones = std::vector<std::shared_ptr<const VmRecord>>;

  void raise_floor(const Tombstones& due);
  void note_use_and_erase(const VmRecord& tombstone);
  void erase(const VmRecord& tombstone);

  LeaseStore& leases_;
  Duration keep_;
  Streaks<Revision> unused_;
  Lifetime lifetime_;
};

}  // namespace keel
