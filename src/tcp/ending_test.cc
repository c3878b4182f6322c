// How connections end, and what must not end them: RFC 9293, 3.6 and 3.8.4, and RFCs 5961 and 6191.
#include "tcp/testing/script.h"

namespace keel::tcp {
namespace {

class Ending : public Script {
 protected:
  void SetUp() override { establish(); }

  void enter_time_wait() {
    user()->shut_down();
    EXPECT_EQ(out(), Lines{"F 1 ack 1"});
    in({.flags = kFin | kAck, .ack = 2});
    EXPECT_EQ(out(), Lines{". 2 ack 2"});
    EXPECT_EQ(user()->state(), State::time_wait);
  }

  // Lets time pass until nothing is left to wait for, and says how long that took.
  Duration run_out() {
    const Time start = now;
    while (stack().deadline() != Time::max()) wait(), out();
    return now - start;
  }
};

TEST_F(Ending, AHalfClosedConnectionStillReceives) {
  user()->shut_down();
  EXPECT_EQ(user()->write("x"), 0);
  out();
  in({.size = 5, .ack = 2});
  EXPECT_EQ(user()->state(), State::fin_wait_2);
  EXPECT_TRUE(user()->all_acknowledged());
  EXPECT_EQ(user().received, stream(1, 5));
  out();
  EXPECT_EQ(run_out(), 5ms);  // For the ACK.
  EXPECT_EQ(user()->state(), State::fin_wait_2);
}

TEST_F(Ending, TheEndThatClosesSecondStillSendsAndSkipsTimeWait) {
  in({.flags = kFin | kAck});
  EXPECT_EQ(out(), Lines{". 1 ack 2"});
  EXPECT_TRUE(user()->peer_finished());
  EXPECT_EQ(write(5), Lines{". 1:6 ack 2"});
  user()->shut_down();
  EXPECT_EQ(out(), Lines{"F 6 ack 2"});
  EXPECT_EQ(user()->state(), State::last_ack);
  in({.seq = 2, .ack = 7});
  EXPECT_EQ(user()->state(), State::closed);
  EXPECT_EQ(user()->failure(), std::nullopt);
  EXPECT_EQ(users.departed, std::vector{ends});
}

TEST_F(Ending, BothEndsMayCloseAtOnceEvenIfTheirRepeatsCross) {
  user()->shut_down();
  out();
  in({.flags = kFin | kAck});
  EXPECT_EQ(out(), Lines{". 2 ack 2"});
  EXPECT_EQ(user()->state(), State::closing);
  in({.flags = kFin | kAck, .ack = 2});
  EXPECT_EQ(user()->state(), State::time_wait);
}

TEST_F(Ending, TimeWaitLastsFourMinutesFromTheLatestFin) {
  enter_time_wait();
  after(60s);
  in({.flags = kFin | kAck, .ack = 2});
  EXPECT_EQ(out(), Lines{". 2 ack 2 sack 1:2"});
  EXPECT_EQ(run_out(), 4min);
  EXPECT_EQ(stack().totals().connections, 0);
}

TEST_F(Ending, APauseDoesNotUseUpTimeWait) {
  enter_time_wait();
  after(24h);
  EXPECT_EQ(user()->state(), State::time_wait);
}

TEST_F(Ending, OnlyANewerSynTakesTheEndsOfTimeWait) {
  enter_time_wait();
  const uint32_t earlier = first;
  in({.flags = kSyn, .seq = 5000, .stamp = peers_stamp() - 1});
  EXPECT_EQ(out(), Lines{". 2 ack 2"});
  now += 1ms;
  in({.flags = kSyn, .seq = 0});
  EXPECT_EQ(out(), Lines{"S 0 ack 1"});
  EXPECT_GT(static_cast<int32_t>(first - earlier), 2);
  EXPECT_EQ(user()->failure(), std::nullopt);
}

TEST_F(Ending, AnOutgoingConnectionTakesTheEndsOfTimeWaitAfterASecond) {
  enter_time_wait();
  EXPECT_FALSE(stack().connect(ends, user(), now));
  now += 1s;
  establish();
}

class ManyEndings : public Ending {
  void SetUp() override { settings.most_time_waits = 3; }
};

TEST_F(ManyEndings, TheOldestInTimeWaitGivesWay) {
  for (int count = 0; count < 10; ++count, ++ends.local.port) {
    establish();
    enter_time_wait();
    user()->close();
  }
  EXPECT_EQ(stack().totals().connections, 4);
  EXPECT_EQ(users.departed.front().local.port, 5000);
}

TEST_F(Ending, ACloseDeliversWhatWasWrittenAndTheTotalsShowWhen) {
  write(5);
  user()->close();
  EXPECT_EQ(out(), Lines{"F 6 ack 1"});
  EXPECT_EQ(stack().totals().unacknowledged, 5);
  in({.ack = 6});
  EXPECT_EQ(stack().totals().unacknowledged, 0);
  EXPECT_EQ(stack().totals().unacknowledged_fins, 1);
  in({.ack = 7});
  EXPECT_EQ(stack().totals().unacknowledged_fins, 0);
  out();
  EXPECT_EQ(run_out(), 1min);  // The peer never closes.
  EXPECT_EQ(stack().totals().connections, 0);
}

TEST_F(Ending, ACloseWithUnreadBytesIsAReset) {
  user().reads = false;
  in({.size = 5});
  user()->close();
  EXPECT_EQ(out(), Lines{"R 1 ack 6"});
  EXPECT_EQ(stack().totals().unread, 0);
}

TEST_F(Ending, TheListenerHearsOfEveryWrittenByteThatIsLost) {
  for (const bool closes : {false, true}) {
    write(5);
    if (closes) user()->close();
    in({.flags = kRst});
    ++ends.local.port;
    establish();
  }
  user().reads = false;
  in({.size = 7});
  write(3);
  user()->close();
  run_out();
  EXPECT_EQ(users.losses, (std::vector<size_t>{5, 5, 3}));
}

TEST_F(Ending, AndOfAFinAfterBytesThatThePeerMayStillWaitFor) {
  struct Row {
    const char* name;
    size_t written;
    std::vector<In> answers;
    bool is_lost;
  };
  for (const Row& row : std::initializer_list<Row>{
           {"silence", 5, {}, true},
           {"an empty stream", 0, {}, false},
           {"a firewall's reset", 5, {{.flags = kRst}}, true},
           {"the peer's abort", 5, {{.flags = kRst | kAck, .ack = 6}}, false},
           {"a peer that had closed",
            5,
            {{.flags = kFin | kAck, .ack = 6}, {.flags = kRst, .seq = 2}},
            false},
           {"a peer that had only ended its side", 5, {{.flags = kFin | kAck, .ack = 6}}, true}}) {
    write(row.written);
    in({.ack = static_cast<int64_t>(1 + row.written)});
    user()->close();
    out();
    EXPECT_EQ(stack().totals().fins_after_bytes, row.written > 0 ? 1 : 0);
    for (const In& answer : row.answers) in(answer);
    out();
    run_out();
    EXPECT_EQ(std::exchange(users.losses, {}), std::vector<size_t>(row.is_lost ? 1 : 0)) << row.name;
    EXPECT_EQ(stack().totals().fins_after_bytes, 0);
    ++ends.local.port;
    establish();
  }
}

TEST_F(Ending, AnAbortResetsOnlyOnceThePeerHasWhatWasWrittenEvenAfterAFailover) {
  write(2);
  user()->write("more");  // Nagle's rule would hold it back.
  user()->abort();
  EXPECT_EQ(out(), segments(3, 7));
  stack().resume(now);
  EXPECT_EQ(out(), segments(1, 7));
  in({.size = 5, .ack = 7});
  EXPECT_EQ(out(), Lines{"R 7 ack 1"});
  EXPECT_TRUE(users.losses.empty());
}

// Its program may make the request again on another connection, so the first must not arrive after that.
TEST_F(Ending, ButNoTimerRepeatsWhatAnAbortHasCancelled) {
  write(5);
  wait();
  EXPECT_EQ(out(), segments(1, 6));
  user()->abort();
  EXPECT_EQ(out(), Lines{"R 6 ack 1"});

  ++ends.local.port;
  establish();
  write(5);
  user()->abort();
  Lines sent = out();
  while (sent.empty()) wait(), sent = out();
  EXPECT_EQ(sent, Lines{"R 6 ack 1"});
  EXPECT_EQ(users.losses, (std::vector<size_t>{5, 5}));
}

TEST_F(Ending, TheResetAlsoWaitsAtACloseAfterWhichBytesCome) {
  write(5);
  user()->close();
  out();
  in({.size = 9});
  EXPECT_EQ(out(), Lines{});
  in({.seq = 10, .ack = 7});
  EXPECT_EQ(out(), Lines{"R 7 ack 1"});
  EXPECT_TRUE(users.losses.empty());
}

TEST_F(Ending, AnAbortWaitsOnlySecondsForAPeerThatReadsNothing) {
  in({.window = 0});
  write(5);
  user()->abort();
  const Time start = now;
  for (Lines sent = out(); sent != Lines{"R 1 ack 1"}; sent = out()) {
    ASSERT_LT(now - start, 5s);
    in({.window = 0});
    out();
    wait();
  }
  EXPECT_EQ(users.losses, std::vector<size_t>{5});
}

TEST_F(Ending, BytesThatComeAfterACloseGetAResetAndNoAck) {
  user()->close();
  out();
  in({.size = 5, .ack = 2});
  EXPECT_EQ(out(), Lines{"R 2 ack 1"});
}

TEST_F(Ending, AUserMayAbortWhileItIsGivenBytes) {
  in({.seq = 6, .size = 5});
  out();
  user().on_bytes = [this] { user()->abort(); };
  in({.size = 5});
  EXPECT_EQ(user().received, stream(1, 5));
  EXPECT_EQ(out(), Lines{"R 1 ack 6"});
  EXPECT_EQ(stack().totals().buffered, 0);
}

TEST_F(Ending, AbortingAllResetsEachPeerAndCountsWhatItAbandons) {
  for (int count = 0; count < 99; ++count) {
    ++ends.local.port;
    establish();
  }
  write(5);
  stack().abort_all();
  for (const Recorder& one : users.all) EXPECT_EQ(one->failure(), Failure::aborted);
  EXPECT_FALSE(user()->all_acknowledged());
  EXPECT_THAT(out(), testing::AllOf(testing::SizeIs(100), testing::Each(testing::StartsWith("R"))));
  EXPECT_EQ(stack().totals().abandoned_bytes, 5);
  EXPECT_EQ(stack().totals().connections, 0);
}

TEST_F(Ending, TheTableHasEveryConnectionWithOrWithoutAUser) {
  user().reads = false;
  in({.size = 7});
  write(5);
  const Time began = now - kRoundTrip;
  ++ends.local.port;
  establish();
  user()->close();
  const std::vector<Status> table = stack().table();
  ASSERT_EQ(table.size(), 2);
  EXPECT_EQ(table[0].ends.remote, ends.remote);
  EXPECT_EQ(table[0].began, began);
  EXPECT_EQ(table[0].unacknowledged, 5);
  EXPECT_EQ(table[0].unread, 7);
  EXPECT_EQ(table[1].state, State::fin_wait_1);
}

TEST_F(Ending, OnlyAResetWithTheExactNumberCounts) {
  in({.flags = kRst, .seq = 0});
  in({.flags = kRst, .seq = 10'000'000});
  EXPECT_EQ(out(), Lines{});
  in({.flags = kRst, .seq = 2});
  EXPECT_EQ(out(), Lines{". 1 ack 1"});
  in({.flags = kRst});
  EXPECT_EQ(user()->failure(), Failure::reset);
  EXPECT_EQ(out(), Lines{});
}

TEST_F(Ending, ASynIsOnlyChallengedAndChallengesAreSpacedOut) {
  in({.flags = kSyn, .seq = 5});
  EXPECT_EQ(out(), Lines{". 1 ack 1"});
  for (int count = 0; count < 100; ++count) {
    in({.flags = kSyn, .seq = count});
    EXPECT_EQ(out(), Lines{});
  }
  EXPECT_EQ(after(100ms), Lines{". 1 ack 1"});
  EXPECT_EQ(stack().deadline(), Time::max());
}

TEST_F(Ending, BytesWithAnAckFromLongAgoAreRefused) {
  in({.size = 5, .ack = -60'000});
  EXPECT_EQ(out(), Lines{". 1 ack 1"});
  in({.size = 5, .ack = -59'000});
  EXPECT_EQ(user().received, stream(1, 5));
}

TEST_F(Ending, AnAckOfBytesNeverSentAbortsWithAResetThatThePeerAccepts) {
  user()->write("written, but not sent");
  in({.size = 5, .ack = 2});
  EXPECT_EQ(user()->failure(), Failure::went_back);
  EXPECT_EQ(user().received, "");
  EXPECT_TRUE(users.departed.empty());
  EXPECT_EQ(out(), Lines{"R 2 ack 1"});
}

TEST_F(Ending, SuchAnAckNeedsAValidSegmentAndTwoOfTheNextNumberANearAckAndOurTimestamp) {
  in({.seq = 10'000'000, .ack = 2});
  in({.ack = 2, .stamp = peers_stamp() - 1});
  in({.ack = 100'000'000, .echo = latest_stamp - 1000});
  in({.seq = 2, .ack = 2, .echo = latest_stamp - 1000});
  in({.seq = 2, .ack = 100'000'000});
  EXPECT_EQ(user()->failure(), std::nullopt);
  in({.ack = 100'000'000});
  EXPECT_EQ(user()->failure(), Failure::went_back);
}

TEST_F(Ending, IcmpDoesNotEndAnOpenConnection) {
  write(5);
  for (const uint8_t code : {Unreachable::kHost, Unreachable::kPort}) icmp(code, 1);
  EXPECT_EQ(user()->state(), State::established);
}

TEST_F(Ending, TimeoutsAreCountedInTriesHoweverLongEachTakes) {
  write(5);
  for (int tries = 0; tries < 15; ++tries) EXPECT_EQ(after(24h), segments(1, 6));
  EXPECT_EQ(after(24h), Lines{"R 6 ack 1"});
  EXPECT_EQ(user()->failure(), Failure::timed_out);
}

TEST_F(Ending, AUsersTimeoutCountsNeitherPausesNorDelaysOfThisEnd) {
  user()->set_options({.user_timeout = 3s});
  EXPECT_EQ(after(1h), Lines{});
  write(5);
  const auto pass = [this](int seconds) {
    for (int count = 0; count < seconds; ++count) after(1s);
    return user()->failure();
  };
  after(24h);
  EXPECT_FALSE(pass(6));
  stack().excuse_silence(now);
  out();
  EXPECT_FALSE(pass(7));
  in({.ack = 2});
  out();
  EXPECT_FALSE(pass(7));
  EXPECT_EQ(pass(1), Failure::timed_out);
}

TEST_F(Ending, APathThatSilentlyDropsLargePacketsIsTriedWithSmallerOnes) {
  write(kMss);
  for (int tries = 0; tries < 9 && latest.payload.size() + 52 > 576; ++tries) wait(), out();
  EXPECT_LE(latest.payload.size() + 52, 576);
}

TEST_F(Ending, KeepAlivesAreOffUnlessAskedForAndCountedInTries) {
  EXPECT_EQ(stack().deadline(), Time::max());
  user()->set_options({.keep_alive = KeepAlive{.idle = 10s, .interval = 1s, .tries = 2}});
  out();
  EXPECT_EQ(wait(), 10s);
  EXPECT_EQ(out(), Lines{". 0 ack 1"});
  in({});
  out();
  EXPECT_EQ(after(24h), Lines{". 0 ack 1"});
  EXPECT_EQ(wait(), 1s);
  EXPECT_EQ(out(), Lines{". 0 ack 1"});
  EXPECT_EQ(after(1s), Lines{"R 1 ack 1"});
  EXPECT_EQ(user()->failure(), Failure::timed_out);
}

TEST_F(Ending, ThePeersKeepAliveIsAnswered) {
  in({.seq = 0});
  EXPECT_EQ(out(), Lines{". 1 ack 1"});
  in({.seq = 0, .size = 1});
  EXPECT_EQ(out(), Lines{". 1 ack 1 sack 0:1"});
  EXPECT_EQ(user().received, "");
}

}  // namespace
}  // namespace keel::tcp
