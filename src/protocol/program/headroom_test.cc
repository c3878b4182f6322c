#include "protocol/program/headroom.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

class HeadroomTest : public testing::Test {
 protected:
  uint64_t open() const { return journal_.state().open.size(); }
  void observe(uint64_t replies = 0) { headroom_->observe({free_mib_ * MiB, 0, replies, dormant_}, now_); }
  // Offers requests until this many are open. Gives how many are.
  uint64_t offer(uint64_t count = 1000) {
    observe();
    while (open() < count && headroom_->admits({.requests = open() + 1,
                                                .alone = open() == 0,
                                                .before_swap = at_swaps_ ? open() + 1 - *at_swaps_ : 0,
                                                .waited = waited_},
                                               memory_mib_ * MiB, now_))
      journal_.record(device::Taken{.ticket = ++taken_});
    observe();
    return open();
  }
  void reply_to_all() {
    const uint64_t count = open();
    while (open() > 0) journal_.record(device::Replied{++replied_});
    observe(count);
  }
  // Clients that all wait for a bank of 50 ms together, and send again soon after. Gives the last round's.
  uint64_t rounds(int count, uint64_t clients) {
    uint64_t served = 0;
    while (count-- > 0) {
      served = offer(clients);
      now_ += 50ms;
      reply_to_all();
      now_ += 5ms;
    }
    return served;
  }
  // A request that came out of turn, and is answered at once.
  void answer_a_health_check() {
    journal_.record(device::Taken{.ticket = --last_check_});
    observe();
    journal_.record(device::Replied{last_check_});
    observe(1);
  }
  // Clients whose requests stay open for 10 s in a default VM, and make no swap. Gives how many got in.
  uint64_t long_polls(uint64_t clients, uint64_t free_mib_at_end = 48) {
    memory_mib_ = 64;
    free_mib_ = 48;
    at_swaps_ = 0;
    for (int second = 0; second < 10; ++second, now_ += 1s) {
      offer(clients);
      answer_a_health_check();
    }
    const uint64_t served = open();
    free_mib_ = free_mib_at_end;
    reply_to_all();
    now_ += 20ms;
    return served;
  }
  void open_a_swap() { journal_.record(device::Issued{}); }

  Journal journal_;
  std::optional<Headroom> headroom_{journal_};
  uint64_t memory_mib_ = 2048;
  uint64_t free_mib_ = 100;
  bool dormant_ = false;
  std::optional<uint64_t> at_swaps_;  // Without it, each request reaches its swap at once.
  Duration waited_{};
  uint64_t taken_ = 0;
  uint64_t replied_ = 0;
  uint64_t last_check_ = UINT64_MAX;
  Time now_ = Time(1h);
};

TEST_F(HeadroomTest, TheWindowDoublesInEachRoundTripAndStaysUp) {
  for (const uint64_t served : {8, 16, 32, 64, 128, 256, 300, 300, 300}) EXPECT_EQ(rounds(1, 300), served);
}

TEST_F(HeadroomTest, AWindowThatIsNotFullDoesNotGrow) {
  EXPECT_EQ(rounds(50, 20), 20);
  EXPECT_EQ(offer(), 32);
}

TEST_F(HeadroomTest, HandlersThatSitIdleBeforeTheyTakeMemoryDoNotLookCheap) {
  ASSERT_EQ(rounds(10, 100), 100);
  now_ += 20ms;
  EXPECT_EQ(offer(), 8) << "the cheap crowd has gone";
  now_ += 900ms;
  EXPECT_EQ(offer(), 8);
  free_mib_ = 76;
  reply_to_all();
  EXPECT_EQ(offer(), 12) << "13 need twice 39 MiB";
}

TEST_F(HeadroomTest, MemoryThatGoesBeforeTheRequestsAreKnownToBeTakenIsCharged) {
  observe();
  free_mib_ = 76;
  headroom_->observe({.free_bytes = free_mib_ * MiB, .untaken = 8}, now_);
  rounds(1, 1000);
  EXPECT_EQ(offer(), 12);
}

TEST_F(HeadroomTest, RequestsThatHoldTheirMemoryInTurnDoNotLookCheaper) {
  rounds(1, 1000);
  EXPECT_EQ(offer(), 16);
  free_mib_ -= 16;
  reply_to_all();
  EXPECT_EQ(rounds(20, 1000), 42) << "at 1 MiB each, though the heap has not grown since";
}

