#include <gtest/gtest.h>

#include <deque>

#include "protocol/flow/copy_budget.h"
#include "protocol/flow/outputs_first.h"
#include "protocol/flow/path.h"
#include "protocol/flow/slack.h"

namespace keel::flow {
namespace {

// A link and then a disk, each of which carries so many bytes in a millisecond.
struct Way {
  uint64_t link = 1 * GiB;
  uint64_t disk = 1 * GiB;
  Duration round_trip = 100us;
  Duration sync = 300us;

  Window::Answer answer(uint64_t load, Duration more_on_wire = {}) const {
    const Duration stored = sync + Duration(1ms) * load / disk;
    return {load, round_trip + Duration(1ms) * load / link + more_on_wire + stored, stored};
  }
};

class WindowTest : public testing::Test {
 protected:
  // Keeps the window full, and gives its size at the end.
  uint64_t burst(const Way& way, Duration span = 1s) {
    window.observe(way.answer(1 * KiB), now);
    for (const Time end = now + span; now < end;) {
      const Window::Answer answer = way.answer(window.bytes(now));
      window.observe(answer, now += answer.took);
    }
    return window.bytes(now);
  }

  Window window;
  Time now{};
};

TEST_F(WindowTest, KeepsALinksQueueShortAndForgetsAFastOneBeforeTheNextBurst) {
  EXPECT_NEAR(burst({.link = 1000 * KiB}) / 1024.0, 1600, 150);
  EXPECT_GE(window.epoch_bytes(now), 512 * KiB);
  const Duration round_trip = Way{}.round_trip + 1us;  // Of the first message, of 1 KiB.
  EXPECT_EQ(window.bytes(now += 3s), kFirstWindow * (kWireQueue + 2 * round_trip) / kWireQueue);
  EXPECT_NEAR(burst({.link = 30 * KiB}) / 1024.0, 48, 5);
  EXPECT_EQ(window.epoch_bytes(now), kLeastBytes);
}

TEST_F(WindowTest, AllowsOnlyASlowDiskALongQueueAndNoLargerEpochs) {
  const Way fast{.disk = 1000 * KiB};
  for (int quiet = 0; quiet < 200; ++quiet) window.observe(fast.answer(1 * KiB), now += 1ms);
  EXPECT_NEAR(burst(fast) / 1024.0, 3000, 300);
  EXPECT_NEAR(burst({.disk = 60 * KiB}) / 1024.0, 180, 30);
  EXPECT_LT(window.epoch_bytes(now), 3 * 60 * KiB);
  EXPECT_NEAR(burst({.disk = 6 * KiB}) / 1024.0, 100, 10);
}

TEST_F(WindowTest, OpensAgainOnceSlowerSyncsHaveLasted) {
  for (int quiet = 0; quiet < 200; ++quiet) window.observe(Way{}.answer(1 * KiB), now += 1ms);
  EXPECT_GT(burst({.disk = 1000 * KiB, .sync = 6ms}), 1 * MiB);
}

TEST_F(WindowTest, PathsShareALinkByTheirNumbersOfVms) {
  const Way way{.link = 100 * KiB};
  Window other;
  for (Window* each : {&window, &other}) each->observe(way.answer(1 * KiB), now);
  for (const Time end = now + 5s; now < end; now += 1ms) {
    const Window::Answer both = way.answer(window.bytes(now) + other.bytes(now));
    window.observe({window.bytes(now), both.took, both.stored, 3}, now);
    other.observe({other.bytes(now), both.took, both.stored, 1}, now);
  }
  EXPECT_NEAR(static_cast<double>(window.bytes(now)) / static_cast<double>(other.bytes(now)), 3, 0.2);
}

TEST_F(WindowTest, TheQueueOfManyVmsIsNotTakenForThePathsOwnDelay) {
  const Way way{.link = 30 * KiB};
  window.observe(way.answer(1 * KiB), now);
  for (const Time end = now + 1min; now < end; now += 1ms) {
    Window::Answer answer = way.answer(window.bytes(now));
    answer.waiting = 100;
    window.observe(answer, now);
  }
  EXPECT_LT(way.answer(window.bytes(now)).took, 5ms);
}

TEST_F(WindowTest, SlowSyncsDoNotCloseIt) { EXPECT_GT(burst({.disk = 100 * KiB, .sync = 20ms}), 2 * MiB); }

TEST_F(WindowTest, AnswersThatABusyProcessorDelaysNowAndThenDoNotCloseIt) {
  const Way way{.link = 1000 * KiB};
  const uint64_t before = burst(way);
  for (int stall = 0; stall < 100; ++stall) {
    now += 10ms;
    for (int bunched = 0; bunched < 4; ++bunched)
      window.observe(way.answer(window.bytes(now), 10ms), now += 50us);
    for (int timely = 0; timely < 20; ++timely) window.observe(way.answer(window.bytes(now)), now += 1ms);
  }
  EXPECT_GT(window.bytes(now), before * 3 / 4);
}

TEST_F(WindowTest, OpensAgainOnceALongerRoundTripHasLasted) {
  burst({.link = 100 * KiB});
  for (const Duration round_trip : {3ms, 10ms, 35ms})
    EXPECT_GT(burst({.link = 100 * KiB, .round_trip = round_trip}, 3s), 100 * KiB * (round_trip / 1ms));
}

TEST_F(WindowTest, LearnsOfASlightlyLongerRoundTripWhileVmsWait) {
  burst({.link = 1000 * KiB});
  const Way way{.link = 1000 * KiB, .round_trip = 2500us};
  for (const Time end = now + 3s; now < end; now += 1ms) {
    Window::Answer answer = way.answer(window.bytes(now));
    answer.waiting = 1;
    window.observe(answer, now);
  }
  EXPECT_GT(window.bytes(now), 2500 * KiB);
}

// TCP takes a second round trip over a large load, so that looks like a queue.
TEST_F(WindowTest, LearnsOfEveryLongerRoundTrip) {
  for (Duration round_trip = 2ms; round_trip < 12ms; round_trip += 100us) {
    window = {};
    burst({.link = 1000 * KiB});
    const Way way{.link = 1000 * KiB, .round_trip = round_trip};
    for (const Time end = now + 2s; now < end; now += 1ms) {
      const uint64_t load = window.bytes(now);
      Window::Answer answer = way.answer(load, load > kCheapEpoch ? round_trip : Duration{});
      answer.waiting = 1;
      window.observe(answer, now);
    }
    EXPECT_GT(window.bytes(now), 512 * KiB) << to_ms(round_trip);
  }
}

TEST_F(WindowTest, AQueueThatStandsForMinutesIsNotTakenForThePathsOwnDelay) {
  EXPECT_LE(burst({.disk = 10 * KiB}, 10min), 1500 * KiB);
  EXPECT_LE(burst({.link = 100 * KiB}, 10min), 200 * KiB);
}

TEST(Slack, ALateFollowerGainsWhileTheGuestKeepsHalfItsSpeed) {
  Slack slack(16 * MiB);
  const Time now{};
  slack.taken(1 * MiB, 8 * MiB, 1s, now);
  EXPECT_EQ(slack.bytes(), 7 * MiB + 512 * KiB);
  for (int i = 0; i < 20; ++i) slack.taken(1 * MiB, slack.bytes(), 1s, now);
  EXPECT_EQ(slack.bytes(), Slack::kLeast);
  slack.taken(1 * MiB, 1 * MiB, 10ms, now + 1s);
  EXPECT_EQ(slack.bytes(), Slack::kLeast + 512 * KiB);
  slack.taken(1, 1, 10ms, now + 3s);
  EXPECT_EQ(slack.bytes(), 12 * MiB);  // The rest is for outputs.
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
      while ((has_outputs && sender.may_hurry(test.now)) || sender.may_send(size, test.now)) {
        sender.sent(++sent, size, test.now);
        test.busy_until = std::max(test.busy_until, test.now) + Duration(1ms) * size / (16 * KiB);
        test.queue.push_back({test.busy_until, this, sent});
      }
    }

