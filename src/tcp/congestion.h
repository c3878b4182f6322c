// How many bytes the path is trusted with (RFC 5681).
#pragma once

#include <algorithm>
#include <cstddef>

namespace keel::tcp {

class Congestion {
 public:
  size_t window() const { return window_; }

  // RFC 6928.
  static size_t first_window(size_t mss) { return std::min(10 * mss, std::max<size_t>(2 * mss, 14'600)); }

  void open(size_t mss, bool lost_a_syn) { window_ = lost_a_syn ? mss : first_window(mss); }
  void restart_after_idling(size_t mss) {
    threshold_ = std::max(threshold_, window_ / 4 * 3);
    window_ = std::min(window_, first_window(mss));
  }
  void rescale(size_t old_mss, size_t mss) { window_ = window_ / old_mss * mss; }
  void allow(size_t bytes) { window_ = std::max(window_, bytes); }

  // It counts bytes and not ACKs, since one ACK often covers all that a checkpoint took in. A window of which
  // less than half is `used` has not been tested, and does not grow.
  void grow(size_t acknowledged, size_t used, size_t mss) {
    if (2 * used <= window_) return;
    const size_t quickly = std::min(acknowledged, threshold_ - std::min(threshold_, window_));
    window_ += quickly;
    credit_ += acknowledged - quickly;
    if (credit_ >= window_) {
      credit_ = std::min(credit_ - window_, window_);
      window_ += mss;
    }
  }

  void halve(size_t outstanding, size_t mss) {
    window_before_ = window_;
    threshold_before_ = threshold_;
    window_ = threshold_ = std::max(std::min(outstanding, window_) / 2, 2 * mss);
    credit_ = 0;
  }
  void collapse(size_t mss) { window_ = mss; }
  // Nothing was lost after all (RFC 4015).
  void undo() {
    window_ = std::max(window_, window_before_);
    threshold_ = std::max(threshold_, threshold_before_);
  }

 private:
  size_t window_ = 0;
  size_t threshold_ = SIZE_MAX;
  size_t credit_ = 0;  // Towards the next step of congestion avoidance.
  size_t window_before_ = 0;
  size_t threshold_before_ = 0;
};

}  // namespace keel::tcp
