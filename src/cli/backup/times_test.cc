#include "cli/backup/times.h"

#include <gtest/gtest.h>

namespace keel::cli {
namespace {

constexpr int64_t kNow = 1'799'141'400'000;  // 2027-01-05T09:30:00Z

TEST(Times, AreDatesWithAZoneOrAges) {
  EXPECT_EQ(parse_time("2027-01-05T09:30:00Z", 0).value(), kNow);
  EXPECT_EQ(parse_time("2027-01-05T10:30:00.25+01:00", 0).value(), kNow + 250);
  EXPECT_EQ(parse_time("2027-01-05T04:00:00.123987-0530", 0).value(), kNow + 123);
  EXPECT_EQ(parse_time("0s", kNow).value(), kNow);
  EXPECT_EQ(parse_time("15m", kNow).value(), kNow - 900'000);
  EXPECT_EQ(parse_time("30d", kNow).value(), kNow - 2'592'000'000);
}

TEST(Times, ThatCouldBeMisreadAreRefused) {
  for (const char* text : {"", "30", "-5m", "5w", "1.5h", "99999d", "2027-01-05", "2027-01-05T09:30:00",
                           "2027-02-30T00:00:00Z", "2027-01-05T09:30:00Z!", "9999-01-05T09:30:00Z"})
    EXPECT_FALSE(parse_time(text, kNow)) << text;
}

}  // namespace
}  // namespace keel::cli