    SharedPath& test;
    uint64_t size;
    Path::Sender sender;
    uint64_t sent = 0;
    bool has_outputs = false;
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
  EXPECT_LT(busy_until - now, kStoreQueue + 25ms);
}

TEST_F(SharedPath, AQuietSenderPassesAFullWindowAndANewcomerGoesWithinOneRound) {
  std::deque<Writer> writers;
  for (int i = 0; i < 20; ++i) writers.emplace_back(*this, 128 * KiB).pump();
  run_for(1s);
  Writer newcomer(*this, 128 * KiB);
  EXPECT_TRUE(newcomer.sender.may_send(4 * KiB, now));
  newcomer.pump();
  EXPECT_EQ(newcomer.sent, 0);
  run_for(170ms + kStoreQueue);
  EXPECT_GE(newcomer.sent, 1);
}

TEST_F(SharedPath, AnOutputPassesThoseThatWaitButGetsItsVmNoLargerShare) {
  std::deque<Writer> writers;
  for (int i = 0; i < 4; ++i) writers.emplace_back(*this, 128 * KiB).pump();
  run_for(1s);
  Writer hasty(*this, 128 * KiB);
  hasty.has_outputs = true;
  hasty.pump();
  EXPECT_GE(hasty.sent, 1);
  const uint64_t before = writers[1].sent;
  run_for(4s);
  EXPECT_NEAR(static_cast<double>(hasty.sent), 100, 6);
  EXPECT_NEAR(static_cast<double>(writers[1].sent - before), 100, 3);
}

TEST_F(SharedPath, AVmGetsASecondEpochOnlyWhileOthersLeaveRoom) {
  const Writer next(*this, 128 * KiB);
  EXPECT_GT(next.sender.share(now), path.window().epoch_bytes(now));
  Writer busy(*this, 128 * KiB);
  busy.pump();
  run_for(1s);
  EXPECT_EQ(busy.sender.share(now), 0);
  EXPECT_GT(next.sender.share(now), 0);
  EXPECT_LT(next.sender.share(now), path.window().epoch_bytes(now));
}

TEST_F(SharedPath, ASenderThatHurriesHasNoShareWhileAnAnswerIsOverdue) {
  Path::Sender payer(path, [] {});
  payer.sent(1, 2 * kLeastBytes, now);
  EXPECT_GT(payer.share(now + 1ms), 0);
  EXPECT_EQ(payer.share(now + 2 * kStoreQueue), 0);
  payer.confirmed(1, now += 2 * kStoreQueue);
  EXPECT_GT(payer.share(now), 0);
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
      const uint64_t load = path.window().bytes(now);
      sender.sent(number, load, now);
      sender.confirmed(number, now += round_trip + 20ms + Duration(1ms) * load / (100 * KiB));
    }
    EXPECT_GE(path.window().bytes(now), kFirstDistantWindow) << to_ms(round_trip);
  }
}

