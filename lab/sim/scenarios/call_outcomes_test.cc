// Which answers end a call, and how its outcome survives the holder that had it.
#include "protocol/wire/reasons.h"
#include "sim/scenarios/calling.h"

namespace keel::sim {
namespace {

constexpr uint32_t kBadGateway = 502;

using CallOutcomes = Calling;

TEST_F(CallOutcomes, AfterA5xxAKeyKeepsItsFirstTime) {
  receiver.keyed_terms.key_lifetime = 20s;
  receiver.turns_away = kBadGateway;
  const CallOrder keyed{.keyed = true, .own_key = true};
  const uint32_t first = slow_call(keyed, 10ms);
  receiver.down = true;
  receiver.turns_away = 0;
  wait(1s);
  const uint32_t retry = call(keyed);
  wait(25s);
  receiver.down = false;
  EXPECT_EQ(std::pair(told(first), told(retry)), std::pair(kInDoubt, kInDoubt));
  EXPECT_EQ(arrivals(), 1);
}

TEST_F(CallOutcomes, AnOutageBehindAProxyLeavesFewCallsWithoutKeysInDoubt) {
  receiver.turns_away = kBadGateway;
  EXPECT_EQ(told(call({})), kInDoubt);
  std::vector<uint32_t> orders;
  for (uint32_t payment = 1; payment <= 60; ++payment) orders.push_back(call({.payment = payment}));
  wait(20s);
  const size_t doubts = status().calls_in_doubt;
  EXPECT_LE(doubts, 9);
  receiver.turns_away = 0;
  const size_t paid =
      std::ranges::count_if(orders, [this](uint32_t order) { return told(order, 40s) == kPaid; });
  EXPECT_EQ(paid + doubts, 61);
}

TEST_F(CallOutcomes, ACallThatNeverHadAConnectionSurvivesAFailover) {
  ASSERT_EQ(told(call({})), kPaid);
  receiver.down = true;
  const uint32_t at_once = call({.payment = 1});
  wait(2s);
  const uint32_t later = call({.payment = 2});
  wait(1s);
  A.lose_power();
  receiver.down = false;
  EXPECT_EQ(std::pair(told(at_once), told(later)), std::pair(kPaid, kPaid));
}

TEST_F(CallOutcomes, APrimaryThatIsCutOffReportsWhatItsGuestHadTaken) {
  const uint32_t order = slow_call({}, 100ms);
  const auto cut = drop(touching(A));
  wait(10s);
  ASSERT_EQ(told(order), kInDoubt);
  lift(cut);
  wait(5s);
  const Result<> resolved = resolve(Resolution::not_sent);
  EXPECT_TRUE(!resolved && resolved.error().is(reason::kWasAnswered));
}

TEST_F(CallOutcomes, ALateReportOfNoAnswerAllowsNotSent) {
  receiver.turns_away = kBadGateway;
  const uint32_t order = slow_call({}, 100ms);
  const auto cut = drop(touching(A));
  wait(10s);
  ASSERT_EQ(told(order), kInDoubt);
  lift(cut);
  wait(5s);
  EXPECT_TRUE(resolve(Resolution::not_sent));
}

TEST_F(CallOutcomes, ASuccessorWaitsForTheReportOfAPrimaryThatLives) {
  const uint32_t order = slow_call({}, 12s);
  const auto cut = drop(touching(A));
  ASSERT_TRUE(within(kPromised, [&] { return running_on() != nullptr && running_on() != &A; }));
  lift(cut);
  EXPECT_EQ(told(order, 15s), kPaid);
}

TEST_F(CallOutcomes, TheDoubtComesWithinASecondOfTheSendersDeath) {
  wait(6s);  // Leases are short by then.
  const uint32_t plain = slow_call({});
  const uint32_t keyed = slow_call({.payment = 1, .keyed = true}, 200ms);
  A.lose_power();
  EXPECT_EQ(told(plain, 1s), kInDoubt);
  EXPECT_EQ(told(keyed, 200ms), kPaid);
  EXPECT_EQ(std::pair(arrivals(), applied(1)), std::pair(size_t{1}, size_t{1}));
}

TEST_F(CallOutcomes, ASenderWhoseDaemonHasRestartedIsNotAwaitedForLong) {
  const uint32_t order = slow_call({});
  A.crash();
  A.start();
  ASSERT_TRUE(within(kPromised, [&] { return running_on() != nullptr; }));
  EXPECT_EQ(told(order, 1s), kInDoubt);
}

TEST_F(CallOutcomes, ASenderThatLivesIsAwaitedThoughItsReportsAreHeldUp) {
  const uint32_t order = slow_call({}, 2s);
  ASSERT_TRUE(move_to(B));
  wait(300ms);
  const auto jam = hold(a<CallReport>());
  wait(3s);
  lift(jam);
  EXPECT_EQ(told(order), kPaid);
}

TEST_F(CallOutcomes, ASenderThatDiesAfterAMoveIsAwaitedForASecond) {
  const uint32_t order = slow_call({});
  ASSERT_TRUE(move_to(B));
  wait(300ms);
  A.lose_power();
  EXPECT_EQ(told(order, 1s), kInDoubt);
}

TEST_F(CallOutcomes, SoIsOneWhoseDaemonRestartsAfterAMove) {
  const uint32_t order = slow_call({});
  ASSERT_TRUE(move_to(B));
  wait(300ms);
  A.crash();
  A.start();
  EXPECT_EQ(told(order, 1s), kInDoubt);
}

TEST_F(CallOutcomes, MovesAwayFromAllWhoKnewTheSenderLeaveNoDoubt) {
  const uint32_t order = slow_call({}, 14s);
  for (Host* host : {&D, &E, &B, &D, &E}) {
    ASSERT_TRUE(move_to(*host));
    wait(1300ms);
  }
  EXPECT_EQ(told(order, 14s), kPaid);
}

// A service with two places, both held by requests that wait for a bank without keys.
class HeldPlaces : public Calling {
 protected:
  void SetUp() override {
    world.habits.relays = true;
    launch(name, {A.name, B.name, C.name});
    wait(6s);
    receiver.latency = 8s;
    for (int place = 0; place < 2; ++place) clients.send(name, {.kind = Order::Kind::relay}, {&D});
    wait(1s);
    waiting = &clients.send(name, {.kind = Order::Kind::echo}, {&D});
    ASSERT_FALSE(answered(*waiting, 1s));
  }

