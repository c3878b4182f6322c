// Keeps a `keel apply` from which another command has taken over from changing anything. All on the core
// thread.
#pragma once

#include "host/api/exchange.h"
#include "host/services.h"

namespace keel::host {

// Refuses the request, or else runs `next`. Every change has been through this once before its handler.
void check_rollout(const Services& services, const Exchange& exchange, const std::function<void()>& next);

// For the swap that makes the change: the rollouts are still as the last check found them. None if the
// request is of no rollout.
std::vector<Entry> rollout_conditions(const Exchange& exchange);

}  // namespace keel::host
