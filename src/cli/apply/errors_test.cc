#include "cli/apply/errors.h"

#include <gtest/gtest.h>

#include <random>

namespace keel::cli {
namespace {

TEST(Errors, ARiseIsJudgedAgainstTheOldProgram) {
  EXPECT_TRUE(errors_have_risen({1000, 0}, {1000, 1, 1}, 1));
  EXPECT_FALSE(errors_have_risen({1000, 1, 1}, {1000, 2, 2}, 1));
  EXPECT_FALSE(errors_have_risen({1000, 0}, {1000, 1}, 1));
  EXPECT_TRUE(errors_have_risen({1000, 0}, {1000, 10}, 1));
  EXPECT_TRUE(errors_have_risen({}, {2, 2}, 1));
  EXPECT_FALSE(errors_have_risen({}, {}, 1));
  EXPECT_FALSE(errors_have_risen({1000, 200}, {100, 25}, 1));
  EXPECT_TRUE(errors_have_risen({1000, 200}, {100, 40}, 1));
  EXPECT_FALSE(errors_have_risen({1000, 1000}, {10, 10}, 1));
  EXPECT_TRUE(mostly_fails({1000, 1000}, {10, 10}));
  EXPECT_TRUE(mostly_fails({}, {1, 1}));
  EXPECT_FALSE(mostly_fails({1000, 50}, {1, 1}));
}

// Each of 20 VMs is looked at 20 times, and the service fails one request in 20 before and after.
TEST(Errors, AServiceThatIsNoWorseIsSeldomSentBack) {
  constexpr size_t kVms = 20;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same run each time.
  const auto errors_in = [&](uint32_t count) {
    return std::binomial_distribution<uint32_t>(count, 0.05)(random);
  };
  int alarms = 0;
  for (size_t vm = 0; vm < 200 * kVms; ++vm) {
    const LatestReplies before{1000, errors_in(1000)};
    bool risen = false;
    for (LatestReplies now; now.count < 400 && !risen; risen = errors_have_risen(before, now, kVms))
      now = {now.count + 20, now.errors + errors_in(20)};
    alarms += risen ? 1 : 0;
  }
  EXPECT_LE(alarms, 4) << "of 200 rollouts";
}

}  // namespace
}  // namespace keel::cli
