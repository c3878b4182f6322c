#pragma once

#include <algorithm>
#include <memory>

#include "base/time.h"

namespace keel {

// Limits the catch-up copies that one host sends, so that repair does not starve running VMs.
class CopyBudget {
 public:
  using Slot = std::shared_ptr<const void>;

  explicit CopyBudget(uint64_t bytes_per_s) : bytes_per_s_(bytes_per_s) {}

  // Null if all are taken. A few copies that finish protect more VMs sooner than many that crawl.
  Slot take_slot() const { return slots_.use_count() > kSlots ? nullptr : slots_; }

  bool has_room(Time now) const { return spent_until_ <= now; }
  void spend(size_t bytes, Time now) {
    spent_until_ = std::max(spent_until_, now - kSavedUp) + Duration(1s) * bytes / bytes_per_s_;
  }

 private:
  static constexpr long kSlots = 4;
  static constexpr Duration kSavedUp = 25ms;  // Just over a tick, which is when a waiting copy looks again.

  uint64_t bytes_per_s_;
  Time spent_until_ = kLongAgo;
  Slot slots_ = std::make_shared<char>();
};

}  // namespace keel
