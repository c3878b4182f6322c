#include "protocol/flow/link.h"

namespace keel {
namespace {

constexpr Duration kSoundEvery = 500ms;
constexpr Duration kSoundAgain = 2 * timing::kHeartbeat;  // After one that may have been lost.
constexpr Duration kPrompt = 50ms;
constexpr Duration kInterruption = 3 * timing::kHeartbeat;
constexpr int kSamplesInMean = 5;
constexpr size_t kRoundTrips = 5;
constexpr size_t kMostUnanswered = 32;

void expect(std::vector<Time>& unanswered, Time now) {
  if (unanswered.size() == kMostUnanswered) unanswered.pop_back();
  unanswered.push_back(now);
}

// An answer also settles the questions before its own. False if it is not awaited.
bool settle(std::vector<Time>& unanswered, Time sent_at) {
  return std::erase_if(unanswered, [&](Time each) { return each <= sent_at; }) > 0;
}

}  // namespace

void Link::sample(Time now) {
  usual_ += (std::min(delay(now), timing::kLongestLease) - usual_) / kSamplesInMean;
}

void Link::heartbeat_sent(Time now) { expect(heartbeats_, now); }

bool Link::sounds(Time now, bool eagerly) {
  const bool due = soundings_.empty() ? eagerly || latest_echo_ > kPrompt || now - sounded_at_ >= kSoundEvery
                                      : now - sounded_at_ >= kSoundAgain - timing::kTick;
  if (due) expect(soundings_, sounded_at_ = now);
  return due;
}

void Link::heartbeat_answered(Time sent_at, Time now) {
  if (!settle(heartbeats_, sent_at)) return;
  if (round_trips_.size() == kRoundTrips) round_trips_.erase(round_trips_.begin());
  round_trips_.push_back(now - sent_at);
  // If that was an outage which has ended, the soundings that it caught say nothing of the present.
  if (now - sent_at - round_trip() < kInterruption) return;
  soundings_.clear();
  latest_echo_ = {};
  sounded_at_ = kLongAgo;
}

void Link::echoed(Time sent_at, Time now) {
  if (!settle(soundings_, sent_at)) return;
  latest_echo_ = now - sent_at;
  echoed_at_ = now;
}

void Link::excuse() {
  heartbeats_.clear();
  soundings_.clear();
}

Duration Link::delay(Time now) const {
  const auto waited = [&](const std::vector<Time>& unanswered) {
    return unanswered.empty() ? Duration{} : now - unanswered.front();
  };
  return std::max({waited(heartbeats_), waited(soundings_), latest_echo_});
}

bool Link::overdue(Time now) const {
  return !heartbeats_.empty() && now - heartbeats_.front() > timing::kSilence + round_trip();
}

Duration Link::round_trip() const {
  return round_trips_.empty() ? Duration{} : std::ranges::min(round_trips_);
}

}  // namespace keel
