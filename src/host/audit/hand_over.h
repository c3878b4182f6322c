// Keeps the audit trail from leaving with hosts that are about to be stopped or removed.
#pragma once

#include "host/services.h"

namespace keel::host {

// Copies each file of those `leaving` that answer, until that many `domains` have it without them, or all
// that can. Errc::conflict means that some lines may still be on those hosts alone. For the core thread.
void hand_over_trail(const Services& services, const std::vector<HostId>& leaving, size_t domains,
                     Callback<> done);

}  // namespace keel::host
