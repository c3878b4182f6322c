// What a request may ask for only once no older host can be in the cluster. For the core thread.
#pragma once

#include "host/services.h"

namespace keel::host {

void check_network_level(const Services& services, const Callback<>& done);
void check_release_rules_level(const Services& services, const Callback<>& done);
void check_outlets_level(const Services& services, const Environment& environment, const Callback<>& done);

}  // namespace keel::host
