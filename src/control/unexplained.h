// Replicas that no record in the lease store explains. They may be all that is left of a VM, so they are
// kept until the store is rebuilt or an operator discards them.
#pragma once

#include <map>

#include "protocol/node.h"

namespace keel {

// The replicas of one VM that hosts have reported.
struct ReplicaSet {
  std::string name;
  VmId id;
  ImageSizes sizes;
  std::vector<Member> replicas;
  CheckpointNumber checkpoint = 0;  // The last of the freshest.
  Generation stamp;                 // Of the freshest.
  Generation promised;              // The highest.
  HostId promised_to;               // That generation's holder.
  HostId running_on;                // Empty unless a host is running its guest.

  void add(const HostId& host, const HostReport& report, const ReplicaStatus& replica);
};

using FindRecord = std::function<const VmRecord*(const std::string& name)>;

// Collects unexplained replicas into their VMs, by name and id.
class UnexplainedVms {
 public:
  // A VM that was created after the records were read looks unexplained too, so only records that were read
  // after the report give a verdict.
  void look_at(const HostId& host, const HostReport& report, const FindRecord& find);
  std::vector<ReplicaSet> list() const;

 private:
  std::map<std::pair<std::string, VmId>, ReplicaSet> found_;
};

// Such as "teller (id 9f2c41d07a3be815) on h1,h2,h3".
std::string describe(const ReplicaSet& vm);

// The record that tells the hosts to delete `vm`'s replicas. `record` is the one under its name, or null.
// Errc::conflict if that is the VM's own and it is not deleted.
Result<VmRecord> record_discarding(const ReplicaSet& vm, const VmRecord* record, Generation floor);

struct Discarding {
  ReplicaSet vm;          // What is left of it on the hosts that answer.
  bool recorded = false;  // The lease store shows it deleted.
};

// Each of these asks all of `hosts`, and judges by those that answer.

// Errc::conflict if a VM of this name has unexplained replicas. Otherwise gives NewVm::remembered.
void check_name_unused(Node& node, LeaseStore& leases, const std::vector<HostId>& hosts,
                       const std::string& name, Callback<Generation> done);
// Without `accepted` it only looks. Safe to repeat.
void discard_replicas(Node& node, LeaseStore& leases, const std::vector<HostId>& hosts,
                      const std::string& name, VmId id, bool accepted, Callback<Discarding> done);

}  // namespace keel
