// Network faults change packet filters and queues, so they are injected only inside a user and network
// namespace that holds nothing else. Making one needs no privilege.
#pragma once

#include "base/result.h"

namespace keel::cluster {

// Begins the name of each device that fault injection adds.
inline constexpr std::string_view kDevicePrefix = "keel-";

// Moves this process into a new private network, which has only a loopback device. The kernel refuses
// once the process has started a thread.
Result<> enter_private_network();

// Whether this process or an ancestor has entered one.
bool in_private_network();

}  // namespace keel::cluster
