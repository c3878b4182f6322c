// The paths at which a program waits for news, by long polls. Such a wait is idleness, where any other read
// of an outlet may be a step of a transfer (owed.h).
#pragma once

#include <algorithm>
#include <array>

#include "kernel/clocks.h"

namespace keel::kernel {

// `payments` counts the program's requests for outcomes.
class PolledPaths {
 public:
  // Whether this read is a poll: it renews one that was answered late, with no payment in between.
  bool begin(uint64_t path, uint64_t payments) const {
    const auto last = std::ranges::find(ended_late_, path, &Read::path);
    return last != ended_late_.end() && last->payments == payments;
  }

  void end(uint64_t path, uint64_t payments, int64_t wait) {
    const auto last = std::ranges::find(ended_late_, path, &Read::path);
    if (last != ended_late_.end()) {
      *last = wait > kLate ? Read{path, payments} : Read{};
    } else if (wait > kLate) {
      ended_late_.at(added_++ % ended_late_.size()) = {path, payments};
    }
  }

 private:
  static constexpr int64_t kLate = 2 * kSecond / 5;

  struct Read {
    uint64_t path = 0;
    uint64_t payments = 0;
  };

  std::array<Read, 64> ended_late_{};
  size_t added_ = 0;
};

}  // namespace keel::kernel
