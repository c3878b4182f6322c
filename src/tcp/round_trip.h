// The estimate of a connection's round trip, and the timeout that follows from it (RFC 6298).
#pragma once

#include <algorithm>

#include "tcp/settings.h"

namespace keel::tcp {

class RoundTrip {
 public:
  static constexpr Duration kFirstTimeout = 1s;

  bool known() const { return smooth_ > 0ns; }
  Duration smooth() const { return smooth_; }
  Duration least() const { return least_; }

  // The least timeout is a margin beyond the round trip, as in Linux, since a peer may delay its ACK that
  // long.
  Duration timeout(const Settings& settings, int doublings = 0) const {
    const Duration plain = known() ? smooth_ + std::max(4 * spread_, settings.least_timeout) : kFirstTimeout;
    return std::min(plain * (1 << std::min(back_off_ + doublings, kMostDoublings)), settings.longest_timeout);
  }

  void measure(Duration sample, const Settings& settings) {
    // The timer would have run out first, unless this end stood still. That says nothing of the path.
    if (sample > timeout(settings)) return;
    sample = std::max(sample, Duration(1us));
    spread_ = known() ? spread_ + (std::chrono::abs(smooth_ - sample) - spread_) / 4 : sample / 2;
    least_ = known() ? std::min(least_, sample) : sample;
    smooth_ = known() ? smooth_ + (sample - smooth_) / 8 : sample;
    back_off_ = kept_ = 0;
  }
  void back_off() { back_off_ = std::min(back_off_ + 1, kMostDoublings); }
  void set_back_off(int doublings) { back_off_ = doublings; }
  // The peer has answered, but with no sample. Karn keeps the whole back-off until the next one, or a path
  // that has become slow would never give it. Here the cause is more often a pause, so each such answer keeps
  // one more doubling.
  void note_progress() { back_off_ = kept_ = std::min(back_off_, kept_ + 1); }

 private:
  static constexpr int kMostDoublings = 16;

  Duration smooth_{};
  Duration spread_{};
  Duration least_{};
  int back_off_ = 0;
  int kept_ = 0;
};

}  // namespace keel::tcp
