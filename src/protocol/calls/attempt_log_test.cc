#include "protocol/calls/attempt_log.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

Call call_with(uint64_t number, std::string key) {
  return {.id = {Generation{1}, number}, .outlet = "bank", .key = std::move(key)};
}

TEST(AttemptLog, AnOpenCallKeepsItsLatestAttemptsWhileOthersPass) {
  AttemptLog log;
  const Call stuck = call_with(1, "stuck");
  for (uint32_t status = 500; status < 520; ++status) log.add(stuck, {Delivery::answered, "", status}, {});
  log.add(stuck, {Delivery::unsent}, {});
  for (uint64_t number = 2; number < 3 * AttemptLog::kMostClosedCalls; ++number) {
    const Call other = call_with(number, std::to_string(number));
    log.add(other, {Delivery::answered, "", 201}, {});
    log.close(other.id);
  }

  const TracedCall traced = log.with_key("stuck").at(stuck.id);
  EXPECT_EQ(traced.earlier_attempts, 4U);
  ASSERT_EQ(traced.attempts.size(), AttemptLog::kMostOfACall);
  EXPECT_EQ(traced.attempts.back().status, 519U);
  EXPECT_TRUE(log.with_key("2").empty());
  EXPECT_EQ(log.with_key(std::to_string(2 * AttemptLog::kMostClosedCalls)).size(), 1U);
}

}  // namespace
}  // namespace keel
