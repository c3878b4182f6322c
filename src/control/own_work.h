// Whether a held guest would pay with no new request. Keeping clients from repeating theirs is then not
// enough to keep it from paying again what its original has paid.
#pragma once

#include "protocol/state/state.h"

namespace keel {

// Why it may, such as "it is a worker". Empty if it has only answered requests, or will not run.
std::string own_work_in(const DeviceState& state);

// It has shown none, but nobody has declared that it has none. A timer may not have rung yet, or only while a
// request was open.
bool may_hide_own_work(const DeviceState& state);

}  // namespace keel
