// What the faults of a run allowed at each moment. It is worked out from the faults alone, so that Keel's
// own view of who was down cannot excuse it.
#pragma once

#include "bench/placements.h"

namespace keel::bench {

// Whether a fault is one of hosts, as against a planned operation or one of the bank.
bool fails_hosts(const FaultRecord& fault);
// Whether its servers do not run at all.
bool stops_servers(const FaultRecord& fault);
bool touches(const FaultRecord& fault, const Placement& placement);
bool touches_bank(const FaultRecord& fault);

class Conditions {
 public:
  Conditions(const std::vector<FaultRecord>& faults, const Names& lease_members)
      : faults_(faults), lease_members_(lease_members) {}

  // Whether the VM had all that it needs to apply an instruction: both quorums, and the bank.
  bool has_quorum(const Placement& placement, Seconds time) const;
  bool reaches_lease_store(const std::string& host, Seconds time) const;
  // Whether the primary had been killed by `to`, or since `from` was cut from its majority or ended by a
  // rebuild.
  bool lost_majority(const Placement& placement, Seconds from, Seconds to) const;
  // Whether a slow link had made the primary sick, and neither backup.
  bool alone_on_bad_link(const Placement& placement, Seconds time) const;

 private:
  bool up(std::string_view server, Seconds time) const;
  bool linked(std::string_view one, std::string_view other, Seconds time) const;
  bool holds_replica(const Placement& placement, const std::string& host, Seconds time) const;
  bool has_majority(const Placement& placement, const std::string& host, Seconds time) const;
  bool can_take_over(const Placement& placement, const std::string& host, Seconds time) const;
  bool killed(const std::string& host, Seconds from, Seconds to) const;

  const std::vector<FaultRecord>& faults_;
  const Names& lease_members_;
};

}  // namespace keel::bench
