// One VM, pieced together from its record and from what its hosts say.
#pragma once

#include "host/api/views.h"

namespace keel::host {

// It points into the Overview that it was made from.
struct VmView {
  std::string name;
  VmId id;
  const VmRecord* record = nullptr;  // Missing while the lease store is down.
  const VmStatus* status = nullptr;  // Missing if its latest holder did not answer.
  HostId primary;                    // Missing if this host cannot know.
  Generation generation;
  std::map<HostId, const ReplicaStatus*> replicas;  // Those whose hosts answered.
  bool primary_answers = false;
  std::string shared_rack;  // One that two of its members are on.
  // This host hears neither the lease store nor a majority, of the hosts or of its replicas. So the VM may
  // well have gone on elsewhere.
  bool out_of_sight = false;
  bool majority_is_silent = false;  // Those members may be dead, or may run it beyond a cut.

  // Nothing if it may be running unseen.
  std::optional<VmState> state() const;
  std::string_view state_name() const { return state() ? to_string(*state()) : "unknown"; }
  bool is_protected() const { return status != nullptr && status->fully_protected && shared_rack.empty(); }
  std::string reason() const;
  bool is_suspect(const HostId& host) const;
  bool is_out(const HostId& host) const;
  // The absent members that it is paused for, although the others answer.
  std::vector<HostId> awaited() const;
  // A backup that has not given up on the primary. The two are a majority.
  HostId trusting_backup() const;
};

// A rack that two of the VM's members are on, as happens when a host comes back under another rack's name.
std::string shared_rack(const VmRecord& vm, const std::map<HostId, HostRecord>& hosts);

bool output_waits(const VmStatus& vm);
// Its owed list needs an operator, since its program does not see to that itself.
bool has_debts_to_settle(const VmStatus& vm);

// By name, without deleted VMs.
std::vector<VmView> view_vms(const Overview& overview);

}  // namespace keel::host
