#include "protocol/flow/window.h"

#include <algorithm>
#include <utility>

namespace keel::flow {
namespace {

constexpr double kKeptOfSpeed = 0.9;  // At each answer.

}  // namespace

void Window::set_distance(Duration distance) {
  // It has taken the distance for a queue.
  if (distance - distance_ > kNear) *this = {};
  distance_ = distance;
}

void Window::observe(const Answer& answer, Time now) {
  const Duration took = std::max<Duration>(answer.took, 1us);
  const Duration stored = std::clamp(answer.stored.value_or(took - distance_), Duration{}, took);
  const Duration wire = took - stored;
  if (answer.stored) note_wire(wire, now);
  note_store(stored, now);
  if (answer.load < kLeastBytes) return;  // Its time says nothing about how many bytes fit.

  const uint64_t before = bytes(now);
  const double kept = now - std::exchange(sized_at_, now) > kRemembered ? 0 : kKeptOfSpeed;
  loads_ = kept * loads_ + static_cast<double>(answer.load);
  took_ms_ = kept * took_ms_ + to_ms(took);

  const auto scaled = [&](Duration to, Duration from) {
    return static_cast<uint64_t>(static_cast<double>(answer.load) * to_ms(to) / to_ms(from + 1ns));
  };
  const bool queue_stands = queue_ && now - queue_->since > wire_aim() + kStandingQueue;
  if (queue_stands || stored > store_aim()) {
    bytes_ = std::min(before, scaled(std::min(wire, wire_aim()) + std::min(stored, store_aim()), took));
  } else {
    bytes_ =
        std::max(before, std::min({scaled(wire_aim(), wire), scaled(store_aim(), stored), 2 * answer.load}));
  }
  bytes_ = std::clamp(bytes_, distance_ > Duration{} ? kCheapEpoch : kLeastBytes, kMostWindow);
}

void Window::note_wire(Duration wire, Time now) {
  round_trip_ = std::min({wire, round_trip_.value_or(wire), kNear});
  if (wire <= wire_aim()) return queue_.reset();
  if (!queue_) queue_ = {now, wire};
  queue_->least = std::min(queue_->least, wire);
  if (now - queue_->since < kLongestQueue) return;
  // The window has been as small as it can be, so the delay is not of its making.
  round_trip_ = std::min(queue_->least, kNear);
  queue_.reset();
}

void Window::note_store(Duration stored, Time now) {
  const double faded = std::min(to_ms(now - std::exchange(synced_at_, now)) / to_ms(kQuickestFades), 1.0);
  quickest_sync_ =
      std::clamp<Duration>(std::chrono::ceil<Duration>(quickest_sync_ * (1 + faded)), 1us, stored + 1us);
}

Duration Window::wire_aim() const {
  // TCP spreads a message over a round trip or so.
  const Duration round_trip = std::max(round_trip_.value_or(Duration{}), distance_);
  return round_trip + std::min(round_trip, kNear) + kWireQueue;
}

Duration Window::store_aim() const {
  return std::min<Duration>(kSyncsInWrite * quickest_sync_ + kStoreQueue, kMostDelay);
}

// What the path could take in the last burst says nothing about the next.
uint64_t Window::bytes(Time now) const {
  if (now - sized_at_ <= kRemembered) return bytes_;
  return std::min<uint64_t>(kFirstWindow * wire_aim() / kWireQueue, kFirstDistantWindow);
}

uint64_t Window::epoch_bytes(Time now) const {
  const Duration quickest = std::max(round_trip_.value_or(Duration{}), distance_) + quickest_sync_;
  const uint64_t by_speed = bytes_in(kEpochTime + 2 * quickest / kEpochsInFlight);
  return std::max(std::min<uint64_t>(std::max<uint64_t>(by_speed, kCheapEpoch), bytes(now) / 2), kLeastBytes);
}

uint64_t Window::bytes_in(Duration span) const {
  return took_ms_ > 0 ? static_cast<uint64_t>(loads_ / took_ms_ * to_ms(span)) : 0;
}

}  // namespace keel::flow
