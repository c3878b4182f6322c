// Whether a VM has yet to run since a forced recovery. Until then its memory is like that of a copy which has
// not been started (lineage.h): it may hold work that the lost checkpoints have done.
#pragma once

#include "protocol/state/extension_kinds.h"
#include "protocol/state/state.h"

namespace keel::recovered_memory {

inline constexpr const char* kKey = "recovered";

inline bool in(const DeviceState& state) { return state.extensions.contains({extension::kUnstarted, kKey}); }
inline device::Extension as_event(bool unused) { return {extension::kUnstarted, kKey, unused ? "1" : ""}; }

}  // namespace keel::recovered_memory
