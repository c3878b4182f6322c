#include <gtest/gtest.h>

#include <deque>

#include "protocol/flow/copy_budget.h"
#include "protocol/flow/path.h"
#include "protocol/flow/slack.h"

namespace keel::flow {
namespace {

// Keeps the window full for a second, on a path that takes `base` and carries this many bytes in each ms.
void burst(Window& window, Time& now, uint64_t bytes_per_ms, Duration base = 1ms) {
  window.observe(1 * KiB, base, now);
  for (const Time end = now + 1s; now < end;) {
    const uint64_t load = window.bytes(now);
    const Duration took = base + Duration(1ms) * load / bytes_per_ms;
    now += took;
    window.observe(load, took, now);
  }
}

TEST(Window, FollowsThePathAndForgetsAFastOneBeforeTheNextBurst) {
  Window window;
  Time now{};
  burst(window, now, 700 * KiB);
  EXPECT_GE(window.bytes(now), 5 * MiB);
  EXPECT_LE(window.bytes(now), 8 * MiB);
  EXPECT_EQ(window.bytes(now += 3s), kFirstWindow);
  burst(window, now, 60 * KiB);
  EXPECT_EQ(window.bytes(now), kModestWindow);
  burst(window, now, 6 * KiB);
  EXPECT_LE(window.bytes(now), 240 * KiB);
  EXPECT_GE(window.bytes(now), 200 * KiB);
}

TEST(Window, SlowSyncsDoNotCloseIt) {
  Window window;
  Time now{};
  burst(window, now, 100 * KiB, 20ms);
  EXPECT_GT(window.bytes(now), 2 * MiB);
}

TEST(Window, AQueueThatStandsForMinutesIsNotTakenForThePathsOwnDelay) {
  Window window;
  Time now{};
  for (const Time end = now + 10min; now < end;) {
    const Duration took = Duration(1ms) * window.bytes(now) / (10 * KiB);
    window.observe(window.bytes(now), took, now + took);
    now += took;
  }
  EXPECT_LE(window.bytes(now), 1500 * KiB);
}

TEST(Slack, ALateFollowerGainsWhileTheGuestKeepsHalfItsSpeed) {
  Slack slack(16 * MiB);
  const Time now{};
  slack.taken(1 * MiB, 8 * MiB, 1s, now);
  EXPECT_EQ(slack.bytes(), 7 * MiB + 512 * KiB);
  for (int i = 0; i < 20; ++i) slack.taken(1 * MiB, slack.bytes(), 1s, now);
  EXPECT_EQ(slack.bytes(), kLeastBytes);
  slack.taken(1 * MiB, 1 * MiB, 10ms, now + 1s);
  EXPECT_EQ(slack.bytes(), kLeastBytes + 512 * KiB);
  slack.taken(1, 1, 10ms, now + 3s);
  EXPECT_EQ(slack.bytes(), 16 * MiB);
}

TEST(Slack, WhatBuiltUpDuringAStallIsPaidBackGradually) {
  Slack slack(16 * MiB);
  slack.forgive(40 * MiB);
  EXPECT_GT(slack.bytes(), 40 * MiB);
  slack.taken(2 * MiB, 40 * MiB, 10ms, {});
  EXPECT_EQ(slack.bytes(), 40 * MiB - 256 * KiB);
}

// A disk that takes 16 KiB a millisecond, in order.
class SharedPath : public testing::Test {
 protected:
  struct Writer {
    Writer(SharedPath& test, uint64_t size) : test(test), size(size), sender(test.path, [this] { pump(); }) {}

    void pump() {
      while (sender.may_send(size, test.now)) {
        sender.sent(++sent, size, test.now);
        test.busy_until = std::max(test.busy_until, test.now) + Duration(1ms) * size / (16 * KiB);
        test.queue.push_back({test.busy_until, this, sent});
      }
    }

