// What the connections of one stack share: its settings, its totals, and the budget for their buffers.
#pragma once

#include <algorithm>

#include "tcp/stack.h"

namespace keel::tcp {

inline constexpr Time kNoDeadline = Time::max();
inline constexpr size_t kFirstBuffer = 256 * KiB;
inline constexpr size_t kFirstUnroutedBuffer = 1 * MiB;
inline constexpr size_t kLeastMtu = 576;

struct Commons {
  static constexpr size_t kFloor = 4 * KiB;
  static constexpr size_t kSmall = 128 * KiB;

  size_t spare() const { return settings.budget - std::min(settings.budget, totals.buffered); }
  // What is left for one direction of a connection, which holds so much of that direction's total. Stuck
  // connections fill whatever they are given. So large holders leave room for small ones, and either
  // direction leaves room for the other.
  size_t spare(size_t held, size_t of_direction) const {
    const auto left_of = [](size_t limit, size_t used) { return limit - std::min(limit, used); };
    const size_t as_small = std::min(left_of(settings.budget / 4 * 3, of_direction), left_of(kSmall, held));
    return std::min(spare(), std::max(left_of(settings.budget / 2, of_direction), as_small));
  }
  // How much more it may take.
  size_t allowance(size_t held, size_t of_direction) const {
    return std::max(spare(held, of_direction), kFloor - std::min(kFloor, held));
  }

  const Settings settings;
  Totals totals;
};

}  // namespace keel::tcp
