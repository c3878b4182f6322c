// Calls to HTTP outlets. Each script is a schedule that would pay twice, or lose a call, without some rule.
#include <gmock/gmock.h>

#include "protocol/wire/reasons.h"
#include "sim/nemesis.h"
#include "sim/scenarios/calling.h"

namespace keel::sim {
namespace {

using testing::HasSubstr;

TEST_F(Calling, EveryKindWaitsForItsCheckpoint) {
  const auto slow = hold(from(A) & (to(B) | to(C)) & a<Append>());
  const std::array orders{call({.payment = 1}, {&A}), call({.payment = 2, .keyed = true}, {&A}),
                          call({.payment = 3, .reads = true}, {&A})};
  wait(100ms);
  EXPECT_GT(status().open_calls, 0);
  EXPECT_EQ(arrivals(1) + arrivals(2) + arrivals(3), 0);
  lift(slow);
  for (const uint32_t order : orders) EXPECT_EQ(told(order), kPaid);
}

TEST_F(Calling, AStuckCallHoldsUpNoOther) {
  const uint32_t stuck = slow_call({});
  EXPECT_EQ(told(call({.payment = 1}), kPromptly), kPaid);
  EXPECT_EQ(told(stuck), kPaid);
}

TEST_F(Calling, TheFirstAnswerIsTheOutcomeWhateverItsStatus) {
  receiver.turns_away = 429;
  EXPECT_EQ(told(call({.keyed = true})), 429);
  EXPECT_EQ(arrivals(), 1);
}

TEST_F(Calling, ACallThatFindsNoConnectionWaitsEvenBeyondItsKeysLifetime) {
  receiver.keyed_terms.key_lifetime = 4s;
  receiver.down = true;
  const std::array orders{call({}), call({.payment = 1, .keyed = true})};
  wait(10s);
  EXPECT_THAT(status().reason, HasSubstr("calls wait for the outlet"));
  receiver.down = false;
  for (const uint32_t order : orders) EXPECT_EQ(told(order), kPaid);
}

TEST_F(Calling, APrimaryThatCannotConnectHandsOverToOneThatCan) {
  receiver.cut_off = {A.name, B.name};
  EXPECT_EQ(told(call({})), kPaid);
  EXPECT_EQ(running_on(), &C);
  EXPECT_EQ(generation(), 2);
}

TEST_F(Calling, WithoutKeysABrokenConnectionLeavesItInDoubtUntilResolved) {
  receiver.answers_to_lose = 1;
  EXPECT_EQ(told(call({})), kInDoubt);
  A.crash();
  EXPECT_EQ(told(call({}, {&B, &C})), kConflict);
  EXPECT_EQ(status().calls_in_doubt, 1);
  EXPECT_EQ(arrivals(), 1);
  EXPECT_TRUE(resolve(Resolution::sent));
  EXPECT_EQ(status().calls_in_doubt, 0);
}

TEST_F(Calling, AFailoverResendsOnlyReadsAndCallsWithKeys) {
  const uint32_t plain = slow_call({.payment = 1});
  const uint32_t keyed = slow_call({.payment = 2, .keyed = true});
  const uint32_t read = slow_call({.payment = 3, .reads = true});
  A.crash();
  EXPECT_EQ(std::tuple(told(plain), told(keyed), told(read)), std::tuple(kInDoubt, kPaid, kPaid));
  EXPECT_EQ(std::tuple(arrivals(1), arrivals(2), arrivals(3)), std::tuple(1, 2, 2));
  EXPECT_EQ(applied(2), 1);
  EXPECT_EQ(receiver.payment(2).arrivals[1].key.size(), 36);
}

class ResendAnswered : public Calling, public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(With, ResendAnswered, testing::Values(401, 409, 429, 500));

TEST_P(ResendAnswered, IsTriedAgainNoSoonerThanItWasTold) {
  const uint32_t order = slow_call({.keyed = true});
  receiver.turns_away = GetParam();
  receiver.retry_after = 3s;
  A.crash();
  EXPECT_EQ(told(order, 6s), 0);
  receiver.turns_away = 0;
  EXPECT_EQ(told(order), kPaid);
  const auto& all = receiver.payment(0).arrivals;
  ASSERT_GE(all.size(), 3);
  for (size_t next = 2; next < all.size(); ++next) EXPECT_GE(all[next].at - all[next - 1].at, 3s);
  EXPECT_EQ(applied(), 1);
}

TEST_F(Calling, AWaitOfADayIsCutShort) {
  receiver.turns_away = 503;
  receiver.retry_after = 24h;
  const uint32_t order = call({.keyed = true});
  wait(1s);
  receiver.turns_away = 0;
  EXPECT_EQ(told(order, 11min), kPaid);
}

TEST_F(Calling, TheCallsThatAnOutageHasHeldUpDoNotAllLeaveAtOnce) {
  constexpr uint32_t kCalls = 600;
  receiver.turns_away = 503;
  for (uint32_t payment = 1; payment <= kCalls; ++payment) call({.payment = payment, .keyed = true});
  wait(20s);
  receiver.turns_away = 0;
  ASSERT_EQ(told(call({.keyed = true})), kPaid);
  wait(1s);
  std::set<Duration> times;
  for (uint32_t payment = 1; payment <= kCalls; ++payment) {
    ASSERT_EQ(applied(payment), 1);
    times.insert(receiver.payment(payment).arrivals.back().at);
  }
  EXPECT_GT(*times.rbegin() - *times.begin(), 80ms);
}

TEST_F(Calling, AFailoverDoesNotCutShortAWaitThatTheServiceAskedFor) {
  receiver.turns_away = 503;
  receiver.retry_after = 20s;
  const uint32_t order = call({.keyed = true});
  wait(8s);
  receiver.turns_away = 0;
  A.crash();
  EXPECT_EQ(told(call({.payment = 1, .keyed = true}, {&B, &C})), kPaid);
  EXPECT_EQ(told(order, 15s), kPaid);
  const auto& all = receiver.payment(0).arrivals;
  ASSERT_EQ(all.size(), 2);
  EXPECT_GE(all[1].at - all[0].at, 19s);
}

TEST_F(Calling, TheFirstSuccessAfterAnOutageEndsTheOthersWaits) {
  receiver.turns_away = 503;
  const uint32_t order = call({.keyed = true});
  wait(60s);
  const size_t before = arrivals();
  ASSERT_TRUE(within(60s, [&] { return arrivals() > before; }));
  receiver.turns_away = 0;
  wait(kPromptly);
  EXPECT_EQ(told(call({.payment = 1, .keyed = true})), kPaid);
  EXPECT_EQ(told(order, 1s), kPaid);
}

TEST_F(Calling, ACallThatFailsAloneIsNotResentAtEachSuccessOfAnother) {
  receiver.always_fails = "0";
  call({.keyed = true});
  for (uint32_t payment = 1; payment <= 200; ++payment) {
    ASSERT_EQ(told(call({.payment = payment, .keyed = true})), kPaid);
    wait(100ms);
  }
  EXPECT_LT(arrivals(), 15);
}

TEST_F(Calling, AStatusThatIsDeclaredFinalEndsAResend) {
  receiver.turns_away = FakeReceiver::kDeclined;
  receiver.answers_to_lose = 1;
  EXPECT_EQ(told(call({.keyed = true})), FakeReceiver::kDeclined);
  EXPECT_EQ(arrivals(), 2);
}

TEST_F(Calling, AKeysAgeCountsThroughMovesAndFailovers) {
  receiver.keyed_terms.key_lifetime = 40s;
  receiver.answers_to_lose = SIZE_MAX;
  const uint32_t order = call({.keyed = true});
  wait(6s);
  ASSERT_TRUE(move_to(D));
  wait(6s);
  D.crash();
  EXPECT_EQ(told(order, 4s), 0);
  EXPECT_EQ(told(order), kInDoubt);
  const auto& all = receiver.payment(0).arrivals;
  EXPECT_EQ(all.back().from, holder().name);
  EXPECT_LE(world.sim.now() - all.front().at, 20s + kPromptly);
  EXPECT_EQ(listed().at(0).key, all.front().key);
}

TEST_F(Calling, AKeyWhoseAgeNoClockCanBoundIsNotSentAgain) {
  const uint32_t order = slow_call({.keyed = true});
  for (Host& host : world.hosts) host.lose_power();
  for (Host& host : world.hosts) host.start();
  EXPECT_EQ(told(order), kInDoubt);
  EXPECT_EQ(arrivals(), 1);
}

// B takes the VM by a move, and crashes before it has read all the members' clocks.
class BriefHolder : public Calling {
 protected:
  void reboot(Host& host) {
    host.lose_power();
    host.start();
    wait(3s);
    ASSERT_TRUE(world.poll_until([&] { return world.fully_protected(vm()); }, 10s));
  }
  void hold_briefly(Match unheard) {
    const auto deaf = drop(std::move(unheard) & a<HeartbeatAnswer>());
    ASSERT_TRUE(move_to(B));
    wait(kPromptly);
    B.lose_power();
    lift(deaf);
  }
};

TEST_F(BriefHolder, LeavesNoUnsentCallWithAKeyInDoubt) {
  reboot(B);
  receiver.down = true;
  const uint32_t order = call({.keyed = true});
  wait(1s);
  hold_briefly(to(B));
  receiver.down = false;
  EXPECT_EQ(told(order), kPaid);
  EXPECT_EQ(applied(), 1);
}

TEST_F(BriefHolder, LeavesNoSentCallWithAKeyInDoubt) {
  const uint32_t order = slow_call({.keyed = true}, 20s);
  hold_briefly(to(B));
  EXPECT_EQ(told(order, 30s), kPaid);
  EXPECT_EQ(applied(), 1);
}

TEST_F(BriefHolder, KeepsTheReadingOfAMemberThatItHasNotHeard) {
  const uint32_t order = slow_call({.keyed = true}, 20s);
  hold_briefly(from(C) & to(B));
  A.lose_power();
  for (Host* host : {&A, &B}) host->start();
  EXPECT_EQ(told(order, 30s), kPaid);
  EXPECT_EQ(applied(), 1);
}

class BriefHolderAgain : public BriefHolder, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(EitherBackup, BriefHolderAgain, testing::Bool());

TEST_P(BriefHolderAgain, AgesNoKeyByAReadingFromItsEarlierTurn) {
  receiver.keyed_terms.key_lifetime = 40s;
  for (Host* next : {&B, &A}) {
    ASSERT_TRUE(move_to(*next));
    wait(1s);
  }
  wait(30s);
  drop(from(GetParam() ? A : C) & to(B) & a<HeartbeatAnswer>());
  ASSERT_TRUE(move_to(B));
  const uint32_t order = slow_call({.keyed = true}, 1s);
  B.lose_power();
  world.leases.cut_off = {(GetParam() ? C : A).name};  // So the one that it has not heard takes over.
  const auto deaf = drop(a<HeartbeatAnswer>());
  ASSERT_TRUE(within(5s, [&] { return running_on() == (GetParam() ? &A : &C); }));
  lift(deaf);
  EXPECT_EQ(told(order), kPaid);
  EXPECT_EQ(applied(), 1);
}

TEST_F(Calling, ARepeatWithTheProgramsKeyJoinsTheFirstEvenWithoutKeysAtTheOutlet) {
  slow_call({.own_key = true, .gives_up = true}, 2s);
  call({.own_key = true, .gives_up = true});
  wait(kPromptly);
  EXPECT_EQ(told(call({.own_key = true})), kPaid);
  wait(kPromptly);
  A.crash();
  EXPECT_EQ(told(call({.own_key = true}, {&B, &C})), kPaid);
  EXPECT_EQ(arrivals(), 1);
}

TEST_F(Calling, LargeResponsesPushOutAnEarlierOneButNotItsKey) {
  const CallOrder plain{.payment = 100, .own_key = true};
  const CallOrder keyed{.payment = 101, .keyed = true, .own_key = true};
  for (const CallOrder& each : {plain, keyed}) EXPECT_EQ(told(call(each)), kPaid);
  receiver.response_bytes = 1 * MiB;
  for (uint32_t payment = 0; payment < 6; ++payment)
    EXPECT_EQ(told(call({.payment = payment, .own_key = true})), kPaid);
  wait(1s);
  EXPECT_EQ(told(call(plain)), kConflict);
  EXPECT_EQ(told(call(keyed)), kPaid);
  EXPECT_EQ(arrivals(100) + applied(101), 2);
}

TEST_F(Calling, AKeyWhoseFailureTheProgramHasHadIsSentAnew) {
  receiver.turns_away = 429;
  EXPECT_EQ(told(call({.own_key = true})), 429);
  receiver.turns_away = 0;
  EXPECT_EQ(told(call({.own_key = true})), kPaid);
}

TEST_F(Calling, ARepeatOfAKeyInDoubtGoesOnlyIfTheCallWasNotSent) {
  for (const auto& [payment, resolution, then] :
       {std::tuple(1U, Resolution::sent, kConflict), {2U, Resolution::not_sent, kPaid}}) {
    const CallOrder order{.payment = payment, .own_key = true};
    receiver.turns_away = resolution == Resolution::sent ? 0 : 500;
    receiver.answers_to_lose = 1;
    EXPECT_EQ(told(call(order)), kInDoubt);
    receiver.turns_away = 0;
    EXPECT_EQ(told(call(order)), kInDoubt);
    EXPECT_TRUE(resolve(resolution));
    EXPECT_EQ(told(call(order)), then);
    EXPECT_EQ(applied(payment), 1);
  }
}

TEST_F(Calling, CallsThatWereResolvedAsSentNeverShutOutNewOnes) {
  constexpr uint32_t kAtOnce = 64;
  constexpr uint32_t kAll = limits::kOwedCalls + kAtOnce;
  receiver.answers_to_lose = kAll + 1;
  EXPECT_EQ(told(call({.payment = kAll, .own_key = true})), kInDoubt);
  for (uint32_t next = 0; next < kAll;) {
    for (uint32_t i = 0; i < kAtOnce; ++i) call({.payment = next++, .own_key = true}, {&A});
    ASSERT_TRUE(world.poll_until([&] { return status().calls_in_doubt == kAtOnce + 1; }, 10s));
    const std::vector<ListedCall> calls = listed();
    for (const ListedCall& each : calls | std::views::drop(1))
      A.node().resolve_call("vm", each.id, Resolution::sent, [](const Result<>& done) { EXPECT_TRUE(done); });
  }
  EXPECT_TRUE(resolve(Resolution::sent));
  ASSERT_TRUE(move_to(B));
  EXPECT_EQ(told(call({.payment = kAll + 1, .own_key = true})), kPaid);
  // The oldest call was resolved last.
  for (const uint32_t payment : {kAll, 2 * kAtOnce, kAll - 1}) {
    EXPECT_EQ(told(call({.payment = payment, .own_key = true})), kConflict);
    EXPECT_EQ(arrivals(payment), 1);
  }
}

TEST_F(Calling, AnOutletThatIsFullOfDoubtsRefusesCallsAndHoldsUpNoOther) {
  constexpr uint32_t kShare = 4096 / 4;  // The program has four outlets.
  receiver.answers_to_lose = kShare;
  for (uint32_t payment = 0; payment < kShare; ++payment)
    ASSERT_EQ(told(call({.payment = payment})), kInDoubt);
  EXPECT_EQ(told(call({.payment = kShare})), kNotSent);
  EXPECT_EQ(arrivals(kShare), 0);
  EXPECT_EQ(told(call({.payment = kShare + 1, .keyed = true})), kPaid);
  EXPECT_TRUE(resolve(Resolution::sent));
  EXPECT_EQ(told(call({.payment = kShare})), kPaid);
}

TEST_F(Calling, AnEqualCallWithoutAKeyIsRefusedOnlyIfNobodyAwaitsTheFirst) {
  slow_call({.payment = 1, .keyed = true});
  EXPECT_EQ(told(call({.payment = 1, .keyed = true})), kPaid);
  EXPECT_EQ(applied(1), 2);

  const uint32_t left = slow_call({.keyed = true, .gives_up = true}, 1s);
  EXPECT_EQ(told(call({.keyed = true})), kConflict);
  ASSERT_EQ(told(left), kPaid);
  ASSERT_TRUE(move_to(B));
  EXPECT_EQ(told(call({.keyed = true})), kConflict) << "its outcome is owed";
  EXPECT_EQ(arrivals(), 1);
}

TEST_F(Calling, NotSentNeedsWordFromAHostThatFrozeBeforeItsWrite) {
  receiver.after_permit = [&] { A.freeze(); };
  EXPECT_EQ(told(call({}, {&B, &C})), kInDoubt);
  EXPECT_EQ(arrivals(), 0);
  EXPECT_TRUE(resolve(Resolution::not_sent).error().is(reason::kMayStillSend));
  receiver.latency = 5s;
  A.wake();
  wait(1s);
  EXPECT_TRUE(resolve(Resolution::not_sent).error().is(reason::kMayStillSend)) << "its attempt has not ended";
  wait(5s);
  EXPECT_TRUE(resolve(Resolution::not_sent).error().is(reason::kWasAnswered));
  EXPECT_EQ(applied(), 1);
}

TEST_F(Calling, NotSentIsAllowedOnceThatHostIsDeclaredLost) {
  receiver.after_permit = [&] { A.freeze(); };
  EXPECT_EQ(told(call({}, {&B, &C})), kInDoubt);
  A.lose_power();
  wait(10s);
  EXPECT_FALSE(resolve(Resolution::not_sent));
  EXPECT_FALSE(resolve(Resolution::not_sent_without_proof));
  operate.declare_lost(A);
  wait(5s);
  EXPECT_TRUE(resolve(Resolution::not_sent).error().is(reason::kUnproven));
  EXPECT_TRUE(resolve(Resolution::not_sent_without_proof));
  EXPECT_EQ(told(call({}, {&B, &C})), kPaid);
  EXPECT_EQ(applied(), 1);
}

TEST_F(Calling, ALateCopyFromAFrozenHostHasTheSameKey) {
  receiver.after_permit = [&] { A.freeze(); };
  EXPECT_EQ(told(call({.keyed = true}, {&B, &C})), kPaid);
  A.wake();
  wait(1s);
  EXPECT_EQ(std::pair(arrivals(), applied()), std::pair(2UL, 1UL));
}

TEST_F(Calling, AnOutcomeFollowsItsVmThroughSeveralMoves) {
  receiver.turns_away = 404;
  const std::array orders{slow_call({}, 20s), slow_call({.payment = 1, .keyed = true}, 20s)};
  for (Host* next : {&D, &B, &E}) {
    ASSERT_TRUE(move_to(*next));
    wait(2s);
  }
  const auto ok_to_stop = [&] {
    return ask<void>([&](const auto& done) { C.control().ok_to_stop({A.name}, done); });
  };
  EXPECT_THAT(ok_to_stop().error().message, HasSubstr("keel vm calls"));
  for (const uint32_t order : orders) EXPECT_EQ(told(order, 20s), 404);
  EXPECT_EQ(arrivals(0) + arrivals(1), 2);
  wait(1s);
  EXPECT_TRUE(ok_to_stop());
}

TEST_F(Calling, UnsentCallsPassToTheHeirThoughTheOldHolderThenDies) {
  receiver.down = true;
  const uint32_t order = call({});
  wait(1s);
  ASSERT_TRUE(move_to(B));
  A.crash();
  receiver.down = false;
  EXPECT_EQ(told(order), kPaid);
}

TEST_F(Calling, AnHeirDoesNotWaitForEverForAnOldHolderThatDies) {
  const uint32_t plain = slow_call({});
  const uint32_t keyed = slow_call({.payment = 1, .keyed = true});
  ASSERT_TRUE(move_to(B));
  A.crash();
  EXPECT_EQ(std::pair(told(plain), told(keyed)), std::pair(kInDoubt, kPaid));
  EXPECT_EQ(arrivals(0) + applied(1), 2);
}

TEST_F(Calling, AStoppedVmKeepsMoreResponsesThanItsStateHasRoomForThroughAMove) {
  receiver.response_bytes = 1 * MiB;
  std::vector<uint32_t> orders;
  for (uint32_t payment = 0; payment < 6; ++payment) orders.push_back(slow_call({.payment = payment}, 2s));
  operate.set_running("vm", false);
  wait(4s);
  EXPECT_EQ(status().open_calls, 3);
  operate.move("vm", B.name);
  wait(4s);
  ASSERT_EQ(&holder(), &B);
  operate.set_running("vm", true);
  for (const uint32_t order : orders) EXPECT_EQ(told(order), kPaid);
}

TEST_F(Calling, AForcedRecoveryHoldsTheVmAndDoubtsEvenItsUnsentCalls) {
  receiver.down = true;
  const uint32_t order = call({.keyed = true});
  wait(1s);
  for (Host* host : {&A, &B}) host->wipe();
  receiver.down = false;
  wait(2500ms);
  vm().doomed = true;
  C.node().force(vm().record(), [](const auto&) {});
  EXPECT_EQ(told(order, 20s), 0);
  EXPECT_TRUE(status().held_for_calls);
  const auto review = [&](bool calls, LiveOriginal silent_hosts = LiveOriginal::beside) {
    return ask<Reviewed>([&](auto done) {
      holder().control().review_import({.copy = vm().record(), .live_original = silent_hosts, .calls = calls},
                                       std::move(done));
    });
  };
  EXPECT_TRUE(review(false).value().held);
  EXPECT_TRUE(review(true, LiveOriginal::unsaid).value().held);
  EXPECT_FALSE(review(true).value().held);
  EXPECT_EQ(told(order), kInDoubt);
  EXPECT_EQ(told(call({.payment = 1})), kPaid);
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_EQ(arrivals(), 0);
}

class CallStorm : public testing::WithParamInterface<int>, public Calling {
 protected:
  CallStorm()
      : Calling({.seed = static_cast<uint64_t>(GetParam()),
                 .drift = 0.024,
                 .controller = true,
                 .repair_after = 5s}) {}

