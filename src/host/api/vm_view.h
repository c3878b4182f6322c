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
  HostId primary;
  Generation generation;
  std::map<HostId, const ReplicaStatus*> replicas;  // Those whose hosts answered.
  bool primary_answers = false;

  // Nothing if its primary is silent here but still heard by its replicas: the fault may be this host's.
  std::optional<VmState> state() const;
  std::string_view state_name() const { return state() ? to_string(*state()) : "unknown"; }
  bool is_protected() const { return status != nullptr && status->fully_protected; }
  std::string reason() const;
};

// By name, without deleted VMs.
std::vector<VmView> view_vms(const Overview& overview);

}  // namespace keel::host
