// The protocol's timers. They decide only when to act: data safety rests on generations.
#pragma once

#include "base/time.h"

namespace keel::timing {

inline constexpr Duration kTick = 20ms;
inline constexpr Duration kHeartbeat = 100ms;
// A replica grants this long. The holder counts on less, which allows for clocks 5% apart in rate.
inline constexpr Duration kLease = 1000ms;
inline constexpr Duration kHeldLease = 940ms;
// A request with no answer is sent again.
inline constexpr Duration kRetry = 100ms;
// A peer that has not answered for this long is not asked for leases, so that it can take over.
inline constexpr Duration kSilence = 700ms;
// A gap between ticks this long means that the host itself was stalled.
inline constexpr Duration kStall = 200ms;
// Each member waits this long for every fresher one to claim first.
inline constexpr Duration kClaimStagger = 300ms;
inline constexpr Duration kTakeoverStep = 1000ms;
// How long a host keeps trying to get a client's request answered.
inline constexpr Duration kSubmit = 15s;
inline constexpr Duration kDiskRecord = 2s;

}  // namespace keel::timing
