// How a host asks the controller where a new VM should go.
#pragma once

#include "host/api/exchange.h"
#include "host/services.h"

namespace keel::host {

inline constexpr const char* kPlacementPattern = "/v1/placements/{vm}";

// Both ends run on the core thread.
void ask_controller(const Services& services, const HostRecord& controller, const PlacementRequest& request,
                    Callback<Placement> done);
void answer_as_controller(const Services& services, const Exchange& exchange);

}  // namespace keel::host
