// The [[fault]] tables of a workload file.
#pragma once

#include "bench/workload.h"
#include "config/toml_reader.h"

namespace keel::bench {

// In order of time. `workload` has its classes and bursts already.
std::vector<FaultPlan> read_faults(const std::vector<TomlTable>& tables, const Workload& workload);

// The `kind` of a fault that a file may name.
FaultKind read_fault_kind(const TomlTable& in);

}  // namespace keel::bench