TEST_F(HeadroomTest, WhatAProgramKeepsInSteadyTrafficIsNotCharged) {
  rounds(10, 100);
  free_mib_ = 30;
  EXPECT_EQ(rounds(3, 100), 100);
}

TEST_F(HeadroomTest, SilenceWidensTheWindowToHalfOfTheBound) {
  memory_mib_ = 256;
  for (const uint64_t count : {8, 16, 32, 32, 32}) {
    EXPECT_EQ(offer(), count);
    now_ += 1s;
  }
}

TEST_F(HeadroomTest, OnlyRequestsThatAreOpenForLongMakeWayForMore) {
  memory_mib_ = 64;
  for (const uint64_t count : {8, 24, 40}) {
    for (int second = 0; second < 15; ++second, now_ += 1s) EXPECT_EQ(offer(), count);
  }
}

TEST_F(HeadroomTest, RequestsOfADormantProgramGetInAtLeastAsFastAsByDoubling) {
  memory_mib_ = 64;
  free_mib_ = 48;
  at_swaps_ = 0;
  EXPECT_EQ(offer(), 8);
  dormant_ = true;
  for (const uint64_t count : {16, 16, 32, 32, 32, 64, 64, 64, 64, 128}) {
    for (int step = 0; step < 5; ++step, now_ += 200ms) offer();
    EXPECT_GE(open(), count);
  }
}

TEST_F(HeadroomTest, RequestsThatComeAfterThoseAtRestAreAtWork) {
  memory_mib_ = 64;
  free_mib_ = 48;
  at_swaps_ = 0;
  dormant_ = true;
  while (offer(100) < 100) now_ += 100ms;
  dormant_ = false;
  for (int second = 0; second < 15; ++second, now_ += 1s) EXPECT_EQ(offer(), 108);
}

TEST_F(HeadroomTest, AProgramWithTimersGetsItsCrowdOnceItHasBeenStuckForLong) {
  memory_mib_ = 64;
  free_mib_ = 48;
  at_swaps_ = 0;
  for (; waited_ < 30s; waited_ += 1s, now_ += 1s) EXPECT_EQ(offer(), waited_ < 15s ? 8 : 16);
  for (const uint64_t count : {32, 48, 64, 80, 96, 112}) {
    EXPECT_EQ(offer(), count);
    now_ += 1s;
  }
  journal_.record(device::Replied{++replied_});
  observe(1);
  EXPECT_EQ(offer(), 111);
}

TEST_F(HeadroomTest, AHealthCheckDoesNotKeepAStuckCrowdOut) {
  memory_mib_ = 64;
  free_mib_ = 48;
  at_swaps_ = 0;
  for (; waited_ < 36s; waited_ += 1s, now_ += 1s) {
    answer_a_health_check();
    EXPECT_LE(offer(60), waited_ < 30s ? 16 : 60);
  }
  EXPECT_EQ(open(), 60);
}

TEST_F(HeadroomTest, ALongQueueOfQuickRequestsIsNotStuck) {
  memory_mib_ = 64;
  free_mib_ = 48;
  at_swaps_ = 0;
  waited_ = 60s;
  EXPECT_EQ(rounds(1000, 100), 8);
  for (int second = 0; second < 15; ++second, now_ += 1s) EXPECT_EQ(offer(), 8) << "these may be sleepers";
}

TEST_F(HeadroomTest, LongPollsThatHaveEndedCheaplyLeaveRoomForOtherRequests) {
  ASSERT_EQ(long_polls(8), 8);
  ASSERT_EQ(offer(8), 8);
  now_ += 1s;
  EXPECT_EQ(offer(), 16);
}

TEST_F(HeadroomTest, CheapLongPollsDoubleInEachRoundAndAreForgottenOnceTheyStop) {
  for (const uint64_t served : {8, 16, 32, 60, 60}) EXPECT_EQ(long_polls(60), served);
  now_ += 15s;
  EXPECT_EQ(long_polls(60), 8);
}

TEST_F(HeadroomTest, SleepersThatTakeMuchMemoryVouchForNoOthers) {
  for (int round = 0; round < 3; ++round) EXPECT_EQ(long_polls(60, 24), 8);
}

