// The whole cluster at about one moment: what the lease store says, and what each host says of itself.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "control/sites.h"
#include "protocol/records/record.h"
#include "protocol/wire/status.h"

namespace keel {

struct FleetHost {
  HostRecord record;
  std::optional<HostReport> report;  // Nothing if it did not answer.
  std::vector<VmStatus> relayed;     // What it then said of its VMs through one of their backups.

  bool up() const { return report && report->trouble.empty() && !report->disk_stalled; }
  // Whether it may be given a primary or a replica.
  bool accepting() const { return up() && !report->leaving && record.mode == HostMode::active; }
  // Whether an operator wants its primaries elsewhere.
  bool shedding() const { return record.mode == HostMode::draining || record.mode == HostMode::removing; }
  // These are both false while it is in doubt, and for a host too old to say.
  bool reaches(const std::string& outlet) const;
  bool lacks(const std::string& outlet) const;
};

struct Fleet {
  std::map<HostId, FleetHost> hosts;
  std::vector<std::shared_ptr<const VmRecord>> vms;  // By name, tombstones included.
  std::vector<std::string> unreadable;               // A sentence for each record that could not be decoded.

  const FleetHost* host(const HostId& name) const;
  Sites sites() const;
  // Whether the VM prefers a site, and this host is in it.
  bool is_preferred(const VmRecord& vm, const HostId& host) const;
  const VmRecord* vm(const std::string& name) const;
  // What the VM's holder says of it, if the holder answered.
  const VmStatus* status(const VmRecord& vm) const;
  // Whether the VM's holder counts the replica on this host as a current member.
  bool current(const VmRecord& vm, const HostId& host) const;
  // Whether the VM would come straight back from this host, for want of an outlet that its holder reaches.
  bool would_return(const VmRecord& vm, const HostId& host) const;
  // What a member's host says of it, if that host is up and still has it.
  const ReplicaStatus* replica(const VmRecord& vm, const Member& member) const;
};

}  // namespace keel
