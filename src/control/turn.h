#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace keel {

// The work that the controller may do before its thread renews leases again. A step is one look at all hosts
// for one VM, or about 10 µs in a fleet of 200. A small cluster's whole round fits in one turn.
class Turn {
 public:
  static constexpr size_t kSteps = 512;

  explicit Turn(size_t steps = kSteps) : left_(steps) {}
  static Turn endless() { return Turn(SIZE_MAX); }

  // False once the turn is over. The last piece of work may overrun it, so that none is too large to begin.
  bool take(size_t steps = 1) {
    if (left_ == 0) return false;
    left_ -= std::min(steps, left_);
    return true;
  }

  // Visits the items from `next` on, and says whether that has reached their end.
  bool go_through(const auto& items, size_t& next, size_t steps_for_each, const auto& visit) {
    while (next < items.size() && take(steps_for_each)) visit(items[next++]);
    return next == items.size();
  }

 private:
  size_t left_;
};

}  // namespace keel
