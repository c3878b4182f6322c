// What it means that a VM has no record of a request. Whoever is told that it has not run sends it
// again, so that is said only where the record is known to be whole.
#pragma once

#include "protocol/records/record.h"
#include "protocol/state/state.h"
#include "protocol/wire/submission.h"

namespace keel {

// Why the VM may not know of all that has run under its name. Empty if it does.
std::string gap_in_record(const DeviceState& state, const VmRecord& record);

// For Fate::doubt.
std::string doubt_about(const Fate& fate, const DeviceState& state, const VmRecord& record);

}  // namespace keel
