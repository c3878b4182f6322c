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

  VmState state() const { return status != nullptr ? status->state : VmState::paused; }
  bool is_protected() const { return status != nullptr && status->fully_protected; }
  std::string reason(const Overview& overview) const;
};

// By name, without deleted VMs.
std::vector<VmView> view_vms(const Overview& overview);

}  // namespace keel::host