  void weather(
      const std::vector<Fault>& faults, const std::function<bool()>& is_over = [] { return true; }) {
    Random& random = world.sim.random;
    Nemesis nemesis(world, clients, operate, {"vm"});
    for (int round = 0; round < 150 && !world.sim.failed(); ++round) {
      receiver.latency = random.spread(1ms, 2s);
      receiver.down = random.chance(0.1);
      CallOrder next{static_cast<uint32_t>(round), random.chance(0.5), random.chance(0.2), random.chance(0.5),
                     random.chance(0.2)};
      if (const CallOrder earlier = made.empty() ? next : random.pick(made).second;
          earlier.own_key && random.chance(0.5))
        next = earlier;
      if (clients.open_count("vm") < 12) made.emplace_back(call(next), next);
      if (random.chance(0.12))
        nemesis.strike(random.pick(faults), random.chance(0.5) ? holder() : random.pick(world.hosts),
                       random.spread(40ms, 4s));
      wait(random.spread(100us, 400ms));
    }
    wait(Host::kStopsWithin);
    nemesis.relent();
    receiver.down = false;
    receiver.flakiness = 0;
    for (Host& host : world.hosts) operate.end_drain(host);
    const auto at_rest = [&] {
      return is_over() && !clients.first_open() && running_on() != nullptr && status().open_calls == 0 &&
             vm().open_tickets == 0;
    };
    for (int tries = 0; tries < 60 && !world.poll_until(at_rest, 1s); ++tries) operate.revive("vm");
    ASSERT_TRUE(at_rest()) << status().reason;
    wait(5s);
  }