  const std::string name = fmt::format("{}0", kRing);
  const Request* waiting = nullptr;
};

TEST_F(HeldPlaces, AreGivenUpWhileTheirCallsWaitForADeadSender) {
  A.lose_power();
  EXPECT_TRUE(answered(*waiting, kPromised));
  EXPECT_EQ(count(EventKind::call_in_doubt), 0);
  EXPECT_TRUE(within(1s, [&] { return !clients.first_open(); }));
}

TEST_F(HeldPlaces, StayHeldThroughAMove) {
  operate.move(name, B.name);
  EXPECT_FALSE(answered(*waiting, 3s));
  EXPECT_EQ(vm(name).record().holder, B.name);
  EXPECT_TRUE(answered(*waiting, 8s));
  EXPECT_EQ(count(EventKind::call_in_doubt), 0);
}

TEST_F(CallOutcomes, LargeReportsTakeTurns) {
  constexpr size_t kCalls = 40;
  receiver.response_bytes = 100 * KiB;
  std::vector<uint32_t> orders;
  for (uint32_t payment = 0; payment < kCalls; ++payment) orders.push_back(slow_call({.payment = payment}));
  ASSERT_TRUE(move_to(B));
  size_t large = 0;
  const auto counted = drop([&](const Packet& packet) {
    const auto* report = packet.as<CallReport>();
    large += report != nullptr && !report->attempt.response.empty() ? 1 : 0;
    return packet.as<CallReportTaken>() != nullptr;
  });
  wait(15s);
  lift(counted);
  EXPECT_LT(large, kCalls);
  for (const uint32_t order : orders) EXPECT_EQ(told(order), kPaid);
}

class SuspendedHost : public Calling, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(KnowingItOrNot, SuspendedHost, testing::Bool());

TEST_P(SuspendedHost, MakesNoKeyLookYoung) {
  receiver.keyed_terms.key_lifetime = 20s;
  const uint32_t order = slow_call({.keyed = true});
  C.freeze();
  A.lose_power();
  if (GetParam()) B.lose_power();  // No other clock is left to show the time.
  wait(30s);
  C.have_slept(29s, GetParam());
  C.wake();
  if (GetParam()) world.heal();
  EXPECT_EQ(told(order, 20s), kInDoubt);
  EXPECT_EQ(applied(), 1);
}

}  // namespace
}  // namespace keel::sim
