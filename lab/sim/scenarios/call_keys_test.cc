// For how long a VM keeps its calls' keys and responses, most of which are in pages.
#include "protocol/limits.h"
#include "sim/scenarios/calling.h"

namespace keel::sim {
namespace {

constexpr uint32_t kMoreThanTheJournalKeeps = limits::kRememberedCalls + 64;

class CallKeys : public Calling {
 protected:
  using Calling::Calling;

  void pay_others(uint32_t count) {
    for (const uint32_t end = next_payment_ + count; next_payment_ < end;) {
      std::vector<uint32_t> orders;
      while (orders.size() < 64 && next_payment_ < end)
        orders.push_back(call({.payment = next_payment_++, .own_key = true}, {&holder()}));
      for (const uint32_t order : orders) ASSERT_EQ(told(order), kPaid);
    }
  }

  size_t far_pages(Host& host) {
    size_t count = 0;
    const auto look = [&](uint32_t page, std::string_view) {
      count += ImageSizes::is_far(Space::state, page) ? 1 : 0;
    };
    EXPECT_TRUE(read_image(host.store(), vm().record().id, Space::state, look));
    return count;
  }

 private:
  uint32_t next_payment_ = 100;
};

TEST_F(CallKeys, OutlastAnyNumberOfLaterCallsAndReachANewReplica) {
  const CallOrder plain{.payment = 1, .own_key = true};
  const CallOrder keyed{.payment = 2, .keyed = true, .own_key = true};
  for (const CallOrder& each : {plain, keyed}) ASSERT_EQ(told(call(each)), kPaid);
  pay_others(kMoreThanTheJournalKeeps);
  wait(10s);
  operate.set_hosts("vm", {A.name, B.name, D.name});
  wait(kPromptly);
  ASSERT_EQ(recover(), "");
  ASSERT_TRUE(move_to(D));
  EXPECT_EQ(told(call(plain)), kConflict);
  EXPECT_NE(told(call(keyed)), 0);
  EXPECT_EQ(arrivals(1) + applied(2), 2);
  pay_others(64);
}

TEST_F(CallKeys, FetchAResponseAgainOnlyWhileTheServiceSurelyKnowsThem) {
  receiver.keyed_terms.key_lifetime = 60s;
  const auto keyed = [](uint32_t payment) {
    return CallOrder{.payment = payment, .keyed = true, .own_key = true};
  };
  for (const uint32_t payment : {1, 2}) ASSERT_EQ(told(call(keyed(payment))), kPaid);
  pay_others(kMoreThanTheJournalKeeps);
  wait(kPromptly);
  A.crash();
  EXPECT_EQ(told(call(keyed(1), {&B, &C})), kPaid);
  receiver.down = true;
  const uint32_t retry = call(keyed(2), {&B, &C});
  wait(70s);
  receiver.down = false;
  EXPECT_EQ(told(retry), kConflict);
  EXPECT_EQ(applied(1) + applied(2), 2);
  EXPECT_EQ(status().calls_in_doubt, 0);
}

TEST_F(CallKeys, AreFreeOnceTheirLifetimeHasPassed) {
  receiver.keyed_terms.key_lifetime = 30s;
  const CallOrder keyed{.keyed = true, .own_key = true};
  ASSERT_EQ(told(call(keyed)), kPaid);
  pay_others(kMoreThanTheJournalKeeps);
  wait(35s);
  EXPECT_EQ(told(call(keyed)), kPaid);
  EXPECT_EQ(applied(), 2);
}

// Whether the journal or the table has the key at the retry, and then at the end.
class KeyOwedAgain : public CallKeys, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(InEitherPlace, KeyOwedAgain, testing::Bool());

TEST_P(KeyOwedAgain, LastsAWholeLifetimeFromThen) {
  receiver.keyed_terms.key_lifetime = 60s;
  const CallOrder keyed{.keyed = true, .own_key = true};
  ASSERT_EQ(told(call(keyed)), kPaid);
  if (GetParam()) pay_others(kMoreThanTheJournalKeeps);
  wait(40s);
  ASSERT_EQ(told(call(keyed)), GetParam() ? kConflict : kPaid);
  pay_others(kMoreThanTheJournalKeeps);
  wait(40s);
  EXPECT_EQ(told(call(keyed)), kConflict);
  EXPECT_EQ(applied(), 1);
}

TEST_F(CallKeys, FetchAResponseAgainOnlyForTheSameAccount) {
  receiver.keyed_terms.varying_headers = {"Authorization"};
  receiver.keyed_terms.client_id = "first";
  const auto pay = [&](uint32_t payment, const char* token) {
    world.habits.call_headers = fmt::format("Authorization:{}\n", token);
    return told(call({.payment = payment, .keyed = true, .own_key = true}));
  };
  for (const uint32_t payment : {1, 2, 3, 4}) ASSERT_EQ(pay(payment, "alice"), kPaid);
  pay_others(kMoreThanTheJournalKeeps);
  EXPECT_EQ(std::pair(pay(1, "alice"), pay(2, "bob")), std::pair(kPaid, kInDoubt));
  receiver.keyed_terms.renewed_headers = {"Authorization"};
  EXPECT_EQ(pay(3, "alice-again"), kPaid);
  receiver.keyed_terms.client_id = "second";
  EXPECT_EQ(pay(4, "alice"), kInDoubt);
  EXPECT_EQ(std::tuple(arrivals(1), arrivals(2), arrivals(3), arrivals(4)), std::tuple(2, 1, 2, 1));
}

TEST_F(CallKeys, ARetryWithOtherHeadersGetsNo4xxFromTheTableEither) {
  ASSERT_EQ(told(call({.own_key = true})), kPaid);
  pay_others(kMoreThanTheJournalKeeps);
  world.habits.call_headers = "X-Pass:new\n";
  EXPECT_EQ(told(call({.own_key = true})), kInDoubt);
  EXPECT_EQ(arrivals(), 1);
}

TEST_F(CallKeys, ASlowCallKeepsItsResponseAsLongAsAnyOther) {
  const uint32_t slow = slow_call({.own_key = true}, 20s);
  pay_others(kMoreThanTheJournalKeeps);
  ASSERT_EQ(told(slow, 20s), kPaid);
  EXPECT_EQ(told(call({.own_key = true})), kPaid);
  EXPECT_EQ(arrivals(), 1);
}

TEST_F(CallKeys, UnreadResponsesWaitInPagesWhichTheyThenGiveBack) {
  constexpr uint32_t kUnread = 30;
  receiver.response_bytes = 1 * MiB;
  for (uint32_t payment = 0; payment < kUnread; ++payment)
    ASSERT_EQ(told(call({.payment = payment, .own_key = true, .gives_up = true})), kPaid);
  wait(1s);
  ASSERT_TRUE(move_to(B));
  // The oldest stays unread for longest, and must not keep the others' pages.
  for (uint32_t payment = 1; payment < kUnread; ++payment)
    EXPECT_EQ(told(call({.payment = payment, .own_key = true})), kPaid);
  wait(10s);
  EXPECT_LT(far_pages(B) * kPageSize, 18 * MiB);
  EXPECT_EQ(told(call({.own_key = true})), kPaid);
  for (uint32_t payment = 0; payment < kUnread; ++payment) EXPECT_EQ(arrivals(payment), 1);
}

class BusyCaller : public CallKeys {
 protected:
  BusyCaller() : CallKeys({.habits = {.never_rests = true}}) {}
};

TEST_F(BusyCaller, IsNeverRefusedForTheOutcomesThatItHasRead) { pay_others(limits::kOwedCalls + 128); }

}  // namespace
}  // namespace keel::sim
