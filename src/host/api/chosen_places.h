// Checks an operator's choice of where a VM is to be. For the core thread.
#pragma once

#include "host/services.h"

namespace keel::host {

// An empty `site` is no preference, and passes.
void check_preferred_site(const Services& services, const std::string& site, const Callback<>& done);
// They must be three, and as far apart as the controller would have them.
void check_chosen_hosts(const Services& services, const std::vector<HostId>& hosts, const Callback<>& done);

}  // namespace keel::host
