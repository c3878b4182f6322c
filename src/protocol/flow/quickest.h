#pragma once

#include <algorithm>
#include <utility>

#include "protocol/flow/constants.h"

namespace keel::flow {

// The least of recent times. It is forgotten at the pace of kQuickestFades, so it follows a disk that slows.
class Quickest {
 public:
  void note(Duration took, Time now) {
    const double faded = std::min(to_ms(now - std::exchange(noted_at_, now)) / to_ms(kQuickestFades), 1.0);
    least_ = std::clamp<Duration>(std::chrono::ceil<Duration>(least_ * (1 + faded)), 1us, took + 1us);
  }

  Duration get() const { return least_; }

 private:
  Duration least_ = kMostDelay;
  Time noted_at_ = kLongAgo;
};

}  // namespace keel::flow
