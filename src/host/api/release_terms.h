// A hostname's terms describe a release, so the release that a VM keeps to go back to keeps them too. For the
// core thread.
#pragma once

#include "host/services.h"

namespace keel::host {

std::string terms_to_keep(const Services& services, VmId vm);  // For Release::hostnames.
// Gives the VM's hostnames terms that also suit the release that has kept these, and names those that it
// changed.
void tighten_for(const Services& services, VmId vm, const std::string& kept,
                 const Callback<std::vector<std::string>>& done);

}  // namespace keel::host
