#include "protocol/flow/path.h"

#include <utility>

namespace keel::flow {

bool Path::Sender::may_send(uint64_t ready, Time now) {
  if (path_.turn_ == this) {
    path_.turn_ = nullptr;
    return true;
  }
  if (waiting()) return false;
  if (bytes_ + ready < kLeastBytes || (path_.line_.empty() && path_.has_room(now))) return true;
  place_ = path_.line_.emplace(std::max(served_, path_.level_), this);
  return false;
}

bool Path::Sender::may_hurry(Time now) const {
  return served_ <= path_.level_ + kEpochsInFlight * path_.window_.epoch_bytes(now);
}

uint64_t Path::Sender::share(Time now, uint64_t cheap) const {
  // One with many outputs seldom waits, since each takes along what was cut before it.
  if (waiting() || path_.overdue(now)) return 0;
  const uint64_t window = path_.window_.bytes(now);
  const uint64_t epoch = path_.window_.epoch_bytes(now, cheap);
  return std::clamp(window - std::min(path_.bytes_ - bytes_, window), epoch / 2, 2 * epoch + cheap / 2);
}

void Path::Sender::sent(uint64_t number, uint64_t bytes, Time now, uint64_t weight) {
  leave_line();  // It may have gone out of turn.
  bytes_ += bytes;
  served_ = std::max(served_, path_.level_) + bytes / weight;
  // What it sends while nobody waits is not held against it later.
  if (path_.line_.empty()) path_.level_ = served_ - bytes / weight;
  path_.bytes_ += bytes;
  if (!path_.owed_since_) path_.owed_since_ = now;
  path_.flights_.push_back({this, number, bytes, path_.bytes_, now});
}

void Path::Sender::confirmed(uint64_t number, Time now, std::optional<Duration> stored) {
  std::optional<Flight> last;
  // What an output has passed at the store is not through yet, and must not count towards the speed.
  uint64_t passed = 0;
  for (auto flight = path_.flights_.begin(); bytes_ > 0 && flight != path_.flights_.end();) {
    if (flight->sender != this) {
      passed += flight->bytes;
      ++flight;
      continue;
    }
    if (flight->number > number) break;
    last = *flight;
    last->load -= passed;
    path_.confirmed_bytes_ += last->bytes;
    flight = path_.erase(flight);
  }
  if (last) path_.observe(*last, now, stored);
  if (number > confirmed_) {
    confirmed_ = number;
    path_.owed_since_ = path_.flights_.empty() ? std::nullopt : std::optional(now);
  }
  path_.give_turns(now);
}

void Path::Sender::forget() {
  for (auto flight = path_.flights_.begin(); flight != path_.flights_.end();)
    flight = flight->sender == this ? path_.erase(flight) : std::next(flight);
  leave_line();
}

void Path::Sender::leave_line() {
  if (place_) path_.line_.erase(*place_);
  place_.reset();
}

void Path::tick(Time now) {
  if (const auto before = std::exchange(ticked_at_, now)) window_.note_wake_up(now - *before - timing::kTick);
  // An answer that never comes must not keep the window from the others.
  while (!flights_.empty() && now - flights_.front().sent_at > kStalled) {
    observe(flights_.front(), now);
    erase(flights_.begin());
  }
  give_turns(now);
}

void Path::note_round_trip(Duration least) {
  window_.note_round_trip(least);
  // A host that wakes answers a run of old heartbeats, which look like distance until it answers a new one.
  const Duration before = std::exchange(last_round_trip_, least);
  least = std::min(least, before);
  if (least > distance() && bytes_ > kBytesBesideDistance) return;
  window_.set_distance(least > kNear ? std::min(least, timing::kSilence) : Duration{});
}

Duration Path::delay(Time now) const {
  return flights_.empty() ? latest_ : std::max(latest_, now - flights_.front().sent_at);
}

// An overdue answer shows that the window is too large, long before it comes and says by how much.
bool Path::overdue(Time now) const {
  return bytes_ >= kLeastBytes && now - flights_.front().sent_at > window_.patience();
}

bool Path::has_room(Time now) const {
  return bytes_ < kLeastBytes || (bytes_ + kLeastBytes < window_.bytes(now) && !overdue(now));
}

void Path::observe(const Flight& flight, Time now, std::optional<Duration> stored) {
  latest_ = now - flight.sent_at;
  if (flight.load >= kLeastBytes)
    each_byte_ = std::chrono::duration<double>(std::max(latest_ - distance(), Duration{})) / flight.load;
  window_.observe({flight.load, latest_, stored, line_.size()}, now);
}

Path::Flights::iterator Path::erase(Flights::iterator flight) {
  flight->sender->bytes_ -= flight->bytes;
  bytes_ -= flight->bytes;
  return flights_.erase(flight);
}

void Path::give_turns(Time now) {
  while (!line_.empty() && has_room(now)) {
    const auto [served, sender] = *line_.begin();
    level_ = served;
    sender->leave_line();
    turn_ = sender;
    sender->on_turn_();
    turn_ = nullptr;
  }
}

}  // namespace keel::flow
