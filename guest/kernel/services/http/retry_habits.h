// How a program times out and retries, as far as it has shown. That says which of the outcomes that it has
// read it may have dropped, and how soon it would ask for them again (owed.h).
//
// If each were doubted for the longest time, a service that pays once a second would never be owed nothing.
#pragma once

#include <algorithm>
#include <optional>

#include "kernel/clocks.h"

namespace keel::kernel {

class RetryHabits {
 public:
  void note_gave_up_after(int64_t wait) { least_patience_ = std::min(least_patience_.value_or(wait), wait); }
  void note_retry_after(int64_t pause) { longest_pause_ = std::max(longest_pause_.value_or(0), pause); }
  // It has come back for an outcome that these habits had let pass as consumed.
  void note_surprise(int64_t wait, int64_t pause) {
    if (time_in_doubt(wait) == 0) least_patience_ = 0;
    if (longest_pause_) note_retry_after(pause);
  }

  // For an outcome whose connection it has closed so long after the request.
  int64_t time_in_doubt(int64_t wait) const {
    return wait < least_patience_.value_or(0) / 2 ? 0 : time_to_retry();
  }

  // A retry may be answered at once, so its wait shows nothing.
  int64_t time_to_retry() const {
    return std::min(2 * longest_pause_.value_or(kLongestDoubt) + kShortestDoubt, kLongestDoubt);
  }

 private:
  static constexpr int64_t kShortestDoubt = kSecond / 10;
  static constexpr int64_t kLongestDoubt =
      2 * kSecond;  // It is well within the 5 s for which a restart waits.

  std::optional<int64_t> least_patience_;
  std::optional<int64_t> longest_pause_;
};

}  // namespace keel::kernel
