// Token requests, and calls whose credentials change while they are open.
#include <gmock/gmock.h>

#include "sim/scenarios/calling.h"

namespace keel::sim {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

constexpr uint32_t kUnauthorized = 401;
constexpr CallOrder kKeyed{.keyed = true, .own_key = true};

class AskingForTokens : public Calling {
 protected:
  // The receiver has it, and answers after 8 s.
  uint32_t ask_slowly(const std::string& grant) {
    world.habits.call_prefix = fmt::format("grant_type={}&scope=", grant);
    const Duration usual = std::exchange(receiver.latency, 8s);
    const uint32_t order = call({});
    EXPECT_TRUE(within(kPromised, [&] { return asked() > 0; }));
    receiver.latency = usual;
    return order;
  }
  size_t asked() { return receiver.with_body(world.habits.call_prefix + '0').arrivals.size(); }
};

TEST_F(AskingForTokens, AFailoverResendsAClientsOwnGrant) {
  const uint32_t order = ask_slowly("client_credentials");
  A.crash();
  EXPECT_EQ(told(order), kPaid);
  EXPECT_EQ(asked(), 2);
}

TEST_F(AskingForTokens, AFailoverLeavesAnyOtherGrantToTheProgram) {
  const uint32_t order = ask_slowly("refresh_token");
  A.crash();
  EXPECT_EQ(told(order), kInDoubt);
  EXPECT_EQ(std::pair(asked(), count(EventKind::call_in_doubt)), std::pair(1UL, 0UL));
  EXPECT_TRUE(listed().empty());
  EXPECT_EQ(told(call({}, {&B, &C})), kPaid);
}

TEST_F(AskingForTokens, SoDoesABrokenConnection) {
  receiver.answers_to_lose = 1;
  EXPECT_EQ(told(ask_slowly("authorization_code")), kInDoubt);
  EXPECT_EQ(asked(), 1);
  EXPECT_EQ(told(call({})), kPaid);
}

TEST_F(AskingForTokens, AMoveLosesNoToken) {
  const uint32_t order = ask_slowly("refresh_token");
  ASSERT_TRUE(move_to(B));
  EXPECT_EQ(told(order), kPaid);
  EXPECT_EQ(asked(), 1);
}

class RenewingTokens : public Calling {
 protected:
  uint32_t pay_with(const std::string& token, std::vector<Host*> through = {}) {
    world.habits.call_headers = fmt::format("Authorization:Bearer {0}\nX-Signature:by {0}\n", token);
    return call(kKeyed, std::move(through));
  }
  // It may have run, and is being sent again.
  uint32_t pay_in_an_outage(uint32_t status = 503) {
    receiver.turns_away = 503;
    const uint32_t order = pay_with("old");
    EXPECT_TRUE(within(kPromised, [&] { return arrivals() > 0; }));
    receiver.turns_away = status;
    return order;
  }
  const std::vector<CallField>& last_fields() { return receiver.payment(0).arrivals.back().fields; }
};

TEST_F(RenewingTokens, ARetryGetsNo4xxWhileItsCallIsOpenOrOnceItHasRun) {
  const uint32_t first = pay_in_an_outage();
  EXPECT_EQ(told(pay_with("new")), kInDoubt);
  receiver.turns_away = 0;
  EXPECT_EQ(told(first), kPaid);
  EXPECT_EQ(told(pay_with("new")), kInDoubt);
  EXPECT_EQ(applied(), 1);
}

TEST_F(RenewingTokens, ARetryIsSentAfterARefusalThatNobodyRead) {
  receiver.turns_away = kUnauthorized;
  ASSERT_EQ(told(call({.keyed = true, .own_key = true, .gives_up = true})), kUnauthorized);
  wait(kPromptly);
  receiver.turns_away = 0;
  EXPECT_EQ(told(pay_with("new")), kPaid);
}

TEST_F(RenewingTokens, ResendsKeepTheFirstCredentialsIfTheyOnlyVary) {
  receiver.keyed_terms.varying_headers = {"Authorization"};
  pay_in_an_outage();
  const uint32_t retry = pay_with("new");
  wait(1s);
  receiver.turns_away = 0;
  EXPECT_EQ(told(retry), kPaid);
  EXPECT_THAT(last_fields(), Contains(CallField{"Authorization", "Bearer old"}));
}

TEST_F(RenewingTokens, A401ToThoseIsInDoubtAtOnce) {
  EXPECT_EQ(told(pay_in_an_outage(kUnauthorized), 1s), kInDoubt);
  EXPECT_THAT(listed().at(0).why, AllOf(HasSubstr("401"), HasSubstr("renewed_headers")));
  EXPECT_EQ(arrivals(), 2);
}

TEST_F(RenewingTokens, ButNotIfTheOutletSetsTheCredentials) {
  receiver.keyed_terms.own_headers = {"Authorization"};
  const uint32_t order = pay_in_an_outage(kUnauthorized);
  EXPECT_EQ(told(order, 3s), 0);
  receiver.turns_away = 0;
  EXPECT_EQ(told(order), kPaid);
}

TEST_F(RenewingTokens, ResendsTakeAllOfARetrysHeadersAtOnceAndThroughAFailover) {
  receiver.keyed_terms.renewed_headers = {"Authorization"};
  const uint32_t first = pay_in_an_outage(kUnauthorized);
  wait(60s);
  const size_t before = arrivals();
  ASSERT_TRUE(within(60s, [&] { return arrivals() > before; }));
  pay_with("new");
  wait(1s);
  EXPECT_THAT(last_fields(), Contains(CallField{"Authorization", "Bearer new"}));
  A.crash();
  receiver.turns_away = 0;
  EXPECT_EQ(told(first), kPaid);
  EXPECT_THAT(last_fields(), AllOf(Contains(CallField{"Authorization", "Bearer new"}),
                                   Contains(CallField{"X-Signature", "by new"})));
}

TEST_F(RenewingTokens, ARetrysHeadersWaitForTheirCheckpoint) {
  receiver.keyed_terms.renewed_headers = {"Authorization"};
  receiver.latency = 10ms;
  pay_in_an_outage();
  wait(50ms);
  const auto slow = hold(from(A) & (to(B) | to(C)) & a<Append>());
  const uint32_t retry = pay_with("new", {&A});
  wait(120ms);
  EXPECT_EQ(arrivals(), 1);
  receiver.turns_away = 0;
  lift(slow);
  EXPECT_EQ(told(retry), kPaid);
}

class HostsToken : public RenewingTokens {
 protected:
  HostsToken() { receiver.keyed_terms.client_id = "first"; }
};

TEST_F(HostsToken, WithNoneACallIsNotSentAndFreesItsKey) {
  receiver.gives_no_token = true;
  EXPECT_EQ(told(call(kKeyed), 1s), kNotSent);
  EXPECT_EQ(told(call({.payment = 1}), 1s), kNotSent);
  EXPECT_EQ(told(call({.payment = 2, .reads = true}), 1s), kNotSent);
  receiver.gives_no_token = false;
  EXPECT_EQ(told(call(kKeyed)), kPaid);
  EXPECT_EQ(generation(), 1);
}

TEST_F(HostsToken, WithNoneACallThatMayHaveRunWaitsForOne) {
  const uint32_t order = slow_call(kKeyed);
  receiver.gives_no_token = true;
  A.crash();
  EXPECT_EQ(told(order, 5s), 0);
  receiver.gives_no_token = false;
  EXPECT_EQ(told(order), kPaid);
  EXPECT_EQ(applied(), 1);
}

TEST_F(HostsToken, ACallThatMayHaveRunIsNotResentUnderAnotherClient) {
  const uint32_t order = slow_call(kKeyed);
  receiver.keyed_terms.client_id = "second";
  A.crash();
  EXPECT_EQ(told(order), kInDoubt);
  EXPECT_THAT(listed().at(0).why, HasSubstr("client was first"));
  EXPECT_EQ(arrivals(), 1);
}

TEST_F(HostsToken, ACallThatHasNeverLeftPassesToTheNewClientForGood) {
  receiver.down = true;
  const uint32_t order = call(kKeyed);
  wait(1s);
  receiver.keyed_terms.client_id = "second";
  receiver.latency = 8s;
  receiver.down = false;
  ASSERT_TRUE(within(kPromised, [&] { return arrivals() > 0; }));
  receiver.keyed_terms.client_id = "first";
  A.crash();
  EXPECT_EQ(told(order), kInDoubt);
  EXPECT_EQ(arrivals(), 1);
}

class CredentialsAtLevel8 : public AskingForTokens {
 protected:
  CredentialsAtLevel8() {
    world.leases.swap(kSealKey, world.leases.get(kSealKey).revision,
                      encode_seal({.cluster = 1, .level = kEighthLevel, .least = kEighthLevel}));
  }
};

TEST_F(CredentialsAtLevel8, LeaveNothingThatAnOlderHolderWouldResend) {
  receiver.keyed_terms.client_id = "first";
  EXPECT_EQ(told(call(kKeyed)), kNotSent);
  receiver.answers_to_lose = 1;
  EXPECT_EQ(told(ask_slowly("refresh_token")), kInDoubt);
  EXPECT_EQ(status().calls_in_doubt, 1);
}

}  // namespace
}  // namespace keel::sim
