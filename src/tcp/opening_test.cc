// Handshakes: RFC 9293, 3.5, and the numbers and ports of RFCs 6528 and 6056.
#include <openssl/evp.h>

#include <set>

#include "tcp/keyed_hash.h"
#include "tcp/testing/script.h"

namespace keel::tcp {
namespace {

class Opening : public Script {
 protected:
  void half_open() {
    in({.flags = kSyn, .seq = 0});
    EXPECT_EQ(out(), Lines{"S 0 ack 1"});
  }
};

TEST_F(Opening, ASynOffersEveryOption) {
  dial();
  EXPECT_EQ(latest.mss, 1460);
  EXPECT_EQ(latest.window_scale, 7);
  EXPECT_EQ(latest.window, 65'535);
  EXPECT_TRUE(latest.sack_permitted);
  EXPECT_EQ(latest.timestamps->echo, 0);
}

TEST_F(Opening, ASynAckOffersOnlyWhatTheSynDid) {
  uses_sack = uses_stamps = false;
  peers_scale.reset();
  half_open();
  EXPECT_FALSE(latest.window_scale || latest.sack_permitted || latest.timestamps);
}

TEST_F(Opening, TheListenerGetsAConnectionOnlyAfterTheThirdSegmentAndItsBytesAreKept) {
  half_open();
  EXPECT_TRUE(users.all.empty());
  in({.size = 5});
  EXPECT_EQ(user()->state(), State::established);
  EXPECT_EQ(user().received, stream(1, 5));
  EXPECT_EQ(out(), Lines{});
}

TEST_F(Opening, AFullListenerIsAskedAgain) {
  half_open();
  users.is_full = true;
  in({.size = 5});
  EXPECT_EQ(after(1s), Lines{"S 0 ack 1"});
  users.is_full = false;
  in({.size = 5});
  EXPECT_EQ(user().received, stream(1, 5));
}

TEST_F(Opening, BytesAndAnEndWrittenDuringTheHandshakeFollowIt) {
  dial();
  EXPECT_EQ(write(5), Lines{});
  user()->shut_down();
  in({.flags = kSyn | kAck, .seq = 0});
  EXPECT_EQ(out(), Lines{"F 1:6 ack 1"});
}

TEST_F(Opening, BothEndsMayOpenAtOnce) {
  dial();
  half_open();
  EXPECT_EQ(user()->state(), State::syn_received);
  in({.flags = kSyn | kAck, .seq = 0});
  EXPECT_EQ(user()->state(), State::established);
  EXPECT_EQ(users.all.size(), 1);
}

TEST_F(Opening, ARefusedPortGetsAResetAndAnIgnoredOneNothing) {
  users.answer = Listener::Answer::refuse;
  in({.flags = kSyn, .seq = 0});
  EXPECT_EQ(out(), Lines{"R 0 ack 1"});
  users.answer = Listener::Answer::ignore;
  in({.flags = kSyn, .seq = 0});
  in({.flags = kRst});
  EXPECT_EQ(out(), Lines{});
  EXPECT_EQ(stack().totals().connections, 0);
}

TEST_F(Opening, NothingAnswersABroadcastOrAMulticast) {
  for (const uint32_t address : {0U, 0xe0000001, UINT32_MAX}) {
    ends.remote.address = address;
    in({.flags = kSyn, .seq = 0});
    EXPECT_EQ(out(), Lines{});
  }
}

TEST_F(Opening, OnlyAResetThatAcknowledgesTheSynRefuses) {
  dial();
  in({.flags = kRst});
  in({.flags = kRst | kAck, .ack = 2});
  EXPECT_EQ(user()->state(), State::syn_sent);
  in({.flags = kRst | kAck});
  EXPECT_EQ(user()->failure(), Failure::refused);
  EXPECT_FALSE(user()->opened());
}

TEST_F(Opening, AWrongAckInEitherHandshakeGetsAResetAndChangesNothing) {
  dial();
  in({.flags = kSyn | kAck, .seq = 0, .ack = 9});
  EXPECT_EQ(out(), Lines{"R 9"});
  EXPECT_EQ(user()->state(), State::syn_sent);
  ++ends.remote.port;
  half_open();
  in({.ack = 9});
  EXPECT_EQ(out(), Lines{"R 9"});
  in({});
  EXPECT_EQ(users.all.size(), 2);
}

TEST_F(Opening, ASynIsRepeatedForOverThreeMinutes) {
  dial();
  for (const Duration gap : {1s, 2s, 4s, 8s, 16s, 32s, 60s}) {
    EXPECT_EQ(wait(), gap);
    EXPECT_EQ(out(), Lines{"S 0"});
  }
  EXPECT_EQ(after(60s), Lines{});
  EXPECT_EQ(user()->failure(), Failure::timed_out);
}

TEST_F(Opening, AfterALostSynTheFirstWindowIsOneSegment) {
  dial();
  after(1s);
  in({.flags = kSyn | kAck, .seq = 0});
  EXPECT_EQ(write(5000), segments(1, 1001));
}

TEST_F(Opening, ARepeatedSynGetsTheSameAnswer) {
  half_open();
  const uint32_t before = first;
  now += 10ms;
  half_open();
  EXPECT_EQ(first, before);
}

TEST_F(Opening, IcmpEndsAHandshakeOnlyIfItQuotesTheSyn) {
  dial();
  icmp(Unreachable::kHost, 5);
  EXPECT_EQ(user()->failure(), std::nullopt);
  icmp(Unreachable::kHost, 0);
  EXPECT_EQ(user()->failure(), Failure::unreachable);
}

TEST_F(Opening, ABurstEvictsNoHandshakeSinceItsPeerMayBeConnectedAlready) {
  settings.most_handshakes = 1;
  half_open();
  const uint32_t answered = first;
  after(24h);  // A pause.
  ++ends.remote.port;
  in({.flags = kSyn, .seq = 0});
  EXPECT_EQ(out(), Lines{});
  --ends.remote.port;
  first = answered;
  in({});
  EXPECT_EQ(users.all.size(), 1);
}

TEST_F(Opening, AHandshakeThatIsGivenUpIsReset) {
  half_open();
  Lines last;
  while (stack().deadline() != Time::max()) wait(), last = out();
  EXPECT_EQ(last, Lines{"R 1 ack 1"});
}

TEST_F(Opening, AFloodEvictsTheOldestHandshakeOnceThatIsUnansweredAndTakesBoundedMemory) {
  settings.most_handshakes = 8;
  const auto flood = [this](int count) {
    while (count-- > 0) {
      ++ends.remote.port;
      in({.flags = kSyn, .seq = 0});
    }
  };
  flood(8);
  const size_t when_full = memory.in_use;
  flood(992);
  out();
  for (const Duration gap : {1s, 2s}) after(gap);
  flood(1000);
  EXPECT_EQ(memory.in_use, when_full);
  EXPECT_EQ(stack().totals().evicted_handshakes, 1000);
  EXPECT_EQ(users.departed.front().remote.port, 6001);
  EXPECT_EQ(out().size(), 8);
  in({});
  EXPECT_EQ(users.all.size(), 1);
}

TEST_F(Opening, AReplayOfAFinishedConnectionDoesNotRepeatItsRequest) {
  half_open();
  in({.size = 5});
  in({.flags = kRst, .seq = 6});
  const uint32_t earlier = first;
  now += 1s;
  half_open();
  first = earlier;
  in({.size = 5});
  EXPECT_EQ(out(), Lines{"R 1"});
  EXPECT_EQ(users.all.size(), 1);
}

TEST_F(Opening, FirstNumbersFollowAClockFromAnOffsetOfTheEndsAndTheSecret) {
  const auto first_number = [this](Secret secret, uint16_t port, Duration later) {
    Stack other({.secret = secret});
    users.connect(other, {ends.local, {ends.remote.address, port}}, now + later);
    return std::get<Segment>(parse(other.next_packet(now + later)->bytes())).sequence;
  };
  const uint32_t base = first_number({1, 2}, 1, 0s);
  EXPECT_EQ(first_number({1, 2}, 1, 1s) - base, 250'000);
  EXPECT_GT(std::abs(static_cast<int32_t>(first_number({1, 3}, 1, 0s) - base)), 100'000);
  EXPECT_GT(std::abs(static_cast<int32_t>(first_number({1, 2}, 2, 0s) - base)), 100'000);
}

TEST(KeyedHash, IsSipHash) {
  const Secret key{0x0123456789abcdef, 42};
  const std::array<uint64_t, 2> words{7, UINT64_MAX};
  size_t size = sizeof(uint64_t);
  const std::array parameters{OSSL_PARAM_construct_size_t("size", &size), OSSL_PARAM_construct_end()};
  uint64_t expected = 0;
  ASSERT_NE(EVP_Q_mac(nullptr, "SIPHASH", nullptr, nullptr, parameters.data(), key.data(), sizeof key,
                      reinterpret_cast<const unsigned char*>(words.data()), sizeof words,
                      reinterpret_cast<unsigned char*>(&expected), sizeof expected, nullptr),
            nullptr);
  EXPECT_EQ(keyed_hash(key, words[0], words[1]), expected);
}

TEST_F(Opening, ChosenPortsDifferAndEndsInUseAreRefused) {
  std::set<uint16_t> ports;
  for (int count = 0; count < 5000; ++count)
    ports.insert(
        users.connect(stack(), {{ends.local.address, 0}, ends.remote}, now)->status().ends.local.port);
  EXPECT_EQ(ports.size(), 5000);
  EXPECT_EQ(stack().connect(user()->status().ends, user(), now).error(), Failure::ends_in_use);
}

TEST_F(Opening, AtTheLimitAHandshakeGivesWayButAnOpenConnectionDoesNot) {
  settings.most_connections = 1;
  half_open();
  ++ends.remote.port;
  establish();
  ++ends.remote.port;
  in({.flags = kSyn, .seq = 0});
  EXPECT_EQ(out(), Lines{});
  EXPECT_EQ(stack().connect(ends, user(), now).error(), Failure::no_room);
}

TEST_F(Opening, RunningOutOfMemoryAtAnyStepLeavesNothingBehind) {
  stack();
  for (int allowed = 0; stack().totals().connections == 0; ++allowed) {
    EXPECT_EQ(out(), Lines{});
    memory.refuses = [left = allowed]() mutable { return left-- <= 0; };
    in({.flags = kSyn, .seq = 0});
  }
  EXPECT_GE(stack().totals().dropped_for_memory, 3);
  EXPECT_EQ(out(), Lines{"S 0 ack 1"});
}

}  // namespace
}  // namespace keel::tcp
