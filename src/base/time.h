// Time on one host's monotonic clock. Values from different hosts are never compared.
#pragma once

#include <chrono>

namespace keel {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;  // CLOCK_MONOTONIC

// Before any reading of a clock, yet far enough from the limit to subtract safely.
inline constexpr Time kLongAgo{-24h};

inline double to_ms(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

}  // namespace keel
