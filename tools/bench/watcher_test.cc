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

}  // namespace
}  // namespace keel::bench
