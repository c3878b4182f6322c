// Planned moves: what they do before the guest stops, and a fault at each of their steps.
#include "protocol/timing.h"
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

class HandOver : public Scenario {
 protected:
  HandOver() : Scenario({.habits = {.stirs_every = 2ms, .swaps = 0.5}}) {}

  // Holds up A's claim for B, and nothing else.
  void hold_claim() {
    world.leases.rule = [this](const HostId&, Entry proposed) {
      proposed.revision = 1;
      const auto record = decode_record(proposed);
      return record && record->holder == B.name ? Fate::hold : Fate::pass;
    };
  }
};

TEST_F(HandOver, APrimaryThatAloneCannotReachTheBankHandsOver) {
  world.bank.cut_off = {A.name};
  settle();
  const Host* heir = await(EventKind::resumed);
  EXPECT_TRUE(heir == &B || heir == &C);
  const uint64_t at_hand_over = applied_at_bank();
  EXPECT_TRUE(answered(settle(), kPromptly));
  EXPECT_GT(applied_at_bank(), at_hand_over);
  EXPECT_EQ(recover(), "");
}

TEST_F(HandOver, NoneFollowsWhenNoHostCanReachTheBank) {
  world.bank.cut_off = {A.name, B.name, C.name};
  settle();
  wait(10s);
  EXPECT_EQ(generation(), 1);
  EXPECT_EQ(recover(), "");
}

TEST_F(HandOver, TheHeirReadsNothingOnceTheGuestHasStopped) {
  operate.move("vm", B.name);
  ASSERT_EQ(await(EventKind::settled), &B);
  EXPECT_EQ(count(EventKind::resumed, &B), 1);
  EXPECT_TRUE(answered_again(clients.requests().front()));
  EXPECT_EQ(recover(), "");
}

TEST_F(HandOver, AnHeirThatHasJustDiedStopsNoGuest) {
  B.lose_power();
  operate.move("vm", B.name);
  wait(kPromised);
  EXPECT_EQ(count(EventKind::guest_stopped), 0);
  EXPECT_EQ(generation(), 1);
}

TEST_F(HandOver, TheGuestRunsOnWhileTheClaimHangs) {
  hold_claim();
  operate.move("vm", B.name);
  wait(5s);
  EXPECT_EQ(count(EventKind::guest_stopped), 0);
  EXPECT_TRUE(answered(settle({&C}), kPromptly));

  world.leases.heal();
  EXPECT_EQ(await(EventKind::resumed, kPromptly), &B);
  EXPECT_EQ(recover(), "");
}

TEST_F(HandOver, ACancellationOvertakesTheClaim) {
  hold_claim();
  operate.move("vm", B.name);
  wait(kPromptly);
  operate.cancel_move("vm");
  wait(kPromptly);
  world.leases.heal();
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(count(EventKind::guest_stopped), 0);
  EXPECT_EQ(generation(), 1);
}

TEST_F(HandOver, AnHeirThatDiesAfterTheClaimCostsLessThanALease) {
  operate.move("vm", B.name);
  ASSERT_EQ(await(EventKind::handing_over), &A);
  B.lose_power();
  wait(timing::kTick);
  EXPECT_TRUE(answered(settle({&C}), timing::kLease / 2));
  EXPECT_EQ(running_on(), &A);
}

TEST_F(HandOver, AnHeirThatNeverGetsTheOfferCostsLessThanALease) {
  drop(a<Handover>());
  operate.move("vm", B.name);
  ASSERT_EQ(await(EventKind::guest_stopped), &A);
  EXPECT_TRUE(answered(settle({&C}), timing::kLease / 2));
  EXPECT_EQ(running_on(), &A);
}

TEST_F(HandOver, ARequestReachesTheHeirBeforeTheNewsThatItIsTheHeir) {
  const auto news = hold(to(B) & (a<Announce>() | a<Handover>()));
  operate.move("vm", B.name);
  ASSERT_EQ(await(EventKind::guest_stopped), &A);
  wait(timing::kTick);
  const Request& request = settle({&C});
  wait(timing::kTick);
  lift(news);
  EXPECT_TRUE(answered(request, kPromptly));
}

