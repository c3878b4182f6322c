// Exposing VMs at the gateway.
#pragma once

#include "host/api/routes.h"

namespace keel::host {

void add_hostname_routes(Router& router, const Services& services);

// Notes in its hostnames that the VM has been deleted. If that fails, the next to want one of them does it.
void release_hostnames(const Services& services, VmId vm, std::function<void()> done);

}  // namespace keel::host
