#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/time.h"

namespace keel {

// How many bytes a VM may have uncommitted. A new output waits behind all of them, so the window is the
// least that keeps the link and the disks busy: it grows only while a full window adds little delay.
class CommitWindow {
 public:
  // A checkpoint was committed, with `behind` more bytes still in flight. `small_write` is what this host has
  // lately taken to log a small one: delay from a busy disk or processor, which no smaller window would cure.
  void committed(uint64_t size, uint64_t behind, Duration took, Duration small_write, Time now) {
    // The creep lets the floor follow a path that has become slower for good.
    fastest_ = std::min(fastest_ + fastest_ / (bytes_ == kLeast ? 32 : 1024), took);
    if (2 * (size + behind) < bytes_) return;
    tried_at_ = now;
    const uint64_t step = std::min(size, bytes_) / 4;
    // A burst that saturates the disk slows small writes itself, so they excuse only so much of a large
    // window.
    const Duration excuse = kWritesInCommit * small_write;
    const bool quick =
        took < fastest_ + (bytes_ < kModest ? excuse : std::min(excuse, kMostExcused)) + kAddedDelay;
    bytes_ = std::clamp(quick ? bytes_ + step : bytes_ - step, kLeast, kMost);
  }

  // What the path could take in the last burst says nothing about the next.
  void tick(Time now) {
    if (now - tried_at_ > kRemembered) bytes_ = std::min(bytes_, kFirst);
  }

  uint64_t bytes() const { return bytes_; }
  // Several epochs fill the window, so that copying, sending and syncing overlap.
  uint64_t epoch_bytes() const { return bytes_ / 4; }

 private:
  static constexpr uint64_t kLeast = 512 * KiB;
  static constexpr uint64_t kModest = 1 * MiB;
  static constexpr uint64_t kFirst = 2 * MiB;
  static constexpr uint64_t kMost = 12 * MiB;
  static constexpr Duration kAddedDelay = 3ms;
  static constexpr int kWritesInCommit = 3;  // A large body, its record, and the hand-offs between threads.
  static constexpr Duration kMostExcused = 5ms;
  static constexpr Duration kRemembered = 1s;

  uint64_t bytes_ = kFirst;
  Duration fastest_ = 1s;
  Time tried_at_ = kLongAgo;
};

}  // namespace keel
