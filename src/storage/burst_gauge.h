#pragma once

#include <cmath>
#include <cstdint>

#include "base/time.h"

namespace keel::storage {

// Tells a burst of large checkpoints from a steady trickle of them, by the share of time that writing them
// takes. Unlike a rate in bytes, that means the same on every disk.
class BurstGauge {
 public:
  void began(uint64_t bytes, Time now) {
    if (in_burst(now)) {
      if (now - burst_at_ > kPause) before_run_ = burst_bytes_;
      burst_bytes_ += bytes;
      burst_at_ = now;
    }
    note(+1, now);
  }
  void ended(Time now) { note(-1, now); }

  int under_way() const { return under_way_; }
  bool in_burst(Time now) const { return busy(now) > kBusyInBurst; }
  uint64_t burst_bytes() const { return burst_bytes_; }  // Ever.
  uint64_t bytes_since_pause(Time now) const {
    return now - burst_at_ > kPause ? 0 : burst_bytes_ - before_run_;
  }

 private:
  static constexpr double kBusyInBurst = 0.25;
  static constexpr Duration kMemory = 40ms;
  static constexpr Duration kPause = 300ms;

  double busy(Time now) const {
    return std::lerp(under_way_ > 0 ? 1.0 : 0.0, busy_, std::exp(-to_ms(now - noted_at_) / to_ms(kMemory)));
  }

  void note(int change, Time now) {
    busy_ = busy(now);
    noted_at_ = now;
    under_way_ += change;
  }

  int under_way_ = 0;
  double busy_ = 0;
  Time noted_at_ = kLongAgo;
  Time burst_at_ = kLongAgo;
  uint64_t burst_bytes_ = 0;
  uint64_t before_run_ = 0;
};

}  // namespace keel::storage