  void check_books() {
    std::set<std::string> in_doubt;
    for (const ListedCall& each : listed()) in_doubt.insert(each.request.body);
    for (const auto& [order, how] : made) {
      const uint32_t payment = how.payment;
      SCOPED_TRACE(fmt::format("order {}, payment {}", order, payment));
      const uint32_t status = told(order);
      if (how.reads) {
        EXPECT_TRUE(status == kPaid || how.gives_up);
        continue;
      }
      EXPECT_LE(how.keyed ? applied(payment) : arrivals(payment), 1);
      const bool is_listed = in_doubt.contains(fmt::to_string(payment));
      EXPECT_TRUE(is_listed || applied(payment) == 1);
      EXPECT_TRUE(status == (is_listed ? kInDoubt : kPaid) || (how.gives_up && status == kConflict))
          << status;
    }
  }

  void once_true(const std::function<bool()>& condition, const Action& then) {
    condition() ? then() : world.sim.after(timing::kTick, [=, this] { once_true(condition, then); });
  }

  bool has_left(Host& host) {
    const VmRecord& record = vm().record();
    return host.node().report().vms.empty() && record.holder != host.name && record.goal.primary != host.name;
  }

  void power_cycle(Host& host) {
    host.lose_power();
    host.start();
    ++stops;
    once_true([this] { return world.fully_protected(vm()); },
              [this, &host] {
                operate.end_drain(host);
                stop_hosts_in_turn();
              });
  }

