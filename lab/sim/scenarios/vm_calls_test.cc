// Calls from one VM to another. The callee's guest fails any run in which a payment reaches it twice.
#include <gmock/gmock.h>

#include "protocol/calls/call_text.h"
#include "protocol/calls/vm_calls.h"
#include "protocol/wire/reasons.h"
#include "sim/callers.h"
#include "sim/nemesis.h"
#include "sim/scenarios/calling.h"

namespace keel::sim {
namespace {

using testing::HasSubstr;

// The callee's primary is D, and its backups are E and C.
class CallingVm : public Calling {
 protected:
  using Calling::Calling;

  void SetUp() override {
    Calling::SetUp();
    launch(kCallee, {D.name, E.name, C.name});
  }

  uint32_t pay(CallOrder how, std::vector<Host*> through = {}) {
    how.to_vm = true;
    return call(how, std::move(through));
  }
  bool arrived(uint32_t payment = 0) { return has_payment(world, vm(kCallee), payment); }
  bool arrives(uint32_t payment = 0) {
    return world.poll_until([&] { return arrived(payment); }, 10s);
  }
  VmStatus callee_status() { return world.status(vm(kCallee).record()).value_or(VmStatus{}); }
  Host& callee_holder() { return world.host(vm(kCallee).record().holder); }

  // The callee has taken it, and answers once the bank is back.
  uint32_t pay_slowly(CallOrder how) {
    world.bank.down = how.settles = true;
    const uint32_t order = pay(how);
    EXPECT_TRUE(arrives(how.payment));
    return order;
  }

  FakeNetwork::RuleId lose_responses() { return drop(to(A) & a<Submitted>()); }

  // Another VM's reads push out every reply that nobody awaits.
  void flood_callee() {
    launch("other", {C.name, D.name, E.name});
    const uint32_t usual = std::exchange(world.habits.response_bytes, 1 * MiB);
    const CallOrder read{.reads = true, .to_vm = true};
    for (int count = 0; count < 24; ++count) {
      const uint32_t order =
          clients.send("other", {.kind = Order::Kind::call, .outlet = read.pack()}, {&C}).order;
      ASSERT_TRUE(within(10s, [&] { return vm("other").calls_told.contains(order); }));
    }
    wait(1s);
    world.habits.response_bytes = usual;
  }

  // Those that "vm" has used at the callee.
  std::vector<ClientStatus> names_at_callee() {
    std::vector<ClientStatus> names =
        ask<ClientPage>([&](auto done) { callee_holder().node().list_clients(kCallee, "", std::move(done)); })
            .value()
            .clients;
    std::erase_if(names, [](const ClientStatus& client) { return client.owner != "vm:vm"; });
    return names;
  }

  void recreate(const std::string& name) {
    operate.recreate(name);
    ASSERT_TRUE(world.poll_until([&] { return operate.find(name) && world.fully_protected(vm(name)); }, 10s));
  }

  void force_on_c(const std::string& name, std::initializer_list<Host*> lost) {
    for (Host* host : lost) host->wipe();
    wait(2500ms);
    vm(name).doomed = true;
    C.node().force(vm(name).record(), [](const auto&) {});
    ASSERT_TRUE(world.poll_until([&] { return world.fully_protected(vm(name)); }, 20s));
  }

