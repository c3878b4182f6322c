#include "protocol/lease/length.h"

#include <cmath>
#include <utility>

namespace keel {
namespace {

// An answer is usually two beats old when the next replaces it. The hosts' ticks slipping past each other, or
// a lost datagram, adds a beat.
constexpr Duration kUsualAge = 4 * timing::kBeat + 5ms;
constexpr Duration kUsualPulseTick = timing::kBeat + 10ms;
constexpr Duration kUsualNodeTick = timing::kTick + 40ms;

// Stalls have a long tail, so the lease allows for several times the worst that was seen. A late Node only
// pauses guests, which learn of renewals through it, and so counts for less.
constexpr int kForGaps = 6;
constexpr int kForLatePulse = 12;
constexpr int kForLateNode = 2;

constexpr LeasePolicy kPresent{.proving = 1s, .half_life = 400ms};
constexpr Duration kDistanceSpell = 500ms;

static_assert(kUsualAge + timing::kTick < timing::held(timing::kShortestLease));

}  // namespace

void Worst::note(const LeasePolicy& policy, Duration value, Time now) {
  if (value <= Duration{} || value <= at(policy, now)) return;
  value_ = std::min(value, timing::kLongestLease);
  noted_at_ = now;
}

Duration Worst::at(const LeasePolicy& policy, Time now) const {
  const double halvings = std::chrono::duration<double>(now - noted_at_) / policy.half_life;
  return std::chrono::duration_cast<Duration>(value_ * std::exp2(-halvings));
}

void Distance::note(Duration round_trip, Time now) {
  const Duration distance = std::max(round_trip - 2 * timing::kBeat, Duration{});
  least_ = std::min(least_, distance);
  if (now - since_ < kDistanceSpell) return;
  least_before_ = std::exchange(least_, distance);
  since_ = now;
}

// The age of the answer that this one replaces is how long a lease was needed. Delay, loss and stalls at
// either end all show in it. A gap that no lease could have bridged says nothing about the next.
void PathRecord::answered(const LeasePolicy& policy, Time asked_at, Time now) {
  if (asked_at <= asked_at_) return;
  const Duration age = now - std::exchange(asked_at_, asked_at);
  // Until beats flow, only heartbeats are answered, and those are further apart.
  const Duration usual = beating(now) && beat_at_ > beats_since_ ? kUsualAge : kUsualAge + timing::kHeartbeat;
  distance_.note(now - asked_at, now);
  if (age >= timing::kLongestLease) return;
  extra_.note(policy, kForGaps * (age - usual), now);
  present_extra_.note(kPresent, kForGaps * (age - usual - distance(now)), now);
}

void PathRecord::beat(Time now) {
  if (!beating(now)) beats_since_ = now;
  beat_at_ = now;
}

bool PathRecord::lacks_only_beats() const { return asked_at_ > beat_at_ + kUsualAge; }

bool PathRecord::proven(const LeasePolicy& policy, Time now) const {
  return now - beat_at_ < kUsualAge && now - beats_since_ >= policy.proving;
}

Duration PathRecord::length(const LeasePolicy& policy, Duration extra, Time now) const {
  // A host that cannot receive must show that to its backups before it asks them for more.
  const bool is_proven = proven(policy, std::max(now - kUsualAge, beat_at_));
  const Duration least = is_proven ? Duration{} : beating(now) ? timing::kHung : timing::kLease;
  return std::max(timing::kShortestLease + extra, least);
}

Duration PathRecord::length(const LeasePolicy& policy, Time now) const {
  return length(policy, extra_.at(policy, now), now);
}

Duration PathRecord::present_need(Time now) const {
  return length(kPresent, timing::on_slowest_clock(distance(now)) + present_extra_.at(kPresent, now), now);
}

void Strain::note_pulse(const LeasePolicy& policy, Duration since, Time now) {
  extra_.note(policy, kForLatePulse * (since - kUsualPulseTick), now);
}

void Strain::note_node(const LeasePolicy& policy, Duration since, Time now) {
  extra_.note(policy, kForLateNode * (since - kUsualNodeTick), now);
}

Duration Strain::length(const LeasePolicy& policy, Time now) const {
  return timing::kShortestLease + extra_.at(policy, now);
}

}  // namespace keel
