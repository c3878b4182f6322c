#pragma once

#include <array>
#include <string_view>

#include "base/time.h"

namespace keel {

// The parts of a request's wait at its primary, until the commit that releases its first swap:
//   guest:  until the guest has cut the checkpoint with that swap;
//   turn:   until that has left for the replicas that commit it;
//   store:  until the first of them, usually the primary's own, has it on its disk;
//   backup: until the second has said so too.
inline constexpr auto kWaitStages = std::to_array<std::string_view>({"guest", "turn", "store", "backup"});

using WaitStages = std::array<Duration, kWaitStages.size()>;

}  // namespace keel