TEST_F(HandOver, ALateRepeatOfTheOfferIsNotTakenTwice) {
  std::optional<Packet> offer;
  world.network.add_rule([&](const Packet& packet) {
    if (!offer && packet.as<Handover>() != nullptr) offer = packet;
    return Fate::pass;
  });
  operate.move("vm", B.name);
  ASSERT_EQ(await(EventKind::resumed), &B);
  B.receive(A.name, offer->message);
  EXPECT_TRUE(answered(settle(), kPromptly));
  EXPECT_EQ(generation(), 2);

  B.crash();
  B.start();
  wait(kPromptly);
  B.receive(A.name, offer->message);
  EXPECT_EQ(recover(), "");
  EXPECT_GT(generation(), 2);
}

BOOST_DEFINE_ENUM_CLASS(Destination, backup, outsider)
BOOST_DEFINE_ENUM_CLASS(Victim, source, destination, controller, lease_leader)
BOOST_DEFINE_ENUM_CLASS(Blow, killed, frozen)

using Case = std::tuple<Destination, Victim, Blow>;

class Move : public ScenarioWith<Case> {
 protected:
  Move() : ScenarioWith({.controller = true, .habits = {.stirs_every = 20ms, .swaps = 0.5}}) {}

  Host& controller() {
    const auto leads = [](Host& host) { return host.up() && host.control().leading(); };
    world.poll_until([&] { return std::ranges::any_of(world.hosts, leads); }, 30s);
    return *std::ranges::find_if(world.hosts, leads);
  }

  Host& destination() {
    const bool member = std::get<Destination>(GetParam()) == Destination::backup;
    return *std::ranges::find_if(world.hosts, [&](Host& host) {
      return &host != &holder() && (vm().record().member_on(host.name) != nullptr) == member;
    });
  }

  // Starts a move, and strikes after this many steps of it. False if the move ended first.
  bool strike_after(size_t steps) {
    Host& target = destination();
    const std::array<Host*, 4> candidates{&holder(), &target, &controller(), nullptr};
    const size_t resumed = count(EventKind::resumed);
    const uint64_t& fences = world.sim.counters.messages[Message(Fence{}).index()];
    const auto progress = [&] { return events_seen() + fences + vm().record().revision; };
    operate.move("vm", target.name);
    for (size_t step = 0; step < steps; ++step) {
      if (count(EventKind::resumed) > resumed) return false;
      const auto before = progress();
      EXPECT_TRUE(within(kPromised, [&] { return progress() != before; }));
    }
    strike(candidates.at(static_cast<size_t>(std::get<Victim>(GetParam()))));
    return true;
  }

  void strike(Host* victim) {
    const bool killed = std::get<Blow>(GetParam()) == Blow::killed;
    if (victim != nullptr) return killed ? victim->lose_power() : victim->freeze();
    // A frozen leader may yet apply what it was given.
    world.leases.rule = [killed](const HostId&, const Entry&) { return killed ? Fate::drop : Fate::hold; };
    world.leases.down = true;
    world.sim.after(FakeLeaseStore::kElection, [this] { world.leases.heal(); });
  }
};

TEST_P(Move, EitherSideDiesAtEachStep) {
  size_t steps = 1;
  for (; strike_after(steps) && !HasFailure(); ++steps) {
    SCOPED_TRACE(fmt::format("after {} steps", steps));
    const Duration struck_at = world.sim.now();
    EXPECT_TRUE(answered(settle(), kPromised));
    wait(struck_at + kPromised - world.sim.now());
    ASSERT_NE(running_on(), nullptr);
    EXPECT_TRUE(running_on()->responsive());
    EXPECT_EQ(recover(), "");
    world.habits = world.setup.habits;
  }
  EXPECT_GT(steps, 8);
}

INSTANTIATE_TEST_SUITE_P(Each, Move,
                         testing::Combine(testing::Values(Destination::backup, Destination::outsider),
                                          testing::Values(Victim::source, Victim::destination,
                                                          Victim::controller, Victim::lease_leader),
                                          testing::Values(Blow::killed, Blow::frozen)),
                         [](const testing::TestParamInfo<Case>& info) {
                           const auto name = [](auto value) {
                             return boost::describe::enum_to_string(value, "?");
                           };
                           return fmt::format("to_{}_{}_{}", name(std::get<Destination>(info.param)),
                                              name(std::get<Victim>(info.param)),
                                              name(std::get<Blow>(info.param)));
                         });

}  // namespace
}  // namespace keel::sim
