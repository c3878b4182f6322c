// One run of a workload, from an empty cluster to a history.
#pragma once

#include "bench/fleet.h"

namespace keel::bench {

struct RunOptions {
  bool chaos = false;
  bool keep_vms = false;  // In a cluster elsewhere.
  Cancelled cancelled;
};

// A run that Keel fails still gives a history. An error means that there is nothing to judge.
Result<History> run(const Site& site, const Workload& workload, const RunOptions& options);

}  // namespace keel::bench
