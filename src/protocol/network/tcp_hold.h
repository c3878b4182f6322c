// A VM that was imported, or recovered by force, may have forgotten that it was given rules, and what it paid
// by them. If it is not held for its calls anyway, it may run. But any rules that it gets then count only
// once an operator has accepted its calls.
#pragma once

#include "protocol/state/extension_kinds.h"
#include "protocol/state/state.h"

namespace keel::tcp_hold {

inline constexpr const char* kKey = "tcp";

inline bool in(const DeviceState& state) { return state.extensions.contains({extension::kCallHold, kKey}); }
inline device::Extension as_event(bool held) { return {extension::kCallHold, kKey, held ? "1" : ""}; }

}  // namespace keel::tcp_hold
