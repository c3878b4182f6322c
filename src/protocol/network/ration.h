#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace keel::network {

// A token bucket, which begins full.
template <int64_t kPerSecond, int64_t kBurst>
class Ration {
 public:
  bool take(Time now, int64_t tokens = 1) {
    const Time full_at = std::max(full_at_, now) + tokens * kEach;
    if (full_at - now > kBurst * kEach) return false;
    full_at_ = full_at;
    return true;
  }

 private:
  static constexpr Duration kEach = Duration(1s) / kPerSecond;

  Time full_at_ = kLongAgo;
};

}  // namespace keel::network
