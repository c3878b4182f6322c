#include "protocol/lease/chart.h"

#include <utility>

namespace keel {
namespace {

// The hosts' ticks add up to two beats to an answer's age, and slipping past each other a third.
constexpr Duration kLate = 3 * timing::kBeat + 5ms;
// A delay that lasts, or grows slowly, comes to be taken for distance.
constexpr Duration kUsualAgeRises = timing::kBeat / 8;
constexpr Duration kWellAfter = 500ms;

// A good beat takes one from the blame, so it grows only while over one beat in six is bad.
constexpr int kBadBeat = 5;
constexpr int kAiling = 2 * kBadBeat;
constexpr int kSick = 3 * kBadBeat;
constexpr int kMostBlame = 6 * kBadBeat;
constexpr int kMostInAGap = 3;
constexpr Duration kBorne = 300ms;
// If its VMs have not left by then they cannot, and it needs whatever leases it asks for.
constexpr Duration kOnTrial = kBorne + 500ms;

constexpr uint64_t kLeastLoad = 768 * KiB;  // A second, in both directions together.
// One large message on a narrow link is no load, and a load that has ended must soon stop being an excuse.
constexpr Duration kLoadTakes = 100ms;
constexpr Duration kLoadLasts = 100ms;

}  // namespace

void Chart::heard(const Beat& beat, Time now) {
  Signs& signs = signs_ ? *signs_ : signs_.emplace(Signs{});
  const Duration gap = beat.sent_at - std::exchange(sent_at_, beat.sent_at);
  // The first beat after an absence is neither missed nor late. Such are those of the spares that are asked
  // just as another host falls sick, and they must not make the trouble look like everyone's.
  if (!in_touch(now)) {
    usual_age_.reset();
  } else if (gap > kMissedBeat) {
    signs.missed += 1 + (gap - kMissedBeat) / timing::kBeat;
  }
  signs.excused = signs.excused || !beat.has_no_excuse || !in_touch(now);
  signs.loaded = beat.loaded;
  heard_at_ = now;
}

bool Chart::answers_late(Time answered, Time now) {
  if (answered == kLongAgo) return false;
  const Duration age = now - answered;
  usual_age_ = std::min(age, usual_age_.value_or(age) + kUsualAgeRises);
  return age > *usual_age_ + kLate;
}

void Chart::examine(Time answered, Time now) {
  const bool late = answers_late(answered, now);
  if (!signs_) return;
  signs_->late = late;
  // A narrow link lets beats through in clumps, so a very late one counts for several.
  if (late) signs_->missed = std::max(signs_->missed, (now - answered - *usual_age_) / timing::kHeartbeat);
  if (late || signs_->missed > 0) irregular_at_ = now;
}

void Chart::judge(bool others_are_well, Time now) {
  const std::optional<Signs> signs = std::exchange(signs_, std::nullopt);
  if (!others_are_well || !in_touch(now)) return void(blame_ = 0);
  if (!signs) return;
  // Load can lose beats as well as delay them, and a host that moves much data is serving its VMs.
  if (signs->excused || signs->loaded) {
    blame_ -= kBadBeat;
  } else if (!signs->late && signs->missed == 0) {
    --blame_;
  } else {
    // One stall, however long, is the lease's business.
    if (blame_ == 0) blamed_since_ = now;
    blame_ += kBadBeat * (blame_ == 0 ? 1 : std::clamp<int64_t>(signs->missed, 1, kMostInAGap));
    blamed_at_ = now;
  }
  blame_ = std::clamp<int64_t>(blame_, 0, kMostBlame);
}

Condition Chart::condition(Time now) const {
  if (blame_ >= kSick && blamed_at_ - blamed_since_ >= kBorne) return Condition::sick;
  if (blame_ >= kAiling) return Condition::ailing;
  return now - heard_at_ < kLate && now - irregular_at_ > kWellAfter ? Condition::well : Condition::unknown;
}

Duration Chart::longest_lease(Time now) const {
  if (blame_ > kBadBeat / 2 && now - blamed_since_ < kOnTrial)
    return timing::kShortestLease + std::max(blamed_since_ + kBorne - now, Duration{});
  // A heartbeat can overtake the beat that is to show the gap.
  const bool in_a_gap = now - heard_at_ > kMissedBeat && now - heard_at_ < kBorne;
  return in_a_gap ? timing::kShortestLease + kBorne : timing::kLongestLease;
}

void LinkLoad::carried(uint64_t bytes, Time now) {
  const Duration worth = Duration(1s) * static_cast<int64_t>(bytes) / static_cast<int64_t>(kLeastLoad);
  heavy_until_ = std::min(std::max(heavy_until_, now - kLoadTakes) + std::min(worth, kLoadTakes - 10ms),
                          now + kLoadLasts);
}

}  // namespace keel
