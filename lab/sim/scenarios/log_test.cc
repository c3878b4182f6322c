// Which checkpoints survive a takeover.
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

using Log = Scenario;

TEST_F(Log, ThePrimaryDiesWithACheckpointOnlyOnItsOwnReplica) {
  drop(from(A) & a<Append>());
  const Request& request = settle({&A, &A, &B}, 8);
  ASSERT_TRUE(within(kPromised, [&] { return tip(A) != tip(B); }));
  const Position alone = tip(A);
  A.lose_power();
  EXPECT_TRUE(answered(request, 2 * kPromised));
  EXPECT_EQ(recover(), "");
  EXPECT_FALSE(vm().lineage().leads_to(alone, vm().final_position()));
}

TEST_F(Log, ThePrimaryDiesWithACheckpointOnlyOnOneBackup) {
  A.disk.set_latency(10s);
  drop(from(A) & to(C));
  settle({&A}, 8);
  ASSERT_TRUE(within(kPromptly, [&] { return tip(B) != tip(A); }));
  const Position alone = tip(B);
  A.lose_power();
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_EQ(recover(), "");
  EXPECT_TRUE(vm().lineage().leads_to(alone, vm().final_position()));
}

TEST_F(Log, TheLinkIsCutInTheMiddleOfACheckpointAndComesBack) {
  world.network.cap(A.index, 1 * MiB);
  for (int i = 0; i < 5; ++i) {
    settle({&A}, 24);
    wait(20ms);
    const auto cut = drop(from(A) & on_data_lane());
    settle({&A}, 24);
    wait(200ms);
    lift(cut);
    wait(500ms);
  }
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(generation(), 1);
}

TEST_F(Log, AnIdleVmFailsOverFromAToBToC) {
  for (Host* next : {&B, &C}) {
    world.leases.cut_off = {A.name, next == &B ? C.name : B.name};
    Host& last = holder();
    last.lose_power();
    ASSERT_TRUE(within(kPromised, [&] { return running_on() == next; }));
    EXPECT_EQ(recover(), "");
  }
}

TEST_F(Log, ATakeoverCopiesHalfALogToALaggingReplicaAndDies) {
  const CheckpointNumber first = tip(C).number + 1;
  const auto lagging = drop(to(C) & a<Append>());
  ASSERT_TRUE(answered(settle({&A}), kPromptly));
  const Request& second = settle({&A});
  ASSERT_TRUE(answered(second, kPromptly));
  const Position committed = vm().final_position();
  A.lose_power();

  lift(lagging);
  const auto half = deliver_only_up_to(first, C);
  ASSERT_TRUE(within(kPromised, [&] { return tip(C).number == first; }));
  B.crash();
  lift(half);
  B.start();
  EXPECT_TRUE(answered(settle(), 2 * kPromised));
  EXPECT_TRUE(vm().lineage().leads_to(committed, vm().final_position()));
  EXPECT_TRUE(answered_again(second));
}

TEST_F(Log, AnOldCheckpointReachesAMajorityThatALaterGenerationCanStillOverrule) {
  // Only A holds two checkpoints.
  auto cut = drop(a<Append>());
  settle({&A});
  ASSERT_TRUE(within(kPromptly, [&] { return tip(A) != tip(B); }));
  const Position first = tip(A);
  cut_one_more();
  A.crash();

  // g2 settles on B alone, without them.
  world.leases.cut_off = {C.name};
  ASSERT_TRUE(within(kPromised, [&] { return vm().replica(B.name).freshness().stamp == Generation{2}; }));
  B.crash();

  // g3 copies the first to C. It is now on a majority, but nothing may leave.
  lift(cut);
  cut = deliver_only_up_to(first.number, C);
  A.start();
  ASSERT_TRUE(within(2 * kPromised, [&] { return tip(C) == first; }));
  wait(500ms);
  EXPECT_EQ(applied_at_bank(), 1);
  A.crash();

  // g4 finds B fresher than C, and drops it.
  lift(cut);
  B.start();
  EXPECT_TRUE(answered(settle(), 2 * kPromised));
  EXPECT_FALSE(vm().lineage().leads_to(first, vm().final_position()));
  EXPECT_EQ(recover(), "");
}

TEST_F(Log, TwoGenerationsEachCutADifferentCheckpointWithOneNumber) {
  drop(touching(A));
  settle({&A});
  ASSERT_TRUE(answered(settle({&B}), kPromised));
  const CheckpointNumber number = tip(A).number;
  ASSERT_NE(tip(A), vm().lineage().ancestor(tip(B), number));
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(count(EventKind::log_cut, &A), 1);
}

TEST_F(Log, TheClaimantIsTheStalestMember) {
  const auto lagging = drop(to(C) & a<Append>());
  const Request& request = settle({&A}, 8);
  ASSERT_TRUE(answered(request, kPromptly));
  world.leases.cut_off = {B.name};
  A.lose_power();
  lift(lagging);
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_EQ(running_on(), &C);
  EXPECT_TRUE(answered_again(request));
}

TEST_F(Log, TheClaimantHasCheckpointsNotYetApplied) {
  drop(from(B) | from(C));
  settle({&A}, 8);
  wait(50ms);
  A.lose_power();
  const Position logged = tip(B);
  ASSERT_NE(vm().replica(B.name).applied(), logged);
  world.network.heal();
  ASSERT_TRUE(within(kPromised, [&] { return running_on() != nullptr; }));
  EXPECT_EQ(vm().running_guest()->resumed_from, logged);
}

TEST_F(Log, AClientRetriesWhileItsReplyIsNotYetCommittedAndThePrimaryDies) {
  drop(from(A) & a<Append>());
  const Request& request = clients.send("vm", {}, {&B});
  ASSERT_TRUE(within(kPromptly, [&] { return tip(A) != tip(B); }));
  for (Host* host : {&A, &B, &C}) clients.repeat(request, *host);
  EXPECT_FALSE(answered(request, 300ms));
  A.lose_power();
  EXPECT_TRUE(answered(request, kPromised));
  EXPECT_EQ(recover(), "");
  EXPECT_TRUE(answered_again(request));
}

TEST_F(Log, TheGuestExitsInTheMiddleOfACheckpoint) {
  world.bank.down = true;
  ASSERT_TRUE(answered(clients.send("vm", {.kind = Order::Kind::exit, .pages = 8}), kPromptly));
  wait(2s);
  EXPECT_EQ(generation(), 1);
  A.lose_power();
  world.bank.down = false;
  EXPECT_TRUE(within(kPromised, [&] { return applied_at_bank() == 2; }));
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(status().state, VmState::exited);
  EXPECT_EQ(world.sim.counters[Sight::guests_resumed], 1);
}

}  // namespace
}  // namespace keel::sim