TEST(Path, AnOutputThatPassesTheQueueDoesNotMakeASlowDiskLookFast) {
  Path path;
  Path::Sender bulk(path, [] {});
  Path::Sender payer(path, [] {});
  Time now{};
  for (uint64_t number = 1; number < 50; ++number) {
    bulk.sent(number, 256 * KiB, now);
    payer.sent(number, 2 * KiB, now);
    payer.confirmed(number, now + 1ms, 900us);
    bulk.confirmed(number, now += 16ms, 15900us);
  }
  EXPECT_NEAR(path.window().bytes_in(1ms) / 1024.0, 16, 1);
}

// A guest that cuts an epoch every 2 ms.
class Payer : public testing::Test {
 protected:
  // Gives the share of the time in which bulk was held.
  double run(Duration commit, int outputs_in_four) {
    constexpr int kEpochs = 400;
    int held = 0;
    for (int epoch = 0; epoch < kEpochs; ++epoch) {
      now += 2ms;
      const bool has_output = epoch % 4 < outputs_in_four;
      outputs.cut(has_output, now);
      if (has_output) outputs.output_committed(now - commit, now);
      held += outputs.holds_bulk(now) ? 1 : 0;
    }
    return static_cast<double>(held) / kEpochs;
  }

  Time now{};
  OutputsFirst outputs{now};
};

