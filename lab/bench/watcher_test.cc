#include "bench/watcher.h"

#include <gtest/gtest.h>

namespace keel::bench {
namespace {

TEST(SeenEvents, ALogServedAgainAfterAPowerCutGivesOnlyItsNewLines) {
  SeenEvents seen;
  const auto is_new = [&](const char* boot, int number) {
    return seen.is_new({{"boot", boot}, {"seq", number}});
  };
  EXPECT_TRUE(is_new("first", 1));
  EXPECT_TRUE(is_new("first", 2));
  EXPECT_FALSE(is_new("first", 1));
  EXPECT_FALSE(is_new("first", 2));
  EXPECT_TRUE(is_new("first", 3));
  EXPECT_TRUE(is_new("second", 1));
}

TEST(ForeignClock, ABetterSampleDoesNotPutALogOutOfOrder) {
  constexpr int64_t kMs = 1'000'000;
  const Time zero{};
  ForeignClock clock;
  clock.sample(zero, 1 * kMs, zero + 41ms);  // Its answer was held up, so this errs by 20 ms.
  const Time claimed = clock.convert_next(100 * kMs);
  clock.sample(zero + 101ms, 102 * kMs, zero + 103ms);
  EXPECT_GE(clock.convert_next(105 * kMs), claimed);
  EXPECT_EQ(clock.convert_next(200 * kMs), zero + 200ms);
}

}  // namespace
}  // namespace keel::bench
