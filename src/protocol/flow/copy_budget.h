#pragma once

#include <algorithm>
#include <map>
#include <memory>

#include "base/ids.h"
#include "protocol/flow/constants.h"

namespace keel::flow {

// The token bucket that a host's background copies share, and a limit on how many run at once.
// Its exports have another.
class CopyBudget {
 public:
  using Slot = std::shared_ptr<const void>;

  explicit CopyBudget(uint64_t bytes_per_s) : bytes_per_s_(bytes_per_s) {}

  // Null if all are taken. But a host that is being sent nothing always gets one, or copies to a slow host
  // would hold up those to all others.
  Slot take_slot(const HostId& to) {
    std::weak_ptr<const void>& shared = slots_[to];
    if (shared.expired()) {
      Slot first = std::make_shared<char>();
      shared = first;
      return first;
    }
    return has_free_slot() ? shared.lock() : nullptr;
  }

  // A stand-in for a backup that is merely slow can wait until its copy could run.
  bool may_recruit(Time now) const { return now - recruited_at_ >= kRecruitEvery && has_free_slot(); }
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
  bool has_free_slot() const {
    long taken = 0;
    for (const auto& [receiver, slots] : slots_) taken += slots.use_count();
    return taken < kCopiesAtOnce;
  }

  uint64_t bytes_per_s_;
  Time spent_until_ = kLongAgo;
  Time recruited_at_ = kLongAgo;
  std::map<HostId, std::weak_ptr<const void>> slots_;  // By receiver. Each owner is one copy.
};

}  // namespace keel::flow
