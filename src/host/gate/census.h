// Finds out which of the lease store's members are behind a gate (gate.h).
#pragma once

#include <functional>

#include "base/time.h"
#include "client/json.h"

namespace keel::host {

struct Services;

// A gate answers a GET of this itself, with 200. A bare etcd answers 404.
inline constexpr const char* kGateTarget = "/keel-gate";

// Gives each member's address with true, false, or null if it does not answer. On the core thread.
void ask_for_gates(const Services& services, Duration patience, const std::function<void(Json)>& done);

}  // namespace keel::host
