// VM records: the newest that this host has seen of each, and the way to the lease store for more.
#pragma once

#include <map>
#include <set>

#include "base/lifetime.h"
#include "protocol/records/guarded_store.h"

namespace keel {

class Directory {
 public:
  Directory(GuardedStore& leases, Network& network) : leases_(leases), network_(network) {}

  // May be stale, and may be a tombstone. The pointer follows later changes, until `forget`.
  const VmRecord* find(const std::string& name) const;
  std::vector<VmRecord> all() const;
  void forget() { records_.clear(); }  // The lease store has been rebuilt.
  // Keeps another host's record if it is newer. Between two VMs of one name, the lease store may have to say.
  void learn(const VmRecord& record);

  // A record that is older than this host knew it to be breaks the seal. It may know by a replica's promise.
  void read(const std::string& name, Callback<VmRecord> done, const ReplicaMeta* replica = nullptr);
  // Two hosts have won one generation, which only a store that has gone back allows.
  void note_two_holders(const std::string& name);
  void read_floor(Callback<Generation> done);  // See kFloorKey.
  // Replaces the value that `next.revision` names. Gives the record as it then is, swapped or not. After an
  // error the swap may still land.
  void swap(const VmRecord& next, Callback<VmRecord> done, std::vector<Entry> conditions = {});
  // Whichever of the two hosts has the later record gives it to the other. If neither has, the peer gets the
  // next.
  void compare(const HostId& peer, const Where& theirs);
  // Tells the hosts that a change concerns, those that it removed among them.
  void announce(const VmRecord& before, const VmRecord& after);

  std::function<void(const std::string& name)> on_change;

 private:
  // The least that the store's record of a VM can be.
  struct Known {
    VmId vm;
    Generation generation;
    Revision revision = 0;
    uint64_t roster = 0;

    bool newer_than(const Result<VmRecord>& record) const;
  };

  void keep(const VmRecord& record);
  Known known_of(const std::string& name, const ReplicaMeta* replica) const;
  Result<VmRecord> take(const Entry& entry, const Known& known);

  GuardedStore& leases_;
  Network& network_;
  std::map<std::string, VmRecord> records_;
  std::set<std::string> disputed_;  // A read of these is under way.
  std::map<std::string, std::set<HostId>> awaiting_next_;
  Lifetime life_;
};

}  // namespace keel
