#pragma once

#include <algorithm>

#include "protocol/flow/constants.h"

namespace keel::flow {

// How many bytes may be under way: as many as were last seen to arrive within the delay that it aims at.
// Whatever is sent next waits behind them, so that delay is what a full window costs others.
class Window {
 public:
  // For a sender that is likely to fill it at once, with an output somewhere behind.
  void start_small(Time now) {
    bytes_ = kLeastBytes;
    sized_at_ = now;
  }

  // Something was confirmed `took` after it was sent. With all that was ahead of it, it was `load` bytes.
  // `distance` is the part of that time which even an empty message takes.
  void observe(uint64_t load, Duration took, Time now, Duration distance = {}) {
    took = std::max<Duration>(took - distance, 1us);
    const double faded = std::min(to_ms(now - observed_at_) / to_ms(kQuickestFades), 1.0);
    quickest_ = std::min(took, std::chrono::ceil<Duration>(quickest_ * (1 + faded)));
    observed_at_ = now;
    if (load < kQuietBytes) return;  // Its time says nothing about how many bytes fit.
    const auto within = [&](Duration delay) {
      return static_cast<uint64_t>(static_cast<double>(load) * to_ms(distance + delay) /
                                   to_ms(distance + took));
    };
    const uint64_t fits = std::max(within(aim()), std::min(within(kBearable), kModestWindow));
    const uint64_t before = bytes(now);
    bytes_ = std::clamp(
        took > patience(load) ? std::min(fits, before) : std::max(before, std::min(fits, 2 * load)),
        kLeastBytes, kMostWindow);
    sized_at_ = now;
  }

  // What the path could take in the last burst says nothing about the next.
  uint64_t bytes(Time now) const { return now - sized_at_ > kRemembered ? kFirstWindow : bytes_; }
  // How long this many bytes may take before they count as too many.
  Duration patience(uint64_t load) const { return load < kModestWindow ? std::max(aim(), kBearable) : aim(); }

 private:
  Duration aim() const { return std::min(kSyncsInWrite * quickest_ + kQueueing, kMostDelay); }

  uint64_t bytes_ = kFirstWindow;
  Time sized_at_ = kLongAgo;
  Duration quickest_ = kMostDelay;
  Time observed_at_ = kLongAgo;
};

}  // namespace keel::flow
