#include "storage/burst_gauge.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace keel::storage {
namespace {

class BurstGaugeTest : public testing::Test {
 protected:
  void write(int mebibytes, Duration each_takes, Duration rest) {
    for (int count = 0; count < mebibytes; ++count) {
      gauge.began(MiB, now);
      gauge.ended(now += each_takes);
      now += rest;
    }
  }

  BurstGauge gauge;
  Time now{};
};

TEST_F(BurstGaugeTest, ATrickleIsNoBurstHoweverLongItLasts) {
  write(4000, 1500us, 18ms);
  EXPECT_FALSE(gauge.in_burst(now));
  EXPECT_EQ(gauge.burst_bytes(), 0);
  EXPECT_EQ(gauge.bytes_since_pause(now), 0);
}

TEST_F(BurstGaugeTest, TheSameRateIsABurstForASlowDisk) {
  write(100, 15ms, 4500us);
  EXPECT_TRUE(gauge.in_burst(now));
}

TEST_F(BurstGaugeTest, ABurstIsSeenSoonAfterItBeginsAndEnds) {
  write(600, 1500us, 1ms);
  EXPECT_TRUE(gauge.in_burst(now));
  EXPECT_GT(gauge.bytes_since_pause(now), 580 * MiB);
  EXPECT_FALSE(gauge.in_burst(now + 50ms));
}

TEST_F(BurstGaugeTest, BurstsWithAPauseBetweenThemAreNoStream) {
  write(600, 1500us, 1ms);
  now += 1s;
  write(100, 1500us, 1ms);
  EXPECT_LE(gauge.bytes_since_pause(now), 100 * MiB);
  EXPECT_GT(gauge.burst_bytes(), 660 * MiB);
}

}  // namespace
}  // namespace keel::storage
