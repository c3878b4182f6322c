#include "storage/segments/pace.h"

#include <algorithm>

namespace keel::storage::segments {
namespace {

// At its present rate the room would last for this many sweeps. So the rate falls by two fifths during one.
// With fewer it would swing more, and with more the store would have to keep more room empty.
constexpr int kSweepsInRoom = 2;
constexpr Duration kShortestSweep = 50ms;
constexpr int kForgottenShare = 4;  // Of a long sweep's time, at the end of each shorter one.

constexpr Duration kTurn =
    4ms;  // A turn takes this much time's bytes in advance, and the others wait for it.
constexpr Duration kSavedUp = 20ms;
constexpr Duration kLongestWait = 100ms;
constexpr Duration kSoonestWake = 1ms;
// VMs' own turns add up to no more than one part in so many of the rate.
constexpr int kOwnShare = 2;

}  // namespace

void Pace::sweep_began() {
  began_ = disk_.now();
  has_held_ = false;
  std::erase_if(own_turns_, [this](const auto& turn) { return turn.second <= began_; });
}

void Pace::sweep_ended() { usual_ = std::max(disk_.now() - began_, usual_ - usual_ / kForgottenShare); }

Duration Pace::time_for_room(Time now) const {
  return kSweepsInRoom * std::max({usual_, now - began_, kShortestSweep});
}

uint64_t Pace::allows(VmId vm, uint64_t room) {
  const Time now = disk_.now();
  if (paid_until_ <= now) {
    const Duration earned = std::min(now - paid_until_, kSavedUp) + kTurn;
    const double share = to_ms(earned) / to_ms(time_for_room(now));
    return std::max(least_, static_cast<uint64_t>(static_cast<double>(room) * share));
  }
  const Time own = own_turns_.try_emplace(vm, now).first->second;
  if (own <= now) return least_;
  has_held_ = true;
  if (!std::exchange(waking_, true)) {
    disk_.after(std::clamp(std::min(paid_until_, own) - now, kSoonestWake, kTurn), [this] {
      waking_ = false;
      on_due_();
    });
  }
  return 0;
}

void Pace::charge(VmId vm, uint64_t bytes, uint64_t room, uint64_t replicas) {
  const Time now = disk_.now();
  const double share = static_cast<double>(bytes) / static_cast<double>(std::max(room, bytes));
  const auto cost = std::min(std::chrono::duration_cast<Duration>(time_for_room(now) * share), kLongestWait);
  paid_until_ = std::min(std::max(paid_until_, now - kSavedUp) + cost, now + kLongestWait);
  if (const auto own = own_turns_.find(vm); own != own_turns_.end())
    own->second =
        std::clamp(own->second, now - kSavedUp, now) + cost * kOwnShare * static_cast<int64_t>(replicas);
}

}  // namespace keel::storage::segments
