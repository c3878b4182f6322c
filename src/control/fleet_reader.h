#pragma once

#include "base/lifetime.h"
#include "control/alarms.h"
#include "control/fleet.h"
#include "protocol/node.h"

namespace keel {

using FleetView = std::shared_ptr<const Fleet>;

// Puts a Fleet together. It shares a thread with commits, so it decodes only the records that have
// changed, and few of those in one tick.
class FleetReader {
 public:
  FleetReader(Node& node, LeaseStore& leases, Alarms& alarms)
      : node_(node), leases_(leases), alarms_(alarms) {}

  // Callers share reads, but never one that began before they asked. The VMs' records are newer than the
  // hosts' reports.
  void read(Callback<FleetView> done);

 private:
  struct Draft {
    Fleet fleet;
    std::vector<Entry> vm_entries;
    size_t decoded = 0;
    std::vector<Callback<FleetView>> callers;
  };

  void start();
  void survey(const std::vector<Entry>& host_entries);
  void decode_some();
  void finish(const Result<FleetView>& result);

  Node& node_;
  LeaseStore& leases_;
  Alarms& alarms_;
  std::optional<Draft> draft_;
  std::vector<Callback<FleetView>> waiting_;
  std::vector<std::shared_ptr<const VmRecord>> known_;  // From the last read, by name.
  Lifetime lifetime_;
};

}  // namespace keel
