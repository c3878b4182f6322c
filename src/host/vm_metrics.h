// The metrics that name a VM. Only its primary gives them.
#pragma once

#include "protocol/usage/vm_counts.h"
#include "protocol/wire/status.h"

namespace keel::host {

struct Services;

struct VmReading : VmMeasures {
  struct Files {
    uint64_t blocks, free_blocks, free_inodes;
  };

  VmStatus status;
  std::optional<Files> files;
};

// For the core thread. It does not wait long for a slow disk.
void read_vms(const Services& services, const std::vector<VmStatus>& vms,
              std::function<void(std::vector<VmReading>)> done);

// In Prometheus's text format.
std::string render_vms(const std::vector<VmReading>& vms);

}  // namespace keel::host
