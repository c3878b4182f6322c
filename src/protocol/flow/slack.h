#pragma once

#include <algorithm>

#include "protocol/flow/constants.h"

namespace keel::flow {

// How many bytes a guest may be ahead of one follower. Each byte that the follower takes late lowers that by
// half a byte, and each that it takes in time raises it by as much. So a late follower gains on its guest,
// while the guest's output still flows.
class Slack {
 public:
  static constexpr uint64_t kLeast = kCheapEpoch - kCheapEpoch / kOutputShare;

  // `most` includes the outputs' share.
  explicit Slack(uint64_t most) : most_(std::max(most - most / kOutputShare, 2 * kLeast)), bytes_(most_) {}

  // It has taken this much of `backlog`, which it needs `lag` to get through.
  void taken(uint64_t bytes, uint64_t backlog, Duration lag, Time now) {
    if (lag > kLateForBulk || bytes_ > most_) {
      // What was only forgiven is paid back more gently.
      const uint64_t lost = bytes / (lag > kLateForBulk ? 2 : 8);
      bytes_ = std::max(std::min(bytes_, backlog), kLeast + lost) - lost;
      late_at_ = now;
    } else {
      bytes_ = now - late_at_ > kRemembered ? most_ : std::min(bytes_ + bytes / 2, most_);
    }
  }

  // The guest has not been waiting for it. To pay that back at once would stop the guest's output.
  void forgive(uint64_t backlog) { bytes_ = std::max(bytes_, backlog + kLeast); }

  uint64_t bytes() const { return bytes_; }  // For epochs with no output.
  uint64_t most() const { return most_; }
  bool lately_late(Time now) const { return now - late_at_ < kStalled; }

 private:
  uint64_t most_;
  uint64_t bytes_;
  Time late_at_ = kLongAgo;
};

}  // namespace keel::flow
