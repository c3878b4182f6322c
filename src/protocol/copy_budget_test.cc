#include "protocol/copy_budget.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "protocol/timing.h"

namespace keel {
namespace {

class Copying : public testing::Test {
 protected:
  static constexpr double kFull = 400;

  Copying() { send_for(1s, 1ms); }

  // Sends all that the budget allows while commits take this long. Gives the rate in MiB/s.
  double send_for(Duration span, std::optional<Duration> commit, bool yields = true) {
    size_t sent = 0;
    for (const Time end = now + span; now < end; now += timing::kTick) {
      if (commit) budget.observe(*commit);
      budget.tick(now);
      for (; budget.has_room(now); sent += 256 * KiB) budget.spend(256 * KiB, now, yields);
    }
    return static_cast<double>(sent) / MiB * 1000 / to_ms(span);
  }

  CopyBudget budget{400 * MiB};
  Time now;
};

TEST_F(Copying, KeepsItsFullRateWhileCommitsAreAsUsualOrAbsent) {
  EXPECT_NEAR(send_for(2s, 2ms), kFull, 5);
  EXPECT_NEAR(send_for(2s, std::nullopt), kFull, 5);
}

TEST_F(Copying, IgnoresALoneSlowCommitOnAQuietHost) {
  budget.observe(20ms);
  EXPECT_NEAR(send_for(1s, std::nullopt), kFull, 5);
}

TEST_F(Copying, FallsToItsFloorWhileCommitsAreSlowAndThenRecovers) {
  send_for(500ms, 20ms);
  EXPECT_TRUE(budget.strained());
  EXPECT_NEAR(send_for(20s, 20ms), kFull / 8, 1);
  send_for(3s, 1ms);
  EXPECT_FALSE(budget.strained());
  EXPECT_NEAR(send_for(2s, 1ms), kFull, 5);
}

TEST_F(Copying, DoesNotSlowATrickle) {
  budget = CopyBudget(1 * MiB);
  send_for(1s, 1ms);
  EXPECT_NEAR(send_for(10s, 20ms), 1, 0.1);
}

TEST_F(Copying, GetsUsedToAHostThatIsSlowerForGood) {
  send_for(60s, 20ms);
  EXPECT_NEAR(send_for(2s, 20ms), kFull, 5);
}

TEST_F(Copying, DoesNotSlowACopyThatWouldThenNeverEnd) {
  send_for(500ms, 20ms);
  EXPECT_NEAR(send_for(2s, 20ms, false), kFull, 5);
}

}  // namespace
}  // namespace keel
