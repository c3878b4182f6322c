// Epoch::expects_caller of the guest's latest epoch. A later holder of a stopped VM has no runner to ask.
#pragma once

#include "protocol/devices/state.h"

namespace keel::absent_caller {

inline bool in(const DeviceState& state) { return state.extensions.contains({extension::kAbsentCaller, ""}); }

// The value is a message whose first field is true.
inline device::Extension as_event(bool absent) {
  return {extension::kAbsentCaller, "", absent ? "\x08\x01" : ""};
}

}  // namespace keel::absent_caller
