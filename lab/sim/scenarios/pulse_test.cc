// Short leases: how soon a death is noticed, what must not be mistaken for one, and that no guest outlives
// one.
#include "protocol/timing.h"
#include "sim/scenarios/late_claim.h"

namespace keel::sim {
namespace {

constexpr Duration kAfterCrash = 250ms;
constexpr Duration kAfterKill = 60ms;

// Starts with every path proven, so that leases are at their shortest.
class Pulse : public ScenarioWithLateClaim {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    wait(world.setup.leases.proving);
  }

  void pause(Host& host, Duration span) {
    host.freeze();
    wait(span);
    host.wake();
  }

  // Each is short enough for the lease that the one before has led to.
  void lengthen_leases_of(Host& host) {
    for (const Duration span : {80ms, 300ms}) {
      pause(host, span);
      wait(kPromptly);
    }
    ASSERT_EQ(generation(), 1);
  }

  // Nothing but beats can tell A that it has been replaced.
  void leave_a_only_beats() {
    drop(touching(A) & [](const Packet& packet) { return packet.as<Beat>() == nullptr; });
  }
};

TEST_F(Pulse, ASilentCrashIsSoonOver) {
  A.lose_power();
  EXPECT_TRUE(answered(settle({&D}), kAfterCrash));
  EXPECT_EQ(generation(), 2);
}

TEST_F(Pulse, ASupervisorsWordEndsEvenTheLongestLease) {
  lengthen_leases_of(A);
  A.kill();
  EXPECT_TRUE(answered(settle({&D}), kAfterKill));
}

TEST_F(Pulse, ASupervisorsWordIsOfOneLifeOnly) {
  const auto words = hold(a<Beat>() & [](const Packet& packet) { return packet.as<Beat>()->last; });
  A.kill();
  A.start();
  ASSERT_TRUE(answered(settle(), kPromised));
  operate.move("vm", A.name);
  ASSERT_TRUE(world.poll_until([&] { return running_on() == &A && world.fully_protected(vm()); }, kPromised));
  wait(2s);
  const uint64_t before = generation();
  const size_t suspected = count(EventKind::suspected);
  lift(words);
  wait(kPromised);
  EXPECT_EQ(generation(), before);
  EXPECT_EQ(count(EventKind::suspected), suspected);
  // A life that was taken for ended would have no short lease any more.
  wait(world.setup.leases.proving);
  A.lose_power();
  EXPECT_TRUE(answered(settle({&D}), kAfterCrash));
}

TEST_F(Pulse, ABusyDaemonKeepsItsVms) {
  A.stall();
  wait(timing::kSilence);
  A.wake();
  EXPECT_TRUE(answered(settle({&A}), kPromptly));
  EXPECT_EQ(count(EventKind::suspected), 0);
}

TEST_F(Pulse, ADaemonThatOnlyBeatsLosesItsVms) {
  A.stall();
  EXPECT_TRUE(answered(settle({&B}), timing::kLease + kPromptly));
}

// The audit fails if A's guest can go on after the replicas have stopped waiting for it.
TEST_F(Pulse, BeatsAloneDoNotKeepAGuestRunning) {
  leave_a_only_beats();
  wait(timing::kLease);
  EXPECT_NE(running_on(), &A);
  EXPECT_TRUE(answered(settle({&B}), kPromptly));
}

TEST_F(Pulse, BeatsThatResumeDoNotReviveAReplacedGuest) {
  leave_a_only_beats();
  const auto cut = drop(touching(A));
  ASSERT_TRUE(answered(settle({&B}), kAfterCrash));
  lift(cut);
  wait(timing::kLease);
  EXPECT_NE(running_on(), &A);
}

TEST_F(Pulse, ATakeoverWaitsForTheLastBeatThatWasAnswered) {
  claim_while_c_renews(touching(A) & touching(B));
  leave_a_only_beats();
  let_the_claim_land();
  ASSERT_EQ(await(EventKind::fenced), &B);
  EXPECT_EQ(running_on(), &A);
  EXPECT_TRUE(answered(settle({&B}), kPromised));
}

TEST_F(Pulse, ButNotOnceThatHolderHasBeenFencedAndSaysSo) {
  claim_while_c_renews(touching(A) & touching(B));
  leave_a_only_beats();
  let_the_claim_land();
  ASSERT_EQ(await(EventKind::settled), &B);
  world.network.heal();
  drop(from(A) & a<Promise>());  // That would say as much, and is what a bad link holds up.
  ASSERT_EQ(await(EventKind::deposed), &A);
  EXPECT_TRUE(within(5 * timing::kBeat, [this] { return running_on() == &B; }));
}

// B gives way before it has resumed, so its word says nothing of A's guest.
TEST_F(Pulse, TheWordOfAHolderThatNeverRanEndsNoEarlierLease) {
  claim_while_c_renews(touching(A) & touching(B));
  leave_a_only_beats();
  let_the_claim_land();
  ASSERT_EQ(await(EventKind::settled), &B);
  ASSERT_EQ(await(EventKind::claim_lost), &C);
  C.receive(B.name, Handover{vm().record(), vm().record().generation});
  ASSERT_EQ(await(EventKind::deposed), &B);
  wait(3 * timing::kBeat);
  EXPECT_EQ(running_on(), &A);
  EXPECT_TRUE(answered(settle({&C}), kPromised));
}

// Whether the evidence in RAM tells what the earlier life had granted. That of 0.6.0 does not.
class RestartedReplica : public Pulse, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, RestartedReplica, testing::Bool());

