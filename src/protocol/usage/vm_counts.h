// What a host has counted of one VM while it was the primary, for its metrics.
#pragma once

#include <algorithm>
#include <array>

#include "base/changes.h"
#include "base/time.h"

namespace keel {

struct WaitHistogram {
  static constexpr std::array<Duration, 10> kBounds{1ms, 2ms, 5ms, 10ms, 25ms, 50ms, 100ms, 250ms, 1s, 3s};

  void add(Duration wait, uint32_t times = 1) {
    counts[std::ranges::lower_bound(kBounds, wait) - kBounds.begin()] += times;
    sum += wait * times;
  }

  std::array<uint64_t, kBounds.size() + 1> counts{};
  std::chrono::duration<double> sum{};
};

struct VmCounts {
  Duration cpu{};
  uint64_t restarts = 0;
  uint64_t service_errors = 0;
  // The rest count only what was committed.
  uint64_t checkpoints = 0;
  uint64_t checkpoint_bytes = 0;
  uint64_t disk_bytes = 0;
  uint64_t console_bytes = 0;
  uint64_t replies = 0;
  uint64_t swaps = 0;
  uint64_t calls = 0;
  WaitHistogram output_waits;   // From the cut of each one's checkpoint.
  WaitHistogram request_waits;  // From each one's arrival, until its reply.
};

struct VmMeasures {
  VmCounts counts;
  ImageSizes sizes;  // Those that its program has.
  std::optional<uint64_t> free_memory;
  bool has_root = false;
};

}  // namespace keel
