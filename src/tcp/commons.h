// What the connections of one stack share: its settings, its totals, and the budget for their buffers.
#pragma once

#include <algorithm>

#include "tcp/stack.h"

namespace keel::tcp {

inline constexpr Time kNoDeadline = Time::max();
inline constexpr size_t kFirstBuffer = 256 * KiB;
inline constexpr size_t kLeastMtu = 576;

struct Commons {
  static constexpr size_t kFloor = 4 * KiB;

  size_t spare() const { return settings.budget - std::min(settings.budget, totals.buffered); }
  // How much more one direction of a connection may take, which holds so much already.
  size_t allowance(size_t held) const { return std::max(spare(), kFloor - std::min(kFloor, held)); }

  const Settings settings;
  Totals totals;
};

}  // namespace keel::tcp