TEST_P(RestartedReplica, OutwaitsTheLongestLease) {
  claim_while_c_renews(touching(A) & touching(B));
  pause(A, 300ms);
  wait(kPromptly);
  leave_a_only_beats();
  C.crash();
  if (!GetParam()) C.forget_grants();
  C.start();
  const Duration restarted = world.sim.now();
  let_the_claim_land();
  ASSERT_EQ(await(EventKind::fenced), &B);
  ASSERT_EQ(await(EventKind::resumed), &B);
  if (!GetParam()) {
    EXPECT_GT(world.sim.now() - restarted, timing::held(timing::kLongestLease));
  }
  EXPECT_TRUE(answered(settle({&B}), kPromised));
}

// C's original stops extending A's lease when it promises. Its clone knows nothing of that.
TEST_F(Pulse, AClonesBeatsDoNotExtendItsOriginalsGrant) {
  leave_a_only_beats();
  const auto cut = drop(touching(A));
  ASSERT_TRUE(answered(settle({&B}), kAfterCrash));
  world.network.add_rule([this](const Packet& packet) {
    if (packet.from != A.index || packet.as<Beat>() == nullptr) return Fate::pass;
    const Beat& asked = *packet.as<Beat>();
    for (const uint64_t term : {1, 2}) {
      A.receive(C.name, Beat{.mine = {asked.yours.value + 1},
                             .yours = asked.mine,
                             .sent_at = asked.sent_at + term * 1ns,
                             .answers = asked.sent_at,
                             .terms = {timing::kLease, term}});
    }
    return Fate::drop;
  });
  lift(cut);
  wait(timing::kLease);
  EXPECT_NE(running_on(), &A);
}

// The audit fails if C's last life knows less of the grant than its first did.
TEST_F(Pulse, ALongGrantOutlastsTwoRestartsOfItsGiver) {
  lengthen_leases_of(A);
  const auto has_lost_a = [this] { return count(EventKind::suspected, &B) > 0; };
  drop(touching(A) & touching(B));
  ASSERT_TRUE(within(kPromised, has_lost_a));
  drop(touching(A));
  for (int restart = 0; restart < 2; ++restart) {
    C.crash();
    C.start();
    ASSERT_EQ(await(EventKind::host_ready), &C);
    wait(3 * timing::kBeat);
  }
  ASSERT_NE(await(EventKind::settled), nullptr);
  EXPECT_EQ(running_on(), &A);
  EXPECT_TRUE(answered(settle({&C}), kPromised));
}

TEST_F(Pulse, AStallLengthensTheLeaseForAWhile) {
  lengthen_leases_of(A);
  pause(A, timing::kLease);
  wait(kPromptly);
  EXPECT_EQ(count(EventKind::suspected), 0);
  wait(7 * world.setup.leases.half_life);
  A.lose_power();
  EXPECT_TRUE(answered(settle({&B}), kAfterCrash));
}

TEST_F(Pulse, OneBackupsPastStallsDoNotDelayAFailover) {
  lengthen_leases_of(C);
  wait(3s);
  A.lose_power();
  EXPECT_TRUE(answered(settle({&D}), kAfterCrash));
}

TEST_F(Pulse, NorDoesANewBackup) {
  operate.set_hosts("vm", {A.name, B.name, D.name});
  ASSERT_NE(await(EventKind::members_changed), nullptr);
  wait(2 * timing::kLease + kPromptly);  // A second of beats, and then the last long grant.
  A.lose_power();
  EXPECT_TRUE(answered(settle({&B}), kAfterCrash));
}

TEST_F(Pulse, PastDelaysOnBothPathsKeepTheLeaseLong) {
  for (const Duration jam : {80ms, 150ms, 300ms, 600ms}) {
    const auto jammed = hold(touching(A));
    wait(jam);
    lift(jammed);
    wait(3s);
  }
  EXPECT_EQ(count(EventKind::suspected), 0);
}

TEST_F(Pulse, ACrashUnderTheLongestLeaseIsOverInTime) {
  lengthen_leases_of(A);
  A.lose_power();
  const Request& request = settle({&B});
  EXPECT_TRUE(answered(request, timing::kLongestLease + kPromptly));
  EXPECT_GT(request.took(), timing::kLease);
}

TEST_F(Pulse, ADelayThatGrowsNeitherPausesNorMovesAVm) {
  for (Duration delay = 10ms; delay <= 150ms; delay += 10ms) {
    world.network.weather.delay = delay;
    wait(200ms);
  }
  wait(kPromised);
  EXPECT_EQ(count(EventKind::paused), 0);
  EXPECT_EQ(generation(), 1);
}

// As when the machine that they all run on is paused.
TEST_F(Pulse, HostsThatStallTogetherDoNotSuspectEachOther) {
  A.freeze();
  wait(2 * timing::kBeat);
  B.freeze();
  C.freeze();
  wait(timing::kShortestLease);
  B.wake();
  C.wake();
  wait(2 * timing::kBeat);
  A.wake();
  wait(kPromised);
  EXPECT_EQ(count(EventKind::suspected), 0);
}

TEST_F(Pulse, WithoutDatagramsHeartbeatsRenewALongerLease) {
  drop(a<Beat>());
  wait(kPromised);
  pause(A, timing::kSilence);
  wait(kPromised);
  EXPECT_EQ(count(EventKind::suspected), 0);
  A.lose_power();
  EXPECT_TRUE(answered(settle({&B}), timing::kLongestLease + kPromptly));
}

TEST_F(Pulse, AMemberWithALongLeaseIsReplacedPromptly) {
  lengthen_leases_of(C);
  operate.set_hosts("vm", {A.name, B.name, D.name});
  EXPECT_NE(await(EventKind::members_changed, 1s), nullptr);
}

}  // namespace
}  // namespace keel::sim