  void accept_calls(const std::string& name) {
    EXPECT_TRUE(world.status(vm(name).record())->held_for_calls);
    const auto review = [&](auto done) {
      world.host(vm(name).record().holder)
          .control()
          .review_import({.copy = vm(name).record(), .live_original = LiveOriginal::beside, .calls = true},
                         std::move(done));
    };
    EXPECT_FALSE(ask<Reviewed>(review).value().held);
  }
};

TEST_F(CallingVm, AGenerationWithNoNumbersLeftIsToldSo) {
  VmRecord record = vm().record();
  record.generation = Generation{1 << 24};
  A.lose_power();
  world.leases.swap(vm_key("vm"), world.leases.get(vm_key("vm")).revision, encode_record(record));
  ASSERT_TRUE(within(10s, [&] { return generation() > record.generation.value && running_on() != nullptr; }));
  EXPECT_EQ(told(pay({})), kNotSent);
  EXPECT_FALSE(arrived());
}

TEST_F(CallingVm, BothWaysWaitForTheirCheckpoints) {
  ASSERT_EQ(told(pay({.payment = 1})), kPaid);
  const auto callers = hold(from(A) & (to(B) | to(C)) & a<Append>());
  const auto callees = hold(from(D) & (to(E) | to(C)) & a<Append>());
  const uint32_t order = pay({}, {&A});
  EXPECT_EQ(told(order, 50ms), 0);
  lift(callers);
  EXPECT_EQ(told(order, 50ms), 0);
  lift(callees);
  EXPECT_EQ(told(order, kPromptly), kPaid);
}

TEST_F(CallingVm, OneHostMayHoldBoth) {
  ASSERT_TRUE(move_to(D));
  std::vector<uint32_t> orders;
  for (uint32_t payment = 0; payment < 200; ++payment)
    orders.push_back(pay({.payment = payment, .reads = payment % 7 == 0, .settles = payment % 3 == 0}));
  for (const uint32_t order : orders) EXPECT_EQ(told(order), kPaid);
  EXPECT_GT(names_at_callee().size(), 2);
}

TEST_F(CallingVm, ACallOutlivesAPowerCutOfEveryHost) {
  const uint32_t order = pay_slowly({});
  for (Host& host : world.hosts) host.lose_power();
  world.heal();
  EXPECT_EQ(told(order), kPaid);
}

TEST_F(CallingVm, AHostThatHasHandedTheCallerOverMayStopAtOnce) {
  const uint32_t order = pay_slowly({});
  ASSERT_TRUE(move_to(B));
  EXPECT_TRUE(A.node().report().calling_for.empty());
  A.crash();
  world.bank.down = false;
  EXPECT_EQ(told(order, kPromised), kPaid);
}

TEST_F(CallingVm, TheCalleeIsFoundWithoutTheLeaseStore) {
  world.leases.down = true;
  EXPECT_EQ(told(pay({}, {&A})), kPaid);
}

TEST_F(CallingVm, RepliesAreKeptForACallerThatIsAwayAndNoLonger) {
  world.habits.response_bytes = 1 * MiB;
  std::vector<uint32_t> orders;
  world.bank.down = true;
  for (uint32_t payment = 0; payment < 40; ++payment)
    orders.push_back(pay({.payment = payment, .settles = true}));
  wait(1s);
  const auto lost =
      lose_responses();  // No sooner, since no call leaves until the callee has answered a question.
  for (Host* host : {&A, &B}) host->crash();
  world.bank.down = false;
  wait(11min);  // Any other sender is given up by then.
  for (uint32_t payment = 0; payment < orders.size(); ++payment) ASSERT_TRUE(arrived(payment)) << payment;
  ASSERT_THAT(vm().calls_told, testing::IsEmpty());
  flood_callee();
  lift(lost);
  world.heal();
  for (const uint32_t order : orders) EXPECT_EQ(told(order), kPaid);
  wait(5s);
  flood_callee();
  EXPECT_EQ(names_at_callee().at(0).replies, 0);
}

TEST_F(CallingVm, ANewHolderKeepsAReplyThoughItHasNeverHeardFromTheCaller) {
  const uint32_t order = pay_slowly({});
  for (Host* host : {&A, &B, &D}) host->crash();
  world.bank.down = false;
  wait(kPromised);
  D.start();
  wait(kPromised);
  flood_callee();
  world.heal();
  EXPECT_EQ(told(order), kPaid);
}

TEST_F(CallingVm, AReplyIsKeptUntilTheCallerHasCommittedIt) {
  const uint32_t order = pay_slowly({});
  // A's guest takes the response, and A goes on answering the callee, but commits nothing.
  world.leases.down = true;
  const auto lost = drop(from(A) & (to(B) | to(C)) & on_data_lane());
  world.bank.down = false;
  ASSERT_EQ(told(order), kPaid);
  wait(10s);
  vm().calls_told.clear();
  A.wipe();
  B.crash();
  lift(lost);
  world.leases.down = false;
  flood_callee();
  world.heal();
  EXPECT_EQ(told(order), kPaid);
}

TEST_F(CallingVm, ADeletedCallersRepliesAreLetGo) {
  pay_slowly({});
  recreate("vm");
  world.bank.down = false;
  wait(10s);
  flood_callee();
  EXPECT_EQ(names_at_callee().at(0).replies, 0);
  EXPECT_EQ(told(pay({.payment = 1})), kPaid);
}

TEST_F(CallingVm, AReadWhoseReplyIsForgottenIsSentAgain) {
  ASSERT_EQ(told(pay({.payment = 1})), kPaid);
  const auto lost = lose_responses();
  const uint32_t order = pay({.reads = true});
  wait(1s);
  flood_callee();
  lift(lost);
  EXPECT_EQ(told(order), kPaid);
}

TEST_F(CallingVm, ACallWaitsForACalleeThatIsStoppedOrRestarting) {
  operate.set_running(kCallee, false);
  wait(1s);
  const uint32_t order = pay({});
  EXPECT_EQ(told(order, 40s), 0);
  EXPECT_THAT(status().reason, HasSubstr("y: the VM is stopped"));
  EXPECT_EQ(generation(), 1);
  A.crash();
  operate.set_running(kCallee, true);
  EXPECT_EQ(told(order), kPaid);

  std::optional<Result<>> restarted;
  operate.send_restart(kCallee, operate.restart_request(kCallee, {.steps = 12}),
                       [&](const Result<>& done) { restarted = done; });
  for (uint32_t payment = 1; !restarted; ++payment) ASSERT_EQ(told(pay({.payment = payment})), kPaid);
  EXPECT_TRUE(*restarted);
}

TEST_F(CallingVm, ACrashOfTheCalleesProgramLeavesItsCallInDoubtAndNoRetryRuns) {
  const uint32_t order = pay_slowly({.own_key = true});
  clients.excuse(kCallee);
  clients.send(kCallee, {.kind = Order::Kind::exit});
  EXPECT_EQ(told(order), kInDoubt);
  EXPECT_THAT(listed().at(0).why, HasSubstr("without a response"));
  EXPECT_EQ(told(pay({.own_key = true, .settles = true})), kInDoubt);
  EXPECT_TRUE(resolve(Resolution::sent));
}

TEST_F(CallingVm, ACallThatIsResolvedAsNotSentDoesNotRunWhenItArrives) {
  ASSERT_EQ(told(pay({.payment = 1})), kPaid);
  const auto late = hold(from(A) & to(D) & a<Submit>());
  const uint32_t order = pay({}, {&A});
  wait(100ms);
  const CallId id = listed().at(0).id;
  A.node().give_up_call("vm", id, [](const Result<GivenUp>&) {});
  ASSERT_EQ(told(order, 2min), kInDoubt);
  ASSERT_TRUE(move_to(B));
  EXPECT_TRUE(resolve(Resolution::not_sent_without_proof));
  lift(late);
  wait(10s);
  EXPECT_FALSE(arrived());
}

TEST_F(CallingVm, OnlyACallThatCannotHaveArrivedPassesToTheNextVmOfTheName) {
  const uint32_t order = pay_slowly({});
  for (Host* host : {&A, &B}) host->crash();
  world.bank.down = false;
  recreate(kCallee);
  world.heal();
  EXPECT_EQ(told(order), kInDoubt);
  EXPECT_THAT(listed().at(0).why, HasSubstr("was deleted"));
  EXPECT_EQ(told(pay({.payment = 1})), kPaid);
  EXPECT_TRUE(arrives(1));
  EXPECT_FALSE(arrived(0));

  recreate(kCallee);
  EXPECT_EQ(told(pay({.payment = 2})), kPaid);
}

TEST_F(CallingVm, ACallIsBoundOnlyToAVmThatHasJustAnswered) {
  ASSERT_EQ(told(pay({})), kPaid);
  wait(2s);
  const auto lost = drop(from(A) & a<Submit>());
  const uint32_t order = pay({.payment = 1}, {&A});
  wait(kPromptly);
  recreate(kCallee);
  lift(lost);
  const uint32_t status = told(order);
  EXPECT_EQ(status, arrives(1) ? kPaid : kNotSent);
}

TEST_F(CallingVm, ACallToItselfToNoVmOrToNoServiceIsRefusedAtOnce) {
  const uint32_t own =
      clients.send(kCallee, {.kind = Order::Kind::call, .outlet = CallOrder{.to_vm = true}.pack()}).order;
  wait(1s);
  EXPECT_EQ(vm(kCallee).calls_told.at(own), 400);

  ASSERT_EQ(told(pay({})), kPaid);
  clients.abandon(kCallee);
  const auto as_deleted = [](VmRecord record) {
    record.goal.deleted = true;
    return Result<Goal>(record.goal);
  };
  D.node().change_goal(kCallee, as_deleted, [](const auto&) {});
  wait(1s);
  for (const uint32_t payment : {1, 2}) EXPECT_EQ(told(pay({.payment = payment}), 1s), kNotSent);
  operate.makes_calls = false;
  launch(kCallee, {D.name, E.name, C.name});
  EXPECT_EQ(told(pay({.payment = 3}), 1s), kNotSent);
  EXPECT_TRUE(within(kPromptly, [&] { return status().open_calls + status().calls_in_doubt == 0; }));
}

TEST_F(CallingVm, ACallerThatIsRecoveredByForceIsHeldAndThenLearnsItsOpenCalls) {
  const uint32_t order = pay_slowly({});
  A.crash();
  B.crash();
  world.bank.down = false;
  force_on_c("vm", {&A, &B});
  EXPECT_EQ(told(order), 0);
  accept_calls("vm");
  EXPECT_EQ(told(order), kPaid);
}

// Hosts that a forced recovery gave up have calls of which their successor knows nothing.
TEST_F(CallingVm, NoNewCallOfAnEarlierGenerationIsTaken) {
  const VmRecord earlier = vm().record();
  ASSERT_TRUE(move_to(B));
  ASSERT_EQ(told(pay({})), kPaid);
  D.crash();
  ASSERT_TRUE(within(10s, [&] { return vm(kCallee).record().holder != D.name; }));
  wait(2s);
  Call forgotten;
  forgotten.callee = kCallee;
  forgotten.has_effect = true;
  const uint64_t number = inbox_number({earlier.generation, 1});
  Submission late = submission_for(earlier, forgotten, number, {.method = "POST", .target = "/"});
  late.awaits = {.serial = number, .numbers = {number}};
  const auto answer = ask<Answer>([&](auto done) { callee_holder().node().submit(late, std::move(done)); });
  ASSERT_FALSE(answer);
  EXPECT_THAT(answer.error().message, HasSubstr("a later generation"));
}

TEST_F(CallingVm, ACalleeThatIsRecoveredByForceIsHeldAndItsCallersWait) {
  const uint32_t order = pay_slowly({});
  D.crash();
  E.crash();
  world.bank.down = false;
  force_on_c(kCallee, {&D, &E});
  const uint32_t later = pay({.payment = 1});
  EXPECT_EQ(told(later, 20s), 0);
  accept_calls(kCallee);
  EXPECT_EQ(std::pair(told(order), told(later)), std::pair(kPaid, kPaid));
}

TEST_F(CallingVm, ACalleesNotRunIsProofHoweverOftenTheCallWasSent) {
  world.habits.runs_no_calls = true;
  ASSERT_EQ(told(pay({.payment = 1})), kNotSent);
  const auto lost = lose_responses();
  const uint32_t order = pay({});
  wait(40s);
  lift(lost);
  EXPECT_EQ(told(order, 20s), kNotSent);
}

TEST_F(CallingVm, ACalleesNotRunIsNoProofOnceItWasRecoveredByForce) {
  ASSERT_EQ(told(pay({.payment = 1})), kPaid);
  const auto lost = lose_responses();
  const auto behind = drop(from(D) & to(C) & a<Append>());
  const uint32_t order = pay({}, {&A});
  ASSERT_TRUE(arrives());
  world.habits.runs_no_calls = true;
  D.crash();
  E.crash();
  lift(behind);
  force_on_c(kCallee, {&D, &E});
  ASSERT_FALSE(arrived());
  lift(lost);
  accept_calls(kCallee);
  EXPECT_EQ(told(order, 20s), kInDoubt);
  EXPECT_TRUE(resolve(Resolution::not_sent).error().is(reason::kUnproven));
}

TEST_F(CallingVm, ACallWhoseReplyAnOperatorHasDroppedIsInDoubt) {
  ASSERT_EQ(told(pay({.payment = 1})), kPaid);
  const auto lost = lose_responses();
  const uint32_t order = pay({});
  ASSERT_TRUE(arrives());
  const std::string name = names_at_callee().at(0).name;
  ASSERT_TRUE(ask<void>([&](auto done) { D.node().forget_client(kCallee, name, std::move(done)); }));
  lift(lost);
  EXPECT_EQ(told(order), kInDoubt);
  EXPECT_EQ(told(pay({.payment = 2})), kPaid);
}

class VmCallStorm : public testing::WithParamInterface<int>, public CallingVm {
 protected:
  VmCallStorm()
      : CallingVm({.seed = static_cast<uint64_t>(GetParam()),
                   .drift = 0.024,
                   .controller = true,
                   .repair_after = 5s}) {}
};
INSTANTIATE_TEST_SUITE_P(Seed, VmCallStorm, testing::Range(0, call_seeds()));

TEST_P(VmCallStorm, EachCallRunsOnceAndNoneIsInDoubt) {
  using enum Fault;
  const std::array faults{crash,       power_loss, blackout, freeze,   stall,        kill_daemon,
                          kill_runner, isolate,    one_way,  cut_link, lose_kinds,   bad_network,
                          slow_disk,   wipe,       rollback, clone,    lease_outage, lease_slow,
                          bank_outage, move,       move,     drain,    stop_start};
  Random& random = world.sim.random;
  Nemesis nemesis(world, clients, operate, {"vm", kCallee});
  std::vector<std::pair<uint32_t, CallOrder>> made;
  for (int round = 0; round < 150 && !world.sim.failed(); ++round) {
    world.habits.response_bytes = random.chance(0.05) ? 200 * KiB : 0;
    for (int count = random.chance(0.02) ? 50 : 1; count > 0 && clients.open_count("vm") < 50; --count) {
      CallOrder next{.payment = static_cast<uint32_t>(made.size()),
                     .reads = random.chance(0.2),
                     .own_key = random.chance(0.5),
                     .settles = random.chance(0.5)};
      if (const CallOrder earlier = made.empty() ? next : random.pick(made).second;
          earlier.own_key && random.chance(0.3))
        next = earlier;
      made.emplace_back(pay(next), next);
    }
    if (random.chance(0.15)) {
      Host* victim = random.one_of({&holder(), &callee_holder(), &random.pick(world.hosts)});
      nemesis.strike(random.pick(faults), *victim, random.spread(40ms, 4s));
    }
    wait(random.spread(100us, 400ms));
  }
  wait(Host::kStopsWithin);
  nemesis.relent();
  const auto at_rest = [&] {
    return !clients.first_open() && running_on() != nullptr && status().open_calls == 0 &&
           vm().open_tickets == 0 && world.unsettled(vm(kCallee)).empty();
  };
  for (int tries = 0; tries < 60 && !world.poll_until(at_rest, 1s); ++tries) {
    for (Host& host : world.hosts) operate.end_drain(host);
    for (const char* name : {"vm", kCallee}) operate.revive(name);
  }
  ASSERT_TRUE(at_rest()) << status().reason << "; " << callee_status().reason;
  EXPECT_EQ(count(EventKind::call_in_doubt), 0);
  std::set<uint32_t> paid;
  for (const auto& [order, how] : made) {
    if (told(order) == kPaid) paid.insert(how.payment);
  }
  for (const auto& [order, how] : made) {
    // Large responses push out one that the program has had already.
    EXPECT_TRUE(told(order) == kPaid ||
                (told(order) == kConflict && how.own_key && paid.contains(how.payment)))
        << order;
    EXPECT_NE(arrived(how.payment), static_cast<bool>(how.reads)) << order;
  }
}

}  // namespace
}  // namespace keel::sim