TEST_F(HeadroomTest, SleepersThatMayHaveHeldMemoryForASwapVouchForNoOthers) {
  memory_mib_ = 64;
  free_mib_ = 48;
  at_swaps_ = 0;
  for (unsigned round = 0; round < 3; ++round) {
    for (int second = 0; second < 5; ++second, now_ += 1s) ASSERT_EQ(offer(60), 8);
    open_a_swap();
    observe();
    journal_.record(device::Learned{round + 1U});
    reply_to_all();
    now_ += 20ms;
  }
}

TEST_F(HeadroomTest, SleepersThatPayDoNotKeepThePlacesOfLongPolls) {
  for (const uint64_t served : {8, 16, 32}) ASSERT_EQ(long_polls(60), served);
  uint64_t served = 0;
  for (unsigned round = 0; round < 5; ++round) {
    for (int second = 0; second < 5; ++second, now_ += 1s) served = offer(60);
    open_a_swap();
    observe();
    journal_.record(device::Learned{round + 1U});
    reply_to_all();
    now_ += 20ms;
  }
  EXPECT_EQ(served, 8);
}

TEST_F(HeadroomTest, RequestsThatHaveYetToReachASwapNeedMemoryThatIsReallyFree) {
  memory_mib_ = 1024;
  ASSERT_EQ(rounds(10, 100), 100);
  at_swaps_ = 0;
  EXPECT_EQ(offer(), 11);
  at_swaps_ = 11;
  EXPECT_EQ(offer(), 22);
  at_swaps_ = 22;
  free_mib_ = 15;
  EXPECT_EQ(offer(), 22);
}

TEST_F(HeadroomTest, NoStallOfTheBankWidensTheWindowPastTheMemory) {
  memory_mib_ = 64;
  open_a_swap();
  for (int second = 0; second < 100; ++second, now_ += 1s) EXPECT_EQ(offer(), std::min(8 + second, 16));
}

TEST_F(HeadroomTest, ASpikeThatIsGivenBackIsForgottenWithItsCrowd) {
  rounds(1, 1000);
  EXPECT_EQ(offer(), 16);
  free_mib_ = 40;
  observe();
  free_mib_ = 100;
  reply_to_all();
  now_ += 20ms;
  EXPECT_EQ(rounds(10, 100), 100);
}

TEST_F(HeadroomTest, AKeptHeapDoesNotShutOutTheRequestThatOthersWaitFor) {
  rounds(1, 1000);
  EXPECT_EQ(offer(), 16);
  free_mib_ = 40;
  reply_to_all();
  now_ += 20ms;
  for (int second = 0; second < 15; ++second, now_ += 1s) EXPECT_LE(offer(), 9);
  EXPECT_EQ(offer(), 24);
}

TEST_F(HeadroomTest, NoHistoryWidensTheWindowPastTheMemory) {
  memory_mib_ = 128;
  EXPECT_EQ(rounds(50, 300), 32);
  for (int second = 0; second < 14; ++second, now_ += 1s) EXPECT_EQ(offer(), 32);
  dormant_ = true;
  EXPECT_GT(offer(), 32) << "they may wait for a later one";
  dormant_ = false;
  reply_to_all();
  EXPECT_EQ(rounds(1, 300), 32);
}

TEST_F(HeadroomTest, RequestsAtOneOutletDoNotHoldUpThoseForAnother) {
  journal_.record(Program{.environment = {"KEEL_OUTLETS=default,london"}});
  memory_mib_ = 64;
  const auto offer_payments = [this] {
    for (uint64_t before = open(), now = offer(); before < now; ++before) open_a_swap();
    return open();
  };
  EXPECT_EQ(offer_payments(), 8);
  observe();
  now_ += 1s;
  for (const uint64_t count : {24, 40, 56}) EXPECT_EQ(offer_payments(), count);
}

TEST_F(HeadroomTest, TheCostOutlivesAFailover) {
  offer();
  free_mib_ = 76;
  observe();
  headroom_.emplace(journal_);
  EXPECT_EQ(offer(), 8);
  reply_to_all();
  EXPECT_EQ(offer(), 12);
}

TEST_F(HeadroomTest, ANewProgramInheritsNoCostThroughAFailover) {
  offer();
  free_mib_ = 20;
  observe();
  ASSERT_FALSE(journal_.state().extensions.empty());
  headroom_->reset();
  EXPECT_TRUE(journal_.state().extensions.empty());
}

}  // namespace
}  // namespace keel
