#include "protocol/usage/activity.h"

#include <gtest/gtest.h>

#include "protocol/program/http_guest.h"

namespace keel {
namespace {

class Activities : public testing::Test {
 protected:
  void take(uint64_t number) {
    activity.admit(number, "east", number, "", now);
    activity.took(GuestRequest{.ticket = number});
  }
  Sighting seen(uint64_t number) const { return activity.find("east", number, "").at(0); }

  const Time now = Time{} + 1s;
  Activity activity;
};

TEST_F(Activities, ASwapFollowsTheInputBeforeItAndATimersFollowsNone) {
  activity.open_epoch(1, now);
  take(1);
  activity.issued(1, "default", "first", 1);
  take(2);
  activity.issued(2, "default", "other", 2);
  activity.open_epoch(2, now);
  activity.took(Outcome{1});
  activity.issued(3, "default", "chained", 2);
  activity.replied({1});
  activity.open_epoch(3, now);
  activity.issued(4, "default", "timer", 1);

  ASSERT_EQ(seen(1).swaps.size(), 2);
  EXPECT_TRUE(seen(1).swaps[0].alone);
  EXPECT_EQ(seen(1).swaps[1].key, "chained");
  ASSERT_EQ(seen(2).swaps.size(), 1);
  EXPECT_FALSE(seen(2).swaps[0].alone);
}

TEST_F(Activities, AnAbandonedRequestGetsNoOthersSwapAndAServicesTieIsNeverCertain) {
  activity.open_epoch(1, now);
  take(1);
  take(2);
  activity.abandoned({2});
  activity.issued(1, "default", "of the first", 1);
  EXPECT_TRUE(seen(2).swaps.empty());
  take(3);
  activity.issued(2, "default", "of any", 1, false);
  EXPECT_FALSE(seen(3).swaps.at(0).alone);
}

TEST_F(Activities, SwapsThatTheTimelineOnlyCountsAreStillTied) {
  activity.open_epoch(1, now);
  take(1);
  for (uint64_t swap = 1; swap <= 20; ++swap) activity.issued(swap, "default", "key", 1);
  EXPECT_EQ(seen(1).more_swaps, 4);
  EXPECT_EQ(activity.take_ties().size(), 20);
}

TEST_F(Activities, WhatADeposedPrimaryHadNotCommittedNeverIs) {
  activity.open_epoch(5, now);
  take(1);
  activity.replied({1});
  activity.begin({2});
  activity.committed(5, 0, now);
  EXPECT_FALSE(seen(1).taken->committed);
  EXPECT_FALSE(seen(1).replied->committed);
}

TEST_F(Activities, ASlowInstructionIsForgottenAndNotMistakenForTheOneInItsPlace) {
  activity.open_epoch(1, now);
  take(1);
  activity.issued(1, "default", "slow", 1);
  for (uint64_t number = 2; number <= Activity::kSightings + 1; ++number) take(number);
  activity.answered({1, true}, now);
  activity.replied({1});
  EXPECT_TRUE(activity.find("east", 1, "").empty());
  EXPECT_TRUE(seen(Activity::kSightings + 1).swaps.empty());
  EXPECT_FALSE(seen(Activity::kSightings + 1).replied);
}

TEST_F(Activities, UsageIsOfTheLastWholeWindow) {
  activity.tick(now, [] { return 7s; });
  activity.open_epoch(1, now);
  for (const uint64_t number : {1, 2}) take(number);
  activity.replied({1});
  activity.committed(1, 1000, now + 10ms);
  activity.open_epoch(2, now);
  activity.replied({2});
  activity.committed(2, 3000, now + 30ms);
  activity.tick(now + 2s, [] { return 8s; });
  const auto [rate, mean, longest, cpu, bytes, errors, latest] = activity.usage();
  EXPECT_EQ(std::tuple(rate, mean, longest, cpu, bytes), std::tuple(1, 20, 30, 0.5, 2000));
}

TEST_F(Activities, AServicesLatestErrorsAreCountedWithoutItsHealthChecks) {
  const auto latest = [&] {
    const auto [count, errors, by_keel, since_error] = activity.usage().latest;
    return std::array{count, errors, by_keel, since_error};
  };
  DeviceState state;
  state.program = Program{.environment = {"KEEL_HTTP_PORT=80", "KEEL_HEALTH_PATH=/ok"}};
  activity.open_epoch(1, now, state);
  activity.took(GuestRequest{.ticket = 1, .body = http_guest::health_check("/ok")});
  activity.replied({1, "HTTP/1.1 503 Not Yet\r\n\r\n"});
  activity.replied({2, "HTTP/1.1 502 Bad Gateway\r\nKeel-Error: no-response\r\n\r\n"});
  activity.replied({3, "HTTP/1.1 500 Oops\r\n\r\n\r\nKeel-Error: only the body"});
  activity.replied({4, "HTTP/1.1 404 Not Found\r\n\r\n"});
  EXPECT_EQ(latest(), (std::array{3U, 2U, 1U, 1U}));
  for (size_t i = 2; i < ReplyTally::kLatest; ++i) activity.replied({5, "HTTP/1.1 200 OK\r\n\r\n"});
  EXPECT_EQ(latest(), (std::array{1000U, 1U, 0U, 999U}));

  activity.program_changed();
  activity.open_epoch(2, now);
  activity.replied({6, "HTTP/1.1 500 is only text to a guest with no port"});
  EXPECT_EQ(latest(), (std::array{0U, 0U, 0U, 0U}));
}

}  // namespace
}  // namespace keel
