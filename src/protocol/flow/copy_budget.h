#pragma once

#include <algorithm>
#include <memory>

#include "protocol/flow/constants.h"

namespace keel::flow {

// The token bucket that a host's background copies share, and a limit on how many run at once.
// Its exports have another.
class CopyBudget {
 public:
  using Slot = std::shared_ptr<const void>;

  explicit CopyBudget(uint64_t bytes_per_s) : bytes_per_s_(bytes_per_s) {}

  // Null if all are taken.
  Slot take_slot() const { return slots_.use_count() > kCopiesAtOnce ? nullptr : slots_; }

  // A stand-in for a backup that is merely slow can wait until its copy could run.
  bool may_recruit(Time now) const { return now - recruited_at_ >= kRecruitEvery && take_slot(); }
  void note_recruit(Time now) { recruited_at_ = now; }

  bool has_room(Time now) const { return spent_until_ <= now; }
  void spend(uint32_t bytes, Time now) {
    spent_until_ = std::max(spent_until_, now - kSavedUp) + Duration(1s) * bytes / bytes_per_s_;
  }
  // Spends them in advance, and says how long they must wait.
  Duration reserve(uint32_t bytes, Time now) {
    const Duration wait = std::max(spent_until_, now) - now;
    spend(bytes, now);
    return wait;
  }

 private:
  uint64_t bytes_per_s_;
  Time spent_until_ = kLongAgo;
  Time recruited_at_ = kLongAgo;
  Slot slots_ = std::make_shared<char>();
};

}  // namespace keel::flow
