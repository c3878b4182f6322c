// Gathers the state of the cluster, or of one VM, within a second, whatever is down.
#pragma once

#include "host/api/exchange.h"
#include "host/api/views.h"
#include "host/services.h"

namespace keel::host {

// Each starts on the core thread, and calls `done` on the worker. A host that was removed from the cluster
// would see all others as down, so it refuses the exchange instead.
void gather_cluster(const Services& services, const Exchange& exchange,
                    std::function<void(const Overview&)> done);
// The same with the lease store's members and the controller.
void gather_status(const Services& services, const Exchange& exchange,
                   std::function<void(const Overview&)> done);
// Asks only the VM's own hosts. Without a record it asks all.
void gather_vm(const Services& services, const Exchange& exchange, const std::string& name,
               Result<VmRecord> record, std::function<void(const Overview&)> done);

}  // namespace keel::host
