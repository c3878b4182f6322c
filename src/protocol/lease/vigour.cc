#include "protocol/lease/vigour.h"

namespace keel {
namespace {

// One stall, however long, moves a mean by less than it takes to be starved.
constexpr Duration kLongestWait = 20ms;
constexpr int kTicksInMean = 32;
// An instruction needs its primary's processors about ten times.
constexpr Duration kStarvedWait = 2ms;
constexpr Duration kFreshWait = kStarvedWait / 3;
constexpr Duration kBusyNodeWait = 3ms;
// A VM that starves whichever host runs it moves no more often than this.
constexpr Duration kRecovery = 30s;
constexpr Duration kRest = 2s;
// With more time between two stalls, the backups have forgiven the first.
constexpr Duration kBetweenStalls = 5 * timing::kBeat;
constexpr Duration kChokedFor = 500ms;
constexpr Duration kFreshWord = 5 * timing::kHeartbeat;

static_assert(kLongestWait / kTicksInMean < kFreshWait);

void add_to_mean(Duration& mean, Duration wait) {
  mean += (std::clamp(wait, Duration{}, kLongestWait) - mean) / kTicksInMean;
}

}  // namespace

void VigourGauge::note_pulse(Duration since, Time now) {
  pulse_at_ = now;
  add_to_mean(pulse_wait_, since - timing::kBeat);
  if (since >= kPulseStall) {
    const bool again = now - since - stalls_.ended <= kBetweenStalls;
    // It may have run for one more beat, and no longer.
    stalls_ = {again ? stalls_.began : now - since + 2 * timing::kBeat, now};
    if (again) choked_until_ = now + kChokedFor;
  }
  if (pulse_wait_ >= kStarvedWait || now < choked_until_) tired_until_ = now + kRecovery;
  if (pulse_wait_ >= kFreshWait) tired_until_ = std::max(tired_until_, now + kRest);
}

void VigourGauge::note_node(Duration since, Time now) {
  add_to_mean(node_wait_, since - timing::kTick);
  if (node_wait_ >= kBusyNodeWait) tired_until_ = std::max(tired_until_, now + kRest);
}

Vigour VigourGauge::read(Time now) const {
  // The Node may be the first to wake from a stall.
  if (pulse_at_ <= now - kPulseStall) {
    VigourGauge woken = *this;
    woken.note_pulse(now - pulse_at_, now);
    return woken.read(now);
  }
  using enum Vigour::Level;
  const Time since = std::max(stalls_.began, now - kFreshWord);
  if (now < choked_until_) return {choked, since};
  if (pulse_wait_ >= kStarvedWait) return {starved, since};
  if (now - stalls_.ended < kRest) return {stalled, since};
  return {now < tired_until_ ? tired : fresh, since};
}

}  // namespace keel