TEST_F(Payer, LeavesGapsOnlyWhileItsOutputsAreLateAndNeverStarvesItsBulk) {
  EXPECT_EQ(run(1ms, 4), 0);
  EXPECT_EQ(outputs.cheap_epoch(now), kLeastBytes);
  EXPECT_NEAR(run(40ms, 4), 0.45, 0.06);
  run(1ms, 4);
  EXPECT_EQ(run(1ms, 4), 0);
}

TEST_F(Payer, TakesNoDistanceForAQueue) { EXPECT_EQ(run(80ms, 4), 0); }

TEST_F(Payer, KeepsLargeEpochsIfFewHaveOutputs) {
  run(1ms, 1);
  EXPECT_EQ(run(40ms, 1), 0);
  EXPECT_EQ(outputs.cheap_epoch(now), kCheapEpoch);
}

TEST_F(Payer, IsReadyForItsNextBurstThroughALullButNotForEver) {
  run(1ms, 4);
  run(1ms, 0);
  EXPECT_EQ(outputs.cheap_epoch(now + 3s), kLeastBytes);
  EXPECT_TRUE(outputs.pays(now + 20s));
  EXPECT_EQ(outputs.cheap_epoch(now + 1min), kCheapEpoch);
  EXPECT_FALSE(outputs.pays(now + 1min));
}

TEST(CopyBudget, KeepsToItsRateAndSavesLittleUp) {
  CopyBudget budget(400 * MiB);
  uint64_t sent = 0;
  for (Time now = Time{} + 1h; now < Time{} + 1h + 2s; now += timing::kTick) {
    for (; budget.has_room(now); sent += 256 * KiB) budget.spend(256 * KiB, now);
  }
  EXPECT_NEAR(static_cast<double>(sent) / MiB, 800, 5);
}

TEST(CopyBudget, ReservationsWaitForThoseBeforeThem) {
  CopyBudget budget(10 * MiB);
  const Time now = Time{} + 1h;
  EXPECT_EQ(budget.reserve(1 * MiB, now), 0ms);
  EXPECT_EQ(budget.reserve(1 * MiB, now), 100ms - kSavedUp);
  EXPECT_EQ(budget.reserve(1 * MiB, now + 50ms), 150ms - kSavedUp);
  EXPECT_EQ(budget.reserve(1 * MiB, now + 1s), 0ms);
}

TEST(CopyBudget, AllowsAFewCopiesAtOnce) {
  CopyBudget budget(1 * MiB);
  std::vector<CopyBudget::Slot> slots;
  while (auto slot = budget.take_slot({"a"})) slots.push_back(std::move(slot));
  EXPECT_EQ(std::ssize(slots), kCopiesAtOnce);
  slots.pop_back();
  EXPECT_TRUE(budget.take_slot({"a"}));
}

TEST(CopyBudget, NoKindOfCopyWaitsForAnother) {
  using enum CopyBudget::Kind;
  CopyBudget budget(1 * MiB);
  std::vector<CopyBudget::Slot> slots;
  for (const auto& [kind, most] : {std::pair(background, kCopiesAtOnce),
                                   {long_urgent, kLongUrgentCopies},
                                   {short_urgent, kShortUrgentCopies}}) {
    const long before = std::ssize(slots);
    while (auto slot = budget.take_slot({"a"}, kind)) slots.push_back(std::move(slot));
    EXPECT_EQ(std::ssize(slots) - before, most);
  }
}

TEST(CopyBudget, AllowsOneMoreToEachHostThatHasNone) {
  CopyBudget budget(1 * MiB);
  std::vector<CopyBudget::Slot> slots;
  while (auto slot = budget.take_slot({"slow"})) slots.push_back(std::move(slot));
  const CopyBudget::Slot first = budget.take_slot({"a"});
  EXPECT_TRUE(first);
  EXPECT_FALSE(budget.take_slot({"a"}));
  EXPECT_TRUE(budget.take_slot({"b"}));
  slots.pop_back();
  EXPECT_FALSE(budget.take_slot({"slow"})) << "the extra one counts among the few";
}

}  // namespace
}  // namespace keel::flow
