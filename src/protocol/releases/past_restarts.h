// A VM's state has the results of its latest restarts in full. Here are the ids of all that it has ever had,
// packed, so that no repeat comes too late to be recognised.
#pragma once

#include "protocol/state/journal.h"

namespace keel::past_restarts {

inline constexpr size_t kMost = 262'144;

// Part of an id depends only on the name that the caller gave, so that one entry also tells a name's reuse.
uint64_t id_of(std::string_view name, uint64_t hash_of_contents);
bool has_namesake(const DeviceState& state, uint64_t id);
std::optional<device::Restarted> find(const DeviceState& state, uint64_t id);
// Before each new restart, whose result may push out an older one. It fails once the VM has had too many.
Result<> make_room(Journal& journal);
bool any_has_failed(const DeviceState& state);

}  // namespace keel::past_restarts
