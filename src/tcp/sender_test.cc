// Sending: windows and Nagle (RFC 9293), congestion (5681, 6928), timeouts (6298), losses (8985, 6582), and
// the path's MTU (1191).
#include "tcp/testing/script.h"

namespace keel::tcp {
namespace {

constexpr Duration kTimeout = 220ms;

class Sending : public Script {
 protected:
  Lines answer(const In& ack) {
    now += kRoundTrip;
    in(ack);
    return out();
  }
};

TEST_F(Sending, SlowStartBeginsWithTenSegmentsAndDoubles) {
  establish();
  EXPECT_EQ(write(100'000), segments(1, 10'001));
  EXPECT_EQ(answer({.ack = 10'001}), segments(10'001, 30'001));
  EXPECT_EQ(answer({.ack = 30'001}), segments(30'001, 70'001));
}

TEST_F(Sending, AWindowThatIsNotUsedDoesNotGrowAndAnIdleOneStartsAgain) {
  establish();
  for (int64_t sent = 1000; sent <= 20'000; sent += 1000) {
    write(1000);
    answer({.ack = sent + 1});
  }
  EXPECT_EQ(write(10'500), segments(20'001, 30'001));
  answer({.ack = 30'001});
  answer({.ack = 30'501});
  now += 1s;
  EXPECT_EQ(write(50'000), segments(30'501, 40'501));
}

TEST_F(Sending, SegmentsFitBothEndsAndMayBeAsLargeAsIpAllows) {
  settings.mtu = kLargestPacket;
  peers_mss = UINT16_MAX;
  peers_scale = 4;
  establish();
  in({});
  for (int count = 0; count < 2000; ++count) user()->write(stream(count * 100, 100));
  EXPECT_EQ(out(), segments(1, 2 * 65'483 + 1, 65'483));
  EXPECT_EQ(latest.payload, stream(65'483, 65'483));
}

TEST_F(Sending, ATinyMssIsRaised) {
  peers_mss = 1;
  establish();
  EXPECT_EQ(write(104), segments(1, 105, 52));
}

TEST_F(Sending, ASmallSegmentWaitsOnlyForAnotherSmallOne) {
  establish();
  EXPECT_EQ(write(1500), segments(1, 1501));
  EXPECT_EQ(write(5), Lines{});
  EXPECT_EQ(write(5), Lines{});
  EXPECT_EQ(answer({.ack = 1501}), segments(1501, 1511));
  user()->set_options({.no_delay = true});
  EXPECT_EQ(write(5), segments(1511, 1516));
}

TEST_F(Sending, ASillyWindowIsUsedOnlyAfterAWait) {
  establish();
  in({.window = 100});
  EXPECT_EQ(write(5000), Lines{});
  EXPECT_EQ(after(kTimeout), segments(1, 101));
}

TEST_F(Sending, HalfOfAPeersLargestWindowIsNotSilly) {
  establish(600);
  EXPECT_EQ(write(5000), segments(1, 601));
  EXPECT_EQ(answer({.ack = 601, .window = 300}), segments(601, 901));
}

TEST_F(Sending, AShutWindowIsProbedForAsLongAsThePeerAnswers) {
  establish(0);
  EXPECT_EQ(write(5), Lines{});
  Duration gap = kTimeout;
  for (int probes = 0; probes < 100; ++probes, gap = std::min<Duration>(2 * gap, 60s)) {
    EXPECT_EQ(wait(), gap);
    EXPECT_EQ(out(), Lines{". 0 ack 1"});
    in({.window = 0});
    out();
  }
  EXPECT_EQ(answer({}), segments(1, 6));
}

TEST_F(Sending, ProbesWithNoAnswerEndTheConnection) {
  establish(0);
  write(5);
  for (int probes = 0; probes <= 15; ++probes) after(60s);
  EXPECT_EQ(user()->failure(), Failure::timed_out);
}

TEST_F(Sending, BytesBeyondAWindowThatShrankGoAgainWhenItOpens) {
  establish();
  write(5000);
  EXPECT_EQ(answer({.ack = 1001, .window = 0}), Lines{});
  in({.size = 2000, .ack = 1001, .window = 0});
  in({.seq = 2001, .size = 2000, .ack = 1001, .window = 0});
  EXPECT_EQ(out(), Lines{". 1001 ack 4001"});
  EXPECT_EQ(answer({.seq = 4001, .ack = 1001}).size(), 4);
}

TEST_F(Sending, AWindowUpdateCountsAfterAZeroThatCameBeyondAHole) {
  establish();
  in({.seq = 5001, .size = 5, .window = 0});
  out();
  EXPECT_EQ(write(5), Lines{});
  EXPECT_EQ(answer({}), segments(1, 6));
}

TEST_F(Sending, AnAckCountsEvenIfAShrunkenWindowHasMadeItsNumberOld) {
  establish();
  in({.size = 2000});
  write(5);
  in({.seq = 501, .ack = 6});
  EXPECT_TRUE(user()->all_acknowledged());
}

TEST_F(Sending, AnOlderSegmentDoesNotChangeTheWindow) {
  establish();
  write(2000);
  in({.ack = 2001});
  in({.ack = 1001, .window = 0});
  EXPECT_EQ(write(5), segments(2001, 2006));
}

TEST_F(Sending, TheTimeoutFollowsTheRoundTripAndDoubles) {
  establish();
  write(5);
  EXPECT_EQ(stack().deadline() - now, kTimeout);
  now += 180ms;
  in({.ack = 6});
  write(5);
  // The mean is 7/8 of 20 and 1/8 of 180. The spread is 3/4 of 10 and 1/4 of 160, and four of those are under
  // 200.
  for (const Duration gap : {240ms, 480ms, 960ms}) {
    EXPECT_EQ(wait(), gap);
    EXPECT_EQ(out(), segments(6, 11));
  }
}

TEST_F(Sending, APauseAtEitherEndDoesNotLengthenLaterTimeoutsMuch) {
  uses_stamps = false;
  establish();
  write(5);
  now += 10s;
  in({.ack = 6});
  write(5);
  EXPECT_EQ(stack().deadline() - now, kTimeout);
  for (int tries = 0; tries < 6; ++tries) wait(), out();
  answer({.ack = 11});
  write(5);
  EXPECT_EQ(stack().deadline() - now, 2 * kTimeout);
}

TEST_F(Sending, APathThatBecomesSlowIsMeasuredInTheEnd) {
  uses_stamps = false;
  establish();
  for (int64_t sent = 5; sent <= 50; sent += 5) {
    write(5);
    for (const Time arrival = now + 3s; (now = std::min(arrival, stack().deadline())) < arrival;) out();
    in({.ack = sent + 1});
  }
  EXPECT_EQ(write(5), segments(51, 56));
  EXPECT_GT(stack().deadline() - now, 3s);
  EXPECT_GT(user()->status().round_trip, 1s);
}

TEST_F(Sending, ATimeoutRestartsWithOneSegmentAndForgetsSacks) {
  establish();
  write(4000);
  answer({.sacks = {{1001, 4001}}});
  EXPECT_EQ(wait(), kTimeout);
  EXPECT_EQ(out(), segments(1, 1001));
  EXPECT_EQ(answer({.ack = 1001}), segments(1001, 3001));
}

TEST_F(Sending, ATimeoutThatOnlyASlowCommitCausedIsUndone) {
  establish();
  write(30'000);
  const uint32_t stamp = latest_stamp;
  while (stack().totals().timeouts == 0) wait(), out();
  EXPECT_THAT(answer({.ack = 5001, .echo = stamp}), testing::IsSupersetOf(segments(11'001, 15'001)));
  EXPECT_EQ(stack().totals().repeated_segments, 1);
}

TEST_F(Sending, SacksMendEveryHoleInOneRoundTripAndHalveTheWindow) {
  establish();
  write(10'000);
  EXPECT_EQ(answer({.sacks = {{5001, 10'001}, {1001, 4001}}}),
            (Lines{". 1:1001 ack 1", ". 4001:5001 ack 1"}));
  answer({.ack = 10'001});
  EXPECT_EQ(write(50'000), segments(10'001, 15'001));
  EXPECT_EQ(answer({.ack = 15'001}), segments(15'001, 21'001));  // One more in each round trip.
}

TEST_F(Sending, OneEarlySegmentIsGivenAQuarterOfARoundTrip) {
  establish();
  write(2000);
  EXPECT_EQ(answer({.sacks = {{1001, 2001}}}), Lines{});
  EXPECT_EQ(wait(), kRoundTrip / 4);
  EXPECT_EQ(out(), segments(1, 1001));
}

TEST_F(Sending, AfterReorderingHasBeenSeenManyEarlySegmentsGetThatTimeToo) {
  establish();
  write(2000);
  answer({.sacks = {{1001, 2001}}});
  in({.ack = 2001});
  write(8000);
  EXPECT_EQ(answer({.ack = 2001, .sacks = {{3001, 10'001}}}), Lines{});
}

TEST_F(Sending, ALostRepeatIsFoundWithNoTimeout) {
  establish();
  write(20'000);
  EXPECT_EQ(answer({.sacks = {{1001, 10'001}}}).front(), ". 1:1001 ack 1");
  EXPECT_EQ(answer({.sacks = {{1001, 14'001}}}).front(), ". 1:1001 ack 1");
  EXPECT_EQ(stack().totals().timeouts, 0);
}

TEST_F(Sending, ALostTailIsProbedAfterTwoRoundTrips) {
  establish();
  write(5000);
  EXPECT_EQ(wait(), 2 * kRoundTrip);
  EXPECT_EQ(out(), segments(4001, 5001));
  answer({.sacks = {{4001, 5001}}});
  after(kRoundTrip / 4);
  EXPECT_EQ(stack().totals().repeated_segments, 3);
  EXPECT_EQ(stack().totals().timeouts, 0);
}

TEST_F(Sending, AProbeHalvesTheWindowUnlessThePeerShowsThatItCameTwice) {
  const std::array<std::optional<In>, 3> signs{In{.ack = 2001, .sacks = {{1001, 2001}}}, In{.ack = 2001},
                                               std::nullopt};
  for (const std::optional<In>& sign : signs) {
    ++ends.local.port;
    establish();
    write(2000);
    EXPECT_EQ(after(2 * kRoundTrip), segments(1001, 2001));
    answer({.ack = 2001});
    if (sign) in(*sign);
    write(1000);
    answer({.ack = 3001});
    EXPECT_EQ(write(50'000).size(), sign ? 10 : 5);
    stack().abort_all();
    out();
  }
}

TEST_F(Sending, SacksOfBytesNeverSentAreIgnored) {
  establish();
  write(5000);
  EXPECT_EQ(answer({.sacks = {{1001, 9001}, {4001, 2001}}}), Lines{});
  EXPECT_EQ(wait(), kRoundTrip);  // The tail probe.
}

TEST_F(Sending, WithoutSackThreeDuplicatesAndEachPartialAckMendAHole) {
  uses_sack = false;
  establish();
  write(10'000);
  EXPECT_EQ(answer({}), Lines{});
  EXPECT_EQ(answer({}), Lines{});
  EXPECT_EQ(answer({}), segments(1, 1001));
  EXPECT_EQ(answer({.ack = 4001}), segments(4001, 5001));
}

TEST_F(Sending, AResumeSendsAllThatIsUnacknowledgedAtOnce) {
  establish();
  write(8000);
  user()->shut_down();
  for (int tries = 0; tries < 5; ++tries) wait(), out();
  stack().resume(now);
  Lines all = segments(1, 7001);
  all.emplace_back("F 7001:8001 ack 1");
  EXPECT_EQ(out(), all);
  EXPECT_LE(stack().deadline() - now, kTimeout);
}

TEST_F(Sending, AResumeSendsSomethingOnEveryConnection) {
  establish();
  stack().resume(now);
  EXPECT_EQ(out(), Lines{". 1 ack 1"});
  ++ends.local.port;
  dial();
  stack().resume(now);
  EXPECT_THAT(out(), testing::AllOf(testing::SizeIs(2), testing::Contains("S 0")));
}

TEST_F(Sending, IcmpShrinksSegmentsAtOnceAndForTenMinutes) {
  establish();
  write(2000);
  icmp(Unreachable::kTooLarge, 2001, 600);  // Not in flight.
  icmp(Unreachable::kTooLarge, 1, 9000);
  EXPECT_EQ(out(), Lines{});
  icmp(Unreachable::kTooLarge, 1, 852);
  EXPECT_EQ(out(), segments(1, 2001, 800));
  icmp(Unreachable::kTooLarge, 1, 68);
  EXPECT_EQ(out(), segments(1, 2001, 524));
  answer({.ack = 2001});
  now += 10min;
  EXPECT_EQ(write(2000), segments(2001, 4001));
}

TEST_F(Sending, ARouterThatGivesNoMtuGetsTheNextCommonOne) {
  peers_mss = 1460;
  establish();
  write(1448);
  icmp(Unreachable::kTooLarge, 1, 0);
  EXPECT_EQ(out(), segments(1, 1449, 1492 - 52));
}

TEST_F(Sending, AFullBufferTakesMoreAfterAnAckOfWhichTheUserIsTold) {
  settings.send_buffer = 3000;
  establish();
  EXPECT_EQ(user()->write(stream(0, 5000)), 3000);
  out();
  const int changes = user().changes;
  in({.ack = 1001});
  EXPECT_GT(user().changes, changes);
  EXPECT_EQ(user()->room(), 1000);
}

TEST_F(Sending, WhatWasWrittenGoesOutAndIsMendedWithNoMoreMemory) {
  establish();
  user()->write(stream(0, 10'000));
  memory.refuses = [] { return true; };
  EXPECT_LT(user()->write(stream(0, 10'000)), 10'000);
  out();
  answer({.sacks = {{1001, 2001}, {3001, 4001}, {5001, 6001}}});
  EXPECT_THAT(after(kRoundTrip / 4), testing::Contains(". 1:1001 ack 1"));
}

TEST_F(Sending, ConnectionsTakeTurns) {
  establish();
  ++ends.local.port;
  establish();
  for (const Recorder& one : users.all) one->write(stream(0, 5000));
  for (const uint16_t port : {5000, 5001, 5000, 5001})
    EXPECT_EQ(std::get<Segment>(parse(stack().next_packet(now)->bytes())).source.port, port);
}

TEST_F(Sending, EachOfManyConnectionsKeepsItsOwnDeadline) {
  std::vector<Time> began;
  for (int count = 0; count < 100; ++count, ++ends.local.port, now += 1ms) {
    began.push_back(now);
    dial();
  }
  for (size_t index = 0; index < began.size(); ++index) {
    wait();
    EXPECT_EQ(now, began[index] + 1s);
    EXPECT_EQ(out().size(), 1);
    EXPECT_EQ(latest.source.port, 5000 + index);
  }
}

TEST_F(Sending, AWindowThatStaysSmallIsUsedWithoutWaitingEachTime) {
  establish();
  in({.window = 100});
  EXPECT_EQ(write(1000), Lines{});
  wait();
  EXPECT_EQ(out(), segments(1, 101));
  in({.ack = 101, .window = 100});
  EXPECT_EQ(out(), segments(101, 201));
}

}  // namespace
}  // namespace keel::tcp
