#include "protocol/flow/window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace keel::flow {
namespace {

constexpr double kKeptOfSpeed = 0.9;  // At each answer.
// A window that followed single answers would swing between a long queue and an idle link. Each moves it
// this share of the way, or more where answers are so slow that it would not settle in kSettling.
constexpr double kLeastStep = 0.05;
constexpr Duration kSettling = 30ms;
// A delay is believed to be the path's own only if it outlasts an attempt to drain it.
constexpr Duration kDrainAfter = kLongestQueue * 3 / 4;
constexpr int kSettledShare = 64;
constexpr double kMostGrowth = 4;
constexpr int kSamplesInMean = 16;
constexpr Duration kLatestWakeUp = 5ms;  // A later one is a stall, and says little about the next.
// Larger windows and epochs make a host's own loops later still, so a window gains at most this much,
// and an epoch half of it.
constexpr uint64_t kMostForWakeUps = 512 * KiB;

}  // namespace

void Window::set_distance(Duration distance) {
  // It has taken the distance for a queue.
  if (distance - distance_ > kNear) *this = {};
  distance_ = distance;
}

void Window::note_round_trip(Duration took) {
  if (sized_at_ == kLongAgo && took > Duration{})
    round_trip_ = std::min({took, round_trip_.value_or(took), kNear});
}

void Window::note_wake_up(Duration late) {
  wake_up_ += (std::clamp(late, Duration{}, kLatestWakeUp) - wake_up_) / kSamplesInMean;
}

void Window::observe(const Answer& answer, Time now) {
  const Duration took = std::max<Duration>(answer.took, 1us);
  const Duration stored = std::clamp(answer.stored.value_or(took - distance_), Duration{}, took);
  const Duration wire = took - stored;
  if (answer.stored) note_wire(wire, stored, now);
  note_store(stored, answer.load, now);
  if (answer.load < kLeastBytes) return;  // Its time says nothing about how many bytes fit.

  const uint64_t before = bytes(now);
  const double kept = now - std::exchange(sized_at_, now) > kRemembered ? 0 : kKeptOfSpeed;
  loads_ = kept * loads_ + static_cast<double>(answer.load);
  took_ms_ = kept * took_ms_ + to_ms(took);

  // A slow disk would spend too much of its time on the overhead of smaller writes.
  const Duration store_queue =
      answer.load < kCheapEpoch
          ? kStoreQueue
          : std::min(kWireQueue + round_trip() + kSyncsInWrite * usual_sync_, kStoreQueue);
  Duration aim = std::min(wire, wire_aim()) + store_aim(store_queue);
  if (answer.stored) aim = std::min(aim, wire_aim_beside(stored) + stored);
  const double in_time = static_cast<double>(answer.load) * std::min(to_ms(aim) / to_ms(took), kMostGrowth);
  // However many they are, the queue stays under twice the aim.
  double fits = in_time + std::min(static_cast<double>(answer.waiting * kQueueOfVm), in_time * 3 / 4);
  const Duration quickest = round_trip() + quickest_sync_.get();
  double step = std::clamp(to_ms(quickest) / to_ms(kSettling), kLeastStep, 1.0);
  const Duration late_for = queue_ && answer.stored ? now - queue_->since : Duration{};
  const bool jammed = late_for > wire_aim() + kSettling && queue_->least > 2 * wire_aim();
  if (late_for > kDrainAfter) {
    // All paths that share a queue have seen it begin together, so they now drain it together.
    fits = in_time / 2;
    step = 1;
  } else if (took > aim && (stored > store_aim(kStoreQueue) || jammed)) {
    step = 1;
  } else if (fits < static_cast<double>(before) && 2 * (answer.load + kLeastBytes) < before) {
    step = 0;  // It was far from full, and so is not to blame.
  }
  bytes_ = static_cast<uint64_t>(std::lerp(static_cast<double>(before), fits, step));
  bytes_ = std::clamp(bytes_, distance_ > Duration{} ? kCheapEpoch : kLeastBytes, kMostWindow);
}

void Window::note_wire(Duration wire, Duration stored, Time now) {
  round_trip_ = std::min({wire, round_trip_.value_or(wire), kNear});
  // A window that is settling on its aim can be a little late for long.
  if (wire - wire / kSettledShare <= wire_aim_beside(stored)) return queue_.reset();
  if (!queue_) queue_ = {now, wire};
  queue_->least = std::min(queue_->least, wire);
  if (now - queue_->since < kLongestQueue) return;
  // A smaller window has not helped, so the delay is not of its making.
  round_trip_ = std::min(queue_->least, kNear);
  queue_.reset();
}

void Window::note_store(Duration stored, uint64_t load, Time now) {
  // A store that stays slow however little it is given thus gets a longer queue, and not an ever smaller one.
  if (stored < usual_sync_) {
    usual_sync_ -= (usual_sync_ - stored) / kSamplesInMean;
  } else if (load < kCheapEpoch) {
    usual_sync_ = std::min(stored, kStoreQueue);
  }
  quickest_sync_.note(stored, now);
}

Duration Window::wire_aim() const {
  Duration wake_ups = kWakeUps * wake_up_;
  if (const uint64_t bytes = bytes_in(wake_ups); bytes > kMostForWakeUps)
    wake_ups = wake_ups * kMostForWakeUps / bytes;
  // TCP spreads a message over a round trip or so.
  return round_trip() + std::min(round_trip(), kNear) + std::max(kWireQueue, wake_ups);
}

// Beside a slow store, a little more queue on the wire hardly shows.
Duration Window::wire_aim_beside(Duration stored) const {
  const Duration aim = wire_aim();
  return aim + std::min(stored, 3 * aim) / 4;
}

Duration Window::store_aim(Duration queue) const {
  return std::min<Duration>(kSyncsInWrite * quickest_sync_.get() + queue, kMostDelay);
}

// What the path could take in the last burst says nothing about the next.
uint64_t Window::bytes(Time now) const {
  if (now - sized_at_ <= kRemembered) return bytes_;
  return std::min<uint64_t>(kFirstWindow * wire_aim() / kWireQueue, kFirstDistantWindow);
}

uint64_t Window::epoch_bytes(Time now, uint64_t cheap) const {
  const Duration quickest = round_trip() + quickest_sync_.get();
  const uint64_t by_speed =
      bytes_in(kEpochTime + quickest) + std::min(bytes_in(kWakeUps * wake_up_), kMostForWakeUps / 2);
  // A narrow link keeps the smallest epochs until several of them fit.
  const uint64_t by_size = std::max(bytes(now) / 2, 2 * kLeastBytes) - kLeastBytes;
  return std::min(std::max(by_speed, cheap), by_size);
}

uint64_t Window::bytes_in(Duration span) const {
  return took_ms_ > 0 ? static_cast<uint64_t>(loads_ / took_ms_ * to_ms(span)) : 0;
}

}  // namespace keel::flow
