#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <memory>

#include "base/ids.h"
#include "protocol/flow/constants.h"

namespace keel::flow {

// The token bucket that a host's background copies share, and limits on how many copies run at once.
// Its exports have another.
class CopyBudget {
 public:
  using Slot = std::shared_ptr<const void>;

  // Each has slots of its own, so no copy waits for one of another kind.
  enum class Kind : uint8_t { background, short_urgent, long_urgent };

  explicit CopyBudget(uint64_t bytes_per_s) : bytes_per_s_(bytes_per_s) {}

  // Null if all are taken. But a host that is being sent nothing always gets one, or copies to a slow host
  // would hold up those to all others.
  Slot take_slot(const HostId& to, Kind kind = Kind::background) {
    std::weak_ptr<const void>& shared = slots_[static_cast<size_t>(kind)][to];
    if (shared.expired()) {
      Slot first = std::make_shared<char>();
      shared = first;
      return first;
    }
    return has_free_slot(kind) ? shared.lock() : nullptr;
  }

  // A stand-in for a backup that is merely slow can wait until its copy could run.
  bool may_recruit(Time now) const {
    return now - recruited_at_ >= kRecruitEvery && has_free_slot(Kind::background);
  }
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
  static constexpr std::array kSlots{kCopiesAtOnce, kShortUrgentCopies, kLongUrgentCopies};

  bool has_free_slot(Kind kind) const {
    long taken = 0;
    for (const auto& [receiver, slots] : slots_[static_cast<size_t>(kind)]) taken += slots.use_count();
    return taken < kSlots[static_cast<size_t>(kind)];
  }

  uint64_t bytes_per_s_;
  Time spent_until_ = kLongAgo;
  Time recruited_at_ = kLongAgo;
  // By kind and receiver. Each owner is one copy.
  std::array<std::map<HostId, std::weak_ptr<const void>>, kSlots.size()> slots_;
};

}  // namespace keel::flow