  // As a daemon does at SIGTERM.
  void shut_down(Host& host) {
    host.node().leave();
    once_true([this, &host] { return has_left(host) && host.node().report().calling_for.empty(); },
              [this, &host] {
                host.node().stop();
                world.sim.after(world.sim.random.spread(1ms, 100ms), [this, &host] { power_cycle(host); });
              });
  }

  void cut_power_once_allowed(Host& host) {
    operate.drain(host, false);
    const auto again = [this, &host] {
      world.sim.after(timing::kRetry, [this, &host] { cut_power_once_allowed(host); });
    };
    if (!has_left(host)) return again();
    world.any_host().control().ok_to_stop({host.name}, [this, &host, again](const Result<>& allowed) {
      allowed ? world.sim.after(1us, [this, &host] { power_cycle(host); }) : again();
    });
  }

  void stop_hosts_in_turn() {
    if (stops == kStops) return;
    world.sim.after(world.sim.random.spread(50ms, 1s), [this] {
      (stops + GetParam()) % 2 == 0 ? shut_down(holder()) : cut_power_once_allowed(holder());
    });
  }

  static constexpr int kStops = 4;
  int stops = 0;
  std::vector<std::pair<uint32_t, CallOrder>> made;
};

INSTANTIATE_TEST_SUITE_P(Seed, CallStorm, testing::Range(0, call_seeds()));

TEST_P(CallStorm, EachCallIsAppliedOnceOrListedInDoubt) {
  using enum Fault;
  receiver.flakiness = 0.1;
  weather({crash, power_loss, blackout, freeze, stall, kill_daemon, kill_runner, isolate, one_way, cut_link,
           bad_network, slow_disk, lease_slow, move, move, drain, stop_start});
  if (!HasFatalFailure()) check_books();
}

TEST_P(CallStorm, PlannedMovesLeaveNoneInDoubt) {
  // The nemesis's own drain may end in a crash.
  for (Duration at = 0s; at < 8s; at += world.sim.random.between(200ms, 2s)) {
    Host& host = world.sim.random.pick(world.hosts);
    world.sim.after(at, [&] { operate.drain(host, world.sim.random.chance(0.5)); });
    world.sim.after(at + world.sim.random.spread(40ms, 2s), [&] { operate.end_drain(host); });
  }
  weather({Fault::move, Fault::move, Fault::cancelled_move, Fault::stop_start});
  if (!HasFatalFailure()) check_books();
  EXPECT_EQ(count(EventKind::call_in_doubt), 0);
}

TEST_P(CallStorm, PlannedStopsOfHostsLeaveNoneInDoubt) {
  stop_hosts_in_turn();
  weather({Fault::move, Fault::move, Fault::cancelled_move, Fault::stop_start},
          [this] { return stops == kStops; });
  if (!HasFatalFailure()) check_books();
  EXPECT_EQ(count(EventKind::call_in_doubt), 0);
}

}  // namespace
}  // namespace keel::sim
