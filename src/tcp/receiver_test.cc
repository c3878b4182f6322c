// Receiving: ACKs and windows (RFC 9293, 3.8.6), SACK (RFCs 2018 and 2883), timestamps (RFC 7323) and memory.
#include "tcp/testing/script.h"

namespace keel::tcp {
namespace {

using Receiving = Script;

TEST_F(Receiving, ALoneAckWaitsFiveMillisecondsAndAReplyCarriesIt) {
  establish();
  in({.size = 5});
  EXPECT_EQ(out(), Lines{});
  EXPECT_EQ(wait(), 5ms);
  EXPECT_EQ(out(), Lines{". 1 ack 6"});
  in({.seq = 6, .size = 5});
  EXPECT_EQ(write(3), Lines{". 1:4 ack 11"});
  EXPECT_EQ(after(5ms), Lines{});
}

TEST_F(Receiving, ASecondFullSegmentIsAcknowledgedAtOnceAndABatchOnlyOnce) {
  establish();
  in({.size = 1000});
  EXPECT_EQ(out(), Lines{});
  in({.seq = 1001, .size = 1000});
  EXPECT_EQ(out(), Lines{". 1 ack 2001"});
  for (int64_t seq = 2001; seq < 9001; seq += 1000) in({.seq = seq, .size = 1000});
  EXPECT_EQ(out(), Lines{". 1 ack 9001"});
}

TEST_F(Receiving, BlocksAreReportedNewestFirstAndJoinAsHolesFill) {
  establish();
  for (const int64_t seq : {11, 71, 31, 51}) in({.seq = seq, .size = 10});
  EXPECT_EQ(out(), Lines{". 1 ack 1 sack 51:61 sack 31:41 sack 71:81"});
  in({.seq = 15, .size = 20});
  EXPECT_EQ(out(), Lines{". 1 ack 1 sack 11:41 sack 51:61 sack 71:81"});
  EXPECT_EQ(user().received, "");
  in({.size = 12});
  EXPECT_EQ(out(), Lines{". 1 ack 41 sack 51:61 sack 71:81"});
  in({.seq = 41, .size = 35});
  EXPECT_EQ(out(), Lines{". 1 ack 81"});
  EXPECT_EQ(user().received, stream(1, 80));
  EXPECT_EQ(stack().totals().buffered, 0);
}

TEST_F(Receiving, ARepeatIsReportedOnceAndNeverDelivered) {
  establish();
  in({.size = 10});
  in({.seq = 6, .size = 10});
  EXPECT_EQ(out(), Lines{". 1 ack 16 sack 6:11"});
  in({.size = 10});
  EXPECT_EQ(out(), Lines{". 1 ack 16 sack 1:11"});
  in({.seq = 31, .size = 10});
  in({.seq = 31, .size = 5});
  EXPECT_EQ(out(), Lines{". 1 ack 16 sack 31:36 sack 31:41"});
  EXPECT_EQ(user().received, stream(1, 15));
}

TEST_F(Receiving, WithoutSackEachEarlySegmentGetsItsOwnBareAck) {
  uses_sack = false;
  establish();
  for (const int64_t seq : {11, 21, 31}) in({.seq = seq, .size = 10});
  EXPECT_EQ(write(5), (Lines{". 1 ack 1", ". 1 ack 1", ". 1 ack 1", ". 1:6 ack 1"}));
}

TEST_F(Receiving, AnEarlyFinWaitsForTheBytesBeforeItAndNothingFollowsIt) {
  establish();
  in({.seq = 11, .size = 20});
  in({.flags = kFin | kAck, .seq = 11, .size = 10});
  EXPECT_FALSE(user()->peer_finished());
  in({.size = 10});
  EXPECT_TRUE(user()->peer_finished());
  in({.seq = 22, .size = 10});
  EXPECT_EQ(user().received, stream(1, 20));
}

TEST_F(Receiving, AShutWindowTakesAcksAndAFinButNoBytes) {
  settings.receive_buffer = 4000;
  establish();
  user().reads = false;
  write(5);
  in({.flags = kFin | kAck, .size = 4500});
  EXPECT_EQ(out(), Lines{". 6 ack 4001"});
  EXPECT_EQ(latest.window, 0);
  EXPECT_FALSE(user()->peer_finished());
  in({.seq = 4001, .size = 1, .ack = 6});
  EXPECT_EQ(out(), Lines{". 6 ack 4001"});
  EXPECT_TRUE(user()->all_acknowledged());
  in({.flags = kFin | kAck, .seq = 4001, .ack = 6});
  EXPECT_EQ(out(), Lines{". 6 ack 4002"});
}

TEST_F(Receiving, AWindowOpensOnlyByAUsefulStep) {
  settings.receive_buffer = 4000;
  establish();
  user().reads = false;
  in({.size = 4000});
  out();
  user()->note_read(999);
  EXPECT_EQ(out(), Lines{});
  in({.seq = 4000});
  out();
  EXPECT_EQ(latest.window, 0);
  user()->note_read(1);
  EXPECT_EQ(out(), Lines{". 1 ack 4001"});
  EXPECT_EQ(latest.window, 1000);
}

TEST_F(Receiving, TheWindowIsScaledAndGrowsWithWhatIsRead) {
  establish();
  EXPECT_EQ(latest.window << 7, 256 * KiB);
  for (int64_t seq = 1; seq < 5'000'000; seq += 50'000) {
    in({.seq = seq, .size = 50'000});
    out();
  }
  EXPECT_EQ(latest.window << 7, 4 * MiB);
}

TEST_F(Receiving, WithoutScalingTheWindowIsAtMost64KiB) {
  peers_scale.reset();
  establish();
  EXPECT_EQ(latest.window, 65'535);
}

TEST_F(Receiving, ADelayedAckEchoesTheEarliestSegmentAndAReportTheLastInOrder) {
  establish();
  const uint32_t base = peers_stamp();
  in({.size = 5, .stamp = base + 1});
  in({.seq = 6, .size = 5, .stamp = base + 2});
  after(5ms);
  EXPECT_EQ(latest.timestamps->echo, base + 1);
  in({.seq = 21, .size = 5, .stamp = base + 4});
  out();
  EXPECT_EQ(latest.timestamps->echo, base + 1);
  in({.seq = 11, .size = 10, .stamp = base + 3});
  out();
  EXPECT_EQ(latest.timestamps->echo, base + 3);
}

TEST_F(Receiving, BytesWithAnOldTimestampAreRefusedButAPeerMaySendNone) {
  establish();
  in({.size = 5, .stamp = peers_stamp() - 1});
  EXPECT_EQ(out(), Lines{". 1 ack 1"});
  uses_stamps = false;
  EXPECT_EQ(user().received, "");
  in({.seq = 0, .size = 1});  // A keep-alive of Windows.
  EXPECT_EQ(out(), Lines{". 1 ack 1 sack 0:1"});
  in({.size = 5});
  EXPECT_EQ(user().received, stream(1, 5));
  in({.flags = kRst, .seq = 6});
  EXPECT_EQ(user()->failure(), Failure::reset);
}

TEST_F(Receiving, AnUrgentByteIsLeftOutUnlessItIsWantedInline) {
  establish();
  user().reads = false;
  in({.size = 1, .urgent = 1});
  in({.seq = 2, .size = 3, .urgent = 6});  // It is yet to come.
  in({.seq = 6, .size = 4});
  in({.seq = 5, .size = 1});
  in({.size = 1, .urgent = 1});
  EXPECT_EQ(user().received, stream(2, 5) + stream(8, 2));
  EXPECT_EQ(user()->status().unread, 7);
  user()->set_options({.urgent_inline = true});
  in({.seq = 10, .size = 1, .urgent = 1});
  EXPECT_EQ(user().received, stream(2, 5) + stream(8, 3));
  after(5ms);
  EXPECT_EQ(latest.acknowledgment, peers_first + 11);
}

TEST_F(Receiving, StuckWritersLeaveRoomForReadersAndForSmallWriters) {
  settings.budget = 2 * MiB;
  for (int count = 0; count < 8; ++count, ++ends.local.port) {
    establish(0);
    while (user()->write(stream(0, 64 * KiB)) > 0) continue;
    out();
    EXPECT_GE(user()->status().unacknowledged, count < 5 ? 100 * KiB : 1);
  }
  establish();
  in({.size = 60'000});
  EXPECT_EQ(after(5ms), Lines{". 1 ack 60001"});
  EXPECT_GE(size_t{latest.window} << 7, 60'000);
}

TEST_F(Receiving, AMonthOfSilenceDoesNotMakeEveryTimestampOld) {
  establish();
  now += 30 * 24h;
  in({.size = 5});
  EXPECT_EQ(user().received, stream(1, 5));
}

TEST_F(Receiving, BytesForWhichThereIsNoMemoryAreNotAcknowledged) {
  establish();
  user().refuses = true;
  in({.flags = kFin | kAck, .size = 5});
  memory.refuses = [] { return true; };
  in({.seq = 3, .size = 3});
  EXPECT_EQ(out(), Lines{". 1 ack 1"});
  EXPECT_EQ(stack().totals().dropped_for_memory, 2);
  user().refuses = false;
  in({.flags = kFin | kAck, .size = 5});
  EXPECT_EQ(out(), Lines{". 1 ack 7"});
  EXPECT_EQ(user().received, stream(1, 5));
}

TEST_F(Receiving, OneConnectionThatUsesUpItsDirectionsBudgetLeavesEachOtherItsFloor) {
  settings.budget = 20'000;
  for (const size_t taken : {15'000, 4096}) {
    ++ends.local.port;
    establish();
    user().reads = false;
    in({.size = 50'000});
    EXPECT_EQ(out(), Lines{fmt::format(". 1 ack {}", taken + 1)});
    EXPECT_EQ(latest.window, 0);
  }
  EXPECT_EQ(user()->room(), 4096);
  user().read_all();
  out();
  EXPECT_EQ(latest.window << 7, 4096);
}

TEST_F(Receiving, ScatteredBytesTakeBoundedMemory) {
  establish();
  for (int64_t seq = 3; seq < 200'000; seq += 2) in({.seq = seq, .size = 1});
  EXPECT_LT(memory.in_use, 1 * MiB);
}

class Withholding : public Script {
  void SetUp() override {
    settings.acknowledges_when_read = true;
    establish();
    user().reads = false;
  }
};

TEST_F(Withholding, BytesAndTheirEndAreAcknowledgedOnlyAsTheyAreRead) {
  in({.size = 5});
  EXPECT_EQ(after(1s), Lines{});
  EXPECT_EQ(write(2), segments(1, 3));
  user()->shut_down();
  user()->note_read(3);
  EXPECT_EQ(out(), Lines{"F 3 ack 4"});
  in({.seq = 6, .ack = 4});
  const int changes = user().changes;
  in({.flags = kFin | kAck, .seq = 6, .ack = 4});
  EXPECT_GT(user().changes, changes);
  EXPECT_EQ(out(), Lines{". 4 ack 4"});
  user()->note_read(2);
  EXPECT_EQ(out(), Lines{". 4 ack 6"});
  EXPECT_EQ(user()->state(), State::fin_wait_2);
  user()->note_end_read();
  EXPECT_EQ(out(), Lines{". 4 ack 7"});
  EXPECT_EQ(user()->state(), State::time_wait);
}

TEST_F(Withholding, APeerThatRepeatsThemIsToldToWaitUntilAllAreRead) {
  in({.size = 5});
  in({.seq = 6, .size = 5});
  in({.seq = 6, .size = 5});  // A probe of the tail.
  EXPECT_EQ(out(), Lines{". 1 ack 1"});
  EXPECT_GT(latest.window, 0);
  in({.size = 5});
  EXPECT_EQ(out(), Lines{". 1 ack 1"});
  EXPECT_EQ(latest.window, 0);
  user()->note_read(9);
  EXPECT_EQ(out(), Lines{". 1 ack 10"});
  EXPECT_EQ(latest.window, 0);
  user()->note_read(1);
  EXPECT_EQ(out(), Lines{". 1 ack 11"});
  EXPECT_GT(latest.window, 0);
  EXPECT_EQ(user().received, stream(1, 10));
}

TEST_F(Withholding, ThePeersWindowAndResetCountThoughItsNumbersAreBehind) {
  in({.size = 5, .window = 0});
  in({.seq = 6, .window = 0});
  EXPECT_EQ(write(2), Lines{});
  in({.seq = 1});
  EXPECT_EQ(out(), segments(1, 3));
  in({.flags = kRst, .seq = 1});
  EXPECT_EQ(user()->failure(), Failure::reset);
}

TEST_F(Withholding, AnAbortFirstTellsWhatWasRead) {
  in({.size = 5});
  user()->note_read(3);
  user()->abort();
  EXPECT_EQ(out(), (Lines{". 1 ack 4", "R 1 ack 4"}));
}

}  // namespace
}  // namespace keel::tcp
