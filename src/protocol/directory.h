// VM records: the newest that this host has seen of each, and the way to the lease store for more.
#pragma once

#include <map>

#include "base/lifetime.h"
#include "protocol/ports/ports.h"

namespace keel {

class Directory {
 public:
  explicit Directory(const Ports& ports) : leases_(ports.leases), network_(ports.network) {}

  // May be stale, and may be a tombstone. The pointer stays valid, and follows later changes.
  const VmRecord* find(const std::string& name) const;
  bool empty() const { return records_.empty(); }
  // Keeps the record if it is newer. A name's generations go on rising when it is reused.
  void learn(const VmRecord& record);

  void read(const std::string& name, Callback<VmRecord> done);
  void read_floor(Callback<Generation> done);  // See kFloorKey.
  // Replaces the value that `next.revision` names. Gives the record as it then is, swapped or not. After an
  // error the swap may still land.
  void swap(const VmRecord& next, Callback<VmRecord> done);
  // Whichever of the two hosts has the later record gives it to the other.
  void compare(const HostId& peer, const Where& theirs);
  // Tells the hosts that a change concerns, those that it removed among them.
  void announce(const VmRecord& before, const VmRecord& after);

  std::function<void(const std::string& name)> on_change;

 private:
  Result<VmRecord> take(const Entry& entry);

  LeaseStore& leases_;
  Network& network_;
  std::map<std::string, VmRecord> records_;
  Lifetime life_;
};

}  // namespace keel
