#include "protocol/holder/commit_window.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

// Keeps the window full for a second, on a path that takes 1 ms and carries this many bytes in each.
void burst(CommitWindow& window, Time& now, uint64_t bytes_per_ms, Duration small_write = {}) {
  for (const Time end = now + 1s; now < end;) {
    const uint64_t size = window.epoch_bytes();
    const Duration took = 1ms + 2 * small_write + Duration(1ms) * window.bytes() / bytes_per_ms;
    now += took * size / window.bytes();
    window.committed(size, window.bytes() - size, took, small_write, now);
    window.tick(now);
  }
}

TEST(CommitWindow, FollowsThePathAndForgetsAFastOneBeforeTheNextBurst) {
  CommitWindow window;
  Time now{};
  window.committed(1 * KiB, 0, 1ms, {}, now);
  burst(window, now, 2 * MiB);
  EXPECT_GE(window.bytes(), 5 * MiB);
  window.tick(now += 2s);
  EXPECT_LE(window.bytes(), 2 * MiB);
  burst(window, now, 60 * KiB);
  EXPECT_LE(window.bytes(), 1 * MiB);
}

TEST(CommitWindow, ASlowDiskNeitherClosesItNorLetsItGrowLarge) {
  CommitWindow window;
  Time now{};
  window.committed(1 * KiB, 0, 1ms, {}, now);
  burst(window, now, 2 * MiB, 20ms);
  EXPECT_GT(window.bytes(), 900 * KiB);
  EXPECT_LT(window.bytes(), 1200 * KiB);
}

}  // namespace
}  // namespace keel
