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
