#pragma once

#include <set>

#include "base/lifetime.h"
#include "control/alarms.h"
#include "control/fleet.h"
#include "protocol/node.h"

namespace keel {

inline constexpr Duration kFleetSurveyWait = 300ms;

using FleetView = std::shared_ptr<const Fleet>;

// Given the records, chooses the hosts to survey. The rest look silent. A command asks only those that it
// needs, because connecting to a whole fleet takes longer than a survey waits.
using Scope = std::function<std::set<HostId>(const Fleet&)>;

std::set<HostId> every_host(const Fleet& fleet);
// These hosts, and all that share a VM with one of them.
Scope with_peers(std::vector<HostId> hosts);

// Puts a Fleet together. It shares a thread with commits, so it decodes only the records that have
// changed, and few of those in one tick.
class FleetReader {
 public:
  FleetReader(Node& node, LeaseStore& leases, Alarms& alarms)
      : node_(node), leases_(leases), alarms_(alarms) {}

  // Callers share listings, but never one that began before they asked.
  void read(Scope scope, Callback<FleetView> done);

 private:
  struct Caller {
    Scope scope;
    Callback<FleetView> done;
  };

  struct Listing {
    Fleet fleet;
    std::vector<Entry> vm_entries;
    size_t decoded = 0;
    std::vector<Caller> callers;
  };

  void list_hosts();
  void list_vms();
  void decode_some();
  void finish(const Result<>& listed);
  void survey(const Fleet& records, const Caller& caller);

  Node& node_;
  LeaseStore& leases_;
  Alarms& alarms_;
  std::optional<Listing> listing_;
  std::vector<Caller> waiting_;
  std::vector<std::shared_ptr<const VmRecord>> known_;  // From the last listing, by name.
  Era known_in_;                                        // A rebuilt store uses revisions again.
  Lifetime lifetime_;
};

}  // namespace keel
