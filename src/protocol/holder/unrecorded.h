// What it means that a VM has no record of a request. Whoever is told that it has not run sends it
// again, so that is said only where the record is known to be whole.
#pragma once

#include "protocol/records/record.h"
#include "protocol/state/journal.h"
#include "protocol/wire/submission.h"

namespace keel {

// Why the VM may not know of all that has run under its name. Empty if it does.
std::string gap_in_record(const DeviceState& state, const VmRecord& record);

// The record says so too, but a rebuild of the lease store may have to do without that.
void note_forced_recovery(Journal& journal);

// For Fate::doubt.
std::string doubt_about(const Fate& fate, const DeviceState& state, const VmRecord& record);

}  // namespace keel
