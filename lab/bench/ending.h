// Gathers the state in which a run leaves its VMs. Whatever cannot be had is left out of the history, where
// the checks then miss it.
#pragma once

#include "bench/fleet.h"

namespace keel::bench {

// Has each guest check all its data, and fetches its fresh numbers. It first waits for the guest to answer
// all that it was sent, since an audit of a guest that goes on working would not match the bank's log.
void audit_guests(const Site& site, const Workload& workload, Generator& generator, History& history,
                  const Cancelled& cancelled);

// Asks every host which VMs it runs, and each replica for its digests.
void inspect_replicas(const Site& site, const Fleet& fleet, History& history, const Cancelled& cancelled);

}  // namespace keel::bench