    SharedPath& test;
    uint64_t size;
    Path::Sender sender;
    uint64_t sent = 0;
  };
  struct Write {
    Time done_at;
    Writer* writer;
    uint64_t number;
  };

  SharedPath() {
    Path::Sender small(path, [] {});
    small.sent(1, 1 * KiB, now);
    small.confirmed(1, now += 1ms);
  }

  void run_for(Duration span) {
    for (const Time end = now + span; now < end; queue.pop_front()) {
      const Write write = queue.front();
      write.writer->sender.confirmed(write.number, now = write.done_at);
    }
  }

  Path path;
  Time now{};
  Time busy_until{};
  std::deque<Write> queue;
};

TEST_F(SharedPath, WritersGetEqualBytesAndKeepTheQueueShort) {
  Writer large(*this, 256 * KiB);
  large.pump();
  run_for(1s);
  const uint64_t before = large.sent;
  Writer small(*this, 64 * KiB);
  small.pump();
  run_for(2s);
  EXPECT_NEAR(static_cast<double>(large.sent - before), 62, 3);
  EXPECT_NEAR(static_cast<double>(small.sent), 250, 12);
  EXPECT_LT(busy_until - now, kBearable + 20ms);
}

TEST_F(SharedPath, AQuietSenderPassesAFullWindowAndANewcomerGoesWithinOneRound) {
  std::deque<Writer> writers;
  for (int i = 0; i < 20; ++i) writers.emplace_back(*this, 128 * KiB).pump();
  run_for(1s);
  Writer newcomer(*this, 128 * KiB);
  EXPECT_TRUE(newcomer.sender.may_send(4 * KiB, now));
  newcomer.pump();
  EXPECT_EQ(newcomer.sent, 0);
  run_for(170ms + kBearable);
  EXPECT_GE(newcomer.sent, 1);
}

TEST_F(SharedPath, AnswersThatNeverComeKeepNobodyOutForLong) {
  Writer lost(*this, 1 * MiB);
  Writer other(*this, 1 * MiB);
  lost.pump();
  other.pump();
  path.tick(now += kStalled);
  EXPECT_EQ(other.sent, 0);
  path.tick(now += timing::kTick);
  EXPECT_EQ(other.sent, 1);
  EXPECT_GT(path.delay(now), kStalled);
  EXPECT_TRUE(path.stalled(now));
  lost.sender.confirmed(1, now);
  EXPECT_FALSE(path.stalled(now));
}

TEST(Path, NoDistanceShrinksTheWindowOfAFastLink) {
  for (Duration round_trip = 10ms; round_trip < 700ms; round_trip += 10ms) {
    Path path;
    Path::Sender sender(path, [] {});
    Time now{};
    path.note_round_trip(round_trip);
    for (uint64_t number = 1; number < 50; ++number) {
      const uint64_t load = path.window(now);
      sender.sent(number, load, now);
      sender.confirmed(number, now += round_trip + 20ms + Duration(1ms) * load / (100 * KiB));
    }
    EXPECT_GE(path.window(now), kFirstWindow) << to_ms(round_trip);
  }
}

TEST(CopyBudget, KeepsToItsRateAndSavesLittleUp) {
  CopyBudget budget(400 * MiB);
  uint64_t sent = 0;
  for (Time now = Time{} + 1h; now < Time{} + 1h + 2s; now += timing::kTick) {
    for (; budget.has_room(now); sent += 256 * KiB) budget.spend(256 * KiB, now);
  }
  EXPECT_NEAR(static_cast<double>(sent) / MiB, 800, 5);
}

TEST(CopyBudget, AllowsAFewCopiesAtOnce) {
  const CopyBudget budget(1 * MiB);
  std::vector<CopyBudget::Slot> slots;
  while (auto slot = budget.take_slot()) slots.push_back(std::move(slot));
  EXPECT_EQ(std::ssize(slots), kCopiesAtOnce);
  slots.pop_back();
  EXPECT_TRUE(budget.take_slot());
}

}  // namespace
}  // namespace keel::flow
