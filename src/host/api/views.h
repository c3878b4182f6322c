// The API's JSON, made from records and reports. No I/O.
#pragma once

#include <map>
#include <set>

#include "client/json.h"
#include "control/host_record.h"
#include "control/unexplained.h"
#include "etcd/etcd_options.h"
#include "protocol/records/record.h"
#include "protocol/wire/status.h"

namespace keel::host {

inline constexpr std::array kVmStates{VmState::starting, VmState::running, VmState::paused,
                                      VmState::stopped,  VmState::exited,  VmState::halted};

// What could be learnt about the cluster just now.
struct Overview {
  HostId answered_by;
  std::map<HostId, HostRecord> hosts;
  bool hosts_listed = false;             // By the lease store. Otherwise some may be missing.
  std::map<HostId, HostReport> reports;  // From those that answered.
  // Some were silent, and the lease store has not said since that it still lists this host.
  bool may_be_cut_off = false;
  std::vector<VmRecord> records;    // Tombstones too.
  bool records_remembered = false;  // They could not be read, and may be out of date.
  // If set, `records` is empty and the VMs are those that the reports mention.
  std::optional<std::string> lease_store_error;
  bool needs_rebuild = false;  // That error is because the store has gone back, or was emptied.
  std::vector<ReplicaSet> unexplained;
  std::set<HostId> lost;  // As an operator has declared.
  std::vector<EtcdMember> lease_members;
  std::vector<std::string> lease_member_sites;  // One for each of those, or none.
  HostId controller;
  std::optional<Version> level;
};

Json vms_json(const Overview& overview);         // An array, by name.
std::string vms_text(const Overview& overview);  // The same as text, which is much faster for thousands.
Json brief_vms_json(const Overview& overview);
Json hosts_json(const Overview& overview);
Json status_json(const Overview& overview);

// What the answer to a change says: the VM as its record alone gives it.
Json rules_json(const network::Rules& rules);
Json record_json(const VmRecord& record);
Json host_record_json(const HostRecord& record);
Json report_json(const HostId& host, const HostReport& report);
Json replica_json(const ReplicaStatus& replica);
Json replica_set_json(const ReplicaSet& vm);
Json unexplained_json(const Overview& overview);
Json names_json(const std::vector<HostId>& hosts);

}  // namespace keel::host
