// What a VM's state remembers of the imports that led to it.
#pragma once

#include "protocol/state/state.h"

namespace keel::lineage {

// A copy of a copy can repeat the swaps of any VM that went on from an ancestor, and not only its original's.
struct Ancestors {
  std::vector<VmId> sole;  // Those which had ended, and whose only copy to run was the next in this line.
  bool shared = false;     // Another VM of the line may have run, or may yet.
};

// Of a held copy's original.
Ancestors of_original(const DeviceState& state);

// Of a copy that has been allowed to run: every VM that it came from is fenced, and had no other copy.
bool is_only_heir(const DeviceState& state);

bool may_come_from(const DeviceState& state, VmId vm);  // By any number of imports.

// For the state of an export that becomes a copy's, before it has `original` as its origin.
void add_original(DeviceState& state, VmId original);
// `accepted_until` has the guest's number for the last swap that it may repeat, by outlet.
device::Extension only_copy_of(VmId original, const std::map<std::string, uint64_t>& accepted_until);

uint64_t last_restart(const DeviceState& state);  // Its id, or 0.

// A copy sends nothing until it is first started, so that one can be imported only to look at it.
void await_start(DeviceState& state);
bool awaits_start(const DeviceState& state);
device::Extension started();
// It has been neither started nor given another program.
bool as_imported(const DeviceState& state);

// A drill is a copy whose guest may run, but which awaits its start for ever. So it needs no hold, and nobody
// asks a service about its original. Its own copies are drills too.
void make_drill(DeviceState& state);
bool is_drill(const DeviceState& state);

}  // namespace keel::lineage
