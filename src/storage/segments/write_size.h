// How much to write at once. A commit waits for the writes ahead of it, so on a disk that takes few bytes a
// second they must be small. But on a disk whose every sync is slow they must be large, or it would take
// nothing.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/time.h"

namespace keel::storage::segments {

// For any thread.
class WriteSize {
 public:
  explicit WriteSize(size_t most) : most_(most), size_(most) {}

  size_t get() const { return size_; }
  bool is_slow() const { return size_ < most_ / 2; }
  // Twice as many writes would still be done in time. Such a log is bound by its threads, and not by its
  // disk.
  bool is_quick() const { return size_ == most_ && quick_writes_ > kQuickWindow / 2; }

  // Learns from a durable write, which found `ahead` bytes of others under way.
  void took(Duration time, size_t bytes, size_t ahead);

 private:
  static constexpr int kQuickWindow = 32;

  const size_t most_;
  std::mutex mutex_;
  std::atomic<size_t> size_;
  std::atomic<int> quick_writes_ = 0;  // Each large write adds one, or takes one away.
  std::optional<Duration> sync_;       // What a small write usually takes when it is alone.
};

}  // namespace keel::storage::segments
