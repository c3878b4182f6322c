// An operator gives up an open call.
#include <gmock/gmock.h>

#include "protocol/wire/reasons.h"
#include "sim/scenarios/calling.h"

namespace keel::sim {
namespace {

using Fate = GivenUp::Fate;

class GivingUp : public Calling {
 protected:
  void begin_to_give_up() {
    id = listed().at(0).id;
    holder().node().give_up_call("vm", id, [this](const Result<GivenUp>& given) { end = given.value(); });
  }
  std::optional<Fate> fate(Duration patience = 10s) {
    within(patience, [&] { return end.has_value(); });
    return end ? std::optional(end->fate) : std::nullopt;
  }
  Result<GivenUp> again() {
    return ask<GivenUp>([&](auto done) { holder().node().give_up_call("vm", id, std::move(done)); });
  }

  CallId id;
  std::optional<GivenUp> end;
};

TEST_F(GivingUp, AnswersOnceTheDoubtIsCommitted) {
  receiver.turns_away = 503;
  const uint32_t order = call({.keyed = true});
  wait(10s);
  id = listed().at(0).id;
  const auto slow = hold(from(A) & (to(B) | to(C)) & a<Append>());
  A.node().give_up_call("vm", id, [this](const Result<GivenUp>& given) { end = given.value(); });
  EXPECT_EQ(fate(100ms), std::nullopt);
  lift(slow);
  ASSERT_EQ(fate(kPromptly), Fate::in_doubt);
  A.crash();
  receiver.turns_away = 0;
  wait(60s);
  EXPECT_EQ(std::pair(told(order), applied()), std::pair(kInDoubt, 0UL));
  EXPECT_THAT(listed().at(0).why, testing::HasSubstr("given it up"));
  EXPECT_EQ(again().value().fate, Fate::in_doubt);
}

TEST_F(GivingUp, WaitsForTheRunningAttempt) {
  receiver.turns_away = 503;
  slow_call({.keyed = true}, 5s);
  begin_to_give_up();
  EXPECT_EQ(fate(4s), std::nullopt);
  EXPECT_EQ(fate(2s), Fate::in_doubt);
  EXPECT_EQ(arrivals(), 1);
  EXPECT_TRUE(resolve(Resolution::not_sent));
}

TEST_F(GivingUp, AnOutcomeOfThatAttemptStandsEvenThroughAFailover) {
  receiver.turns_away = 400;
  const uint32_t order = slow_call({.keyed = true}, 5s);
  receiver.turns_away = 0;
  begin_to_give_up();
  ASSERT_EQ(fate(), Fate::answered);
  A.crash();
  wait(10s);
  EXPECT_EQ(std::tuple(end->status, told(order), applied()), std::tuple(400, 400, 0));
  EXPECT_TRUE(again().error().is(reason::kNotOpen));
}

TEST_F(GivingUp, WaitsForAnEarlierHoldersAttemptToo) {
  const uint32_t order = slow_call({.keyed = true});
  ASSERT_TRUE(move_to(B));
  begin_to_give_up();
  EXPECT_EQ(fate(), Fate::answered);
  EXPECT_EQ(told(order), kPaid);
}

TEST_F(GivingUp, RevokesThePermitOfAnAttemptThatHasYetToLeave) {
  receiver.dial_takes = 1s;
  const uint32_t order = call({.keyed = true});
  wait(kPromptly);
  begin_to_give_up();
  EXPECT_EQ(fate(), Fate::not_sent);
  EXPECT_EQ(std::pair(told(order), arrivals()), std::pair(kNotSent, 0UL));
}

TEST_F(GivingUp, EndsACallOfAStoppedVm) {
  receiver.down = true;
  call({});
  wait(1s);
  operate.set_running("vm", false);
  wait(1s);
  begin_to_give_up();
  EXPECT_EQ(fate(), Fate::not_sent);
  receiver.down = false;
  wait(10s);
  EXPECT_EQ(arrivals(), 0);
}

TEST_F(GivingUp, LeavesNoReadInDoubt) {
  receiver.down = true;
  const uint32_t order = call({.reads = true});
  wait(1s);
  begin_to_give_up();
  EXPECT_EQ(fate(), Fate::dropped);
  EXPECT_EQ(told(order), kInDoubt);
  EXPECT_TRUE(listed().empty());
}

}  // namespace
}  // namespace keel::sim
