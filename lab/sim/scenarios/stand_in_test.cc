// Spare hosts that stand in for a backup. D is the spare of every seat.
#include "protocol/flow/constants.h"
#include "protocol/timing.h"
#include "sim/scenarios/scenario.h"
#include "sim/spares.h"

namespace keel::sim {
namespace {

constexpr Duration kBeyondTheLease = 300ms;

// The guest writes about 16 MiB a second.
class StandIn : public Scenario {
 protected:
  explicit StandIn(bool controller = false)
      : Scenario(
            [controller] {
              sim::Setup setup{.through_wire = false,
                               .habits = {.stirs_every = 20ms, .pages = 200, .places = 4096},
                               .store = {.scrub_bytes_per_s = 0}};
              setup.controller = controller;
              return setup;
            }(),
            {4096, 4096}) {}

  void SetUp() override {
    Scenario::SetUp();
    choose_spares(world, "vm");
    wait(1s);
  }

  bool counts(const Host& host) {
    const Member* member = vm().record().member_on(host.name);
    return member != nullptr && !member->out;
  }

  Duration outage_after_losing_a() {
    A.lose_power();
    const Request& request = settle({&B});
    answered(request, 60s);
    fmt::print("outage: {:.0f} ms\n", to_ms(request.took()));
    return request.took();
  }

  static void limit_disk(Host& host, uint64_t bytes_per_s) {
    host.disk.queue = std::make_shared<DiskQueue>(DiskQueue{bytes_per_s});
  }

  uint64_t cut_in(Duration span) {
    const CheckpointNumber before = tip(A).number;
    wait(span);
    return tip(A).number - before;
  }
};

TEST_F(StandIn, ASilentBackupIsStoodInForAndGetsItsSeatBack) {
  C.lose_power();
  EXPECT_TRUE(within(1500ms, [&] { return tip(D).number > 0 && tip(D).number + 5 > tip(A).number; }));
  EXPECT_TRUE(world.poll_until([&] { return counts(D) && world.fully_protected(vm()); }, 2s));
  C.start();
  EXPECT_TRUE(within(2s, [&] { return counts(C); }));
  EXPECT_EQ(await(EventKind::replica_removed), &D);
  EXPECT_EQ(count(EventKind::stand_in_recruited), 1);
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(generation(), 1);
}

// C runs the VM without a seat, so the claim for D leaves it no part.
class DisplacedPrimary : public StandIn {
 protected:
  void SetUp() override {
    StandIn::SetUp();
    C.lose_power();
    ASSERT_TRUE(within(5s, [&] { return counts(D); }));
    C.start();
    operate.move("vm", C.name);
    // No proposal of C for its seat is stored.
    drop(from(C) & a<Fence>() &
         [](const Packet& packet) { return !packet.as<Fence>()->seating.newcomers.empty(); });
    drop(from(A) & a<Fence>() &
         [](const Packet& packet) { return !packet.as<Fence>()->seating.newcomers.empty(); });
    ASSERT_TRUE(within(5s, [&] { return running_on() == &C; }));
    ASSERT_FALSE(counts(C));
  }
};

TEST_F(DisplacedPrimary, HandsOverToItsStandInAndDoesNotTakeTheVmBack) {
  operate.move("vm", D.name);
  EXPECT_TRUE(within(kPromised, [&] { return running_on() == &D; }));
  wait(3s);
  EXPECT_EQ(running_on(), &D);
  EXPECT_EQ(generation(), 3);
  EXPECT_EQ(count(EventKind::deposed), 0);
  EXPECT_EQ(recover(), "");
}

TEST_F(DisplacedPrimary, LeavesItToTheMembersIfItsStandInDies) {
  operate.move("vm", D.name);
  ASSERT_TRUE(within(1s, [&] { return &holder() == &D; }));
  D.lose_power();
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(StandIn, ThePrimaryDiesJustAfterABackupReturnsOnASlowLink) {
  C.lose_power();
  wait(5s);
  for (const Host* host : {&A, &B}) world.network.cap(host->index, 2 * MiB, C.index);
  C.start();
  wait(200ms);
  EXPECT_LT(outage_after_losing_a(), timing::kLease + kBeyondTheLease);
  EXPECT_EQ(recover(), "");
}

TEST_F(StandIn, ThePrimaryDiesWhileABackupsDiskStalls) {
  C.disk.set_latency(1h);
  wait(1500ms);
  EXPECT_LT(outage_after_losing_a(), timing::kLease + kBeyondTheLease);
  EXPECT_EQ(recover(), "");
}

TEST_F(StandIn, ASlowBackupHoldsTheGuestBackOnlyUntilItsStandInIsWhole) {
  const uint64_t usual = cut_in(1s);
  for (const Host* host : {&A, &B}) world.network.cap(host->index, 2 * MiB, C.index);
  ASSERT_TRUE(within(5s, [&] { return counts(D); }));
  wait(1500ms);
  // The guest stirs at random, so its epochs vary by a tenth from second to second even when nothing holds
  // it.
  const uint64_t held = world.sim.counters[Sight::guest_held_by_pace];
  EXPECT_GT(cut_in(3s), 3 * usual * 2 / 3);
  EXPECT_EQ(world.sim.counters[Sight::guest_held_by_pace], held);
  EXPECT_LT(outage_after_losing_a(), timing::kLease + kBeyondTheLease);
  EXPECT_EQ(recover(), "");
}

TEST_F(StandIn, APrimaryOnASlowDiskHandsOverAndHoldsNothingBack) {
  limit_disk(A, 1 * MiB);
  EXPECT_TRUE(within(2500ms, [&] { return running_on() == &B || running_on() == &C; }));
  EXPECT_TRUE(within(2s, [&] { return count(EventKind::stand_in_recruited) == 1; }));
  EXPECT_TRUE(within(kPromised, [&] { return counts(D); }));
  EXPECT_EQ(generation(), 2);
  EXPECT_EQ(recover(), "");
}

TEST_F(StandIn, ADistantBackupDoesNotSlowTheGuest) {
  D.node().leave();
  world.habits.pages = 8;
  wait(1s);
  const CheckpointNumber usual = cut_in(3s);
  world.network.impair(C.index, {.delay = 300ms});
  wait(4s);
  EXPECT_GT(cut_in(3s), usual / 2);
  EXPECT_EQ(count(EventKind::copy_started), 0);
  EXPECT_LT(tip(A).number - tip(C).number, usual / 3);
}

TEST_F(StandIn, OneThatIsBeingFilledVotesInATakeoverButCommitsNothing) {
  const auto no_pages = drop(a<CopyPages>());
  C.lose_power();
  ASSERT_EQ(await(EventKind::members_changed), &A);
  EXPECT_FALSE(counts(D));
  A.lose_power();
  const Request& request = settle({&B});
  ASSERT_EQ(await(EventKind::fenced), &B);
  EXPECT_FALSE(answered(request, kPromised));
  lift(no_pages);
  EXPECT_TRUE(answered(request, 1s));
  EXPECT_EQ(recover(), "");
}

TEST_F(StandIn, ATakeoverGivesTheSeatBackIfThatIsQuicker) {
  drop(to(D) & a<CopyPages>());
  C.lose_power();
  wait(5s);
  ASSERT_EQ(vm().record().member_on(C.name), nullptr);
  C.start();
  EXPECT_LT(outage_after_losing_a(), timing::kLease + 2 * kBeyondTheLease);
  EXPECT_TRUE(counts(C));
  EXPECT_EQ(recover(), "");
}

// C answers fences, but takes no checkpoint, and has missed some.
class Relief : public StandIn {
 protected:
  void lose_a() {
    starved = drop(to(C) & a<Append>());
    wait(200ms);
    A.crash();
  }

  FakeNetwork::RuleId starved = 0;
};

TEST_F(Relief, ASpareMakesTheMajorityThatABackupIsTooSlowFor) {
  lose_a();
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_TRUE(counts(D));
  EXPECT_EQ(vm().record().member_on(A.name), nullptr);
  EXPECT_EQ(recover(), "");
}

TEST_F(Relief, NothingLeavesUntilTheSpareIsWhole) {
  const auto no_pages = drop(a<CopyPages>());
  lose_a();
  const Request& request = settle({&B});
  EXPECT_FALSE(answered(request, 5s));
  EXPECT_EQ(count(EventKind::stand_in_recruited), 1);
  EXPECT_EQ(vm().record().member_on(D.name), nullptr);
  lift(no_pages);
  EXPECT_TRUE(answered(request, 2s));
  EXPECT_EQ(recover(), "");
}

TEST_F(Relief, WhatItCommittedOutlastsTheNewPrimaryThoughTheOldOneReturns) {
  lose_a();
  const Request& request = settle({&B});
  ASSERT_TRUE(answered(request, kPromised));
  B.lose_power();
  A.start();
  lift(starved);
  EXPECT_TRUE(answered(settle({&C}), 10s));
  EXPECT_TRUE(answered_again(request));
  EXPECT_EQ(recover(), "");
}

TEST_F(Relief, TheBackupStoresTheProposalBeforeTheSpareHasASeat) {
  drop(to(C) & a<Fence>() &
       [](const Packet& packet) { return !packet.as<Fence>()->seating.newcomers.empty(); });
  lose_a();
  EXPECT_FALSE(within(5s, [&] { return counts(D); }));
  EXPECT_GE(count(EventKind::copy_finished), 1);
  EXPECT_EQ(recover(), "");
}

// C stores only the warning. A and C are a majority of the old members, and lack what B and D have committed.
TEST_F(Relief, TheOldMembersDoNotGoOnAloneThoughTheLeaseStoreForgetsIt) {
  drop(to(C) & (a<Announce>() | (a<Fence>() & [](const Packet& packet) {
                  return packet.as<Fence>()->record.goal.stand_in.has_value();
                })));
  world.leases.cut_off = {C.name};
  E.lose_power();
  lose_a();
  const Request& request = settle({&B});
  ASSERT_EQ(await(EventKind::fenced), &B);
  const auto before = world.leases.snapshot();
  ASSERT_TRUE(answered(request, kPromised));
  B.lose_power();
  D.lose_power();
  world.network.heal();
  world.leases.heal();
  world.restore_lease_store(before, false);
  A.start();
  ASSERT_NE(await(EventKind::claimed), nullptr);
  EXPECT_EQ(await(EventKind::fenced, 10s), nullptr);
}

TEST_F(Relief, ABackupThatCatchesUpFirstEndsTheWait) {
  drop(to(D) & a<CopyPages>());
  lose_a();
  const Request& request = settle({&B});
  ASSERT_EQ(await(EventKind::stand_in_recruited), &B);
  lift(starved);
  EXPECT_TRUE(answered(request, 1s));
  EXPECT_EQ(recover(), "");
}

TEST_F(StandIn, ThePrimaryDiesJustAfterABackupsDiskSlows) {
  limit_disk(C, 1 * MiB);
  wait(300ms);
  EXPECT_LT(outage_after_losing_a(), kPromised);
  EXPECT_EQ(recover(), "");
}

TEST_F(StandIn, OneThatTakesOverStays) {
  C.lose_power();
  ASSERT_TRUE(within(kPromised, [&] { return counts(D); }));
  world.leases.cut_off = {B.name};
  A.lose_power();
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(running_on(), &D);
  EXPECT_EQ(generation(), 2);
}

// How long the one disk has been slow when the other backup dies.
class BesideASlowBackup : public StandIn, public testing::WithParamInterface<int> {
 protected:
  BesideASlowBackup() : StandIn(true) {}
};
INSTANTIATE_TEST_SUITE_P(Milliseconds, BesideASlowBackup, testing::Values(0, 300, 1000, 2500, 5000));

TEST_P(BesideASlowBackup, ADeadOneIsStoodInForAndThenBothAreReplaced) {
  const uint64_t usual = cut_in(1s);
  limit_disk(C, 512 * KiB);
  wait(GetParam() * 1ms);
  B.lose_power();
  EXPECT_TRUE(within(1500ms, [&] { return count(EventKind::stand_in_recruited) > 0; }));
  EXPECT_TRUE(within(5s, [&] { return counts(D) || counts(E); }));
  EXPECT_TRUE(within(8s, [&] { return counts(D) && counts(E); }));
  wait(1500ms);
  EXPECT_GT(cut_in(3s), 3 * usual * 2 / 3);
  EXPECT_EQ(generation(), 1);
  C.disk.queue.reset();
  EXPECT_EQ(recover(), "");
}

// A sends more copies to D than it has slots, and the last of its VMs has E as its spare.
TEST_F(StandIn, CopiesToASlowOneHoldUpNoneToAnother) {
  const auto launch_with = [&](const std::string& name, const Host& spare) {
    launch(name, {A.name, B.name, C.name}, {4096, 4096});
    choose_spares(world, name, {spare.name});
  };
  for (int number = 0; number < flow::kCopiesAtOnce; ++number) launch_with(fmt::format("to-d-{}", number), D);
  launch_with("to-e", E);
  wait(1s);
  world.network.cap(A.index, 1 * MiB, D.index);
  // Its copy is ready to begin only when the others have every slot.
  const auto rule = drop(from(A) & to(E) & a<CopyBegin>());
  C.lose_power();
  ASSERT_TRUE(within(3s, [&] { return count(EventKind::copy_started) > flow::kCopiesAtOnce + 1; }));
  wait(500ms);
  lift(rule);
  EXPECT_TRUE(world.poll_until([&] { return world.fully_protected(vm("to-e")); }, 3s));
  EXPECT_EQ(count(EventKind::copy_finished), 1) << "the others should still be crawling";
}

TEST_F(StandIn, NoneIsCalledWhileEveryMemberIsSlow) {
  for (Host* host : {&A, &B}) limit_disk(*host, 6 * MiB);
  limit_disk(C, 5 * MiB);
  wait(10s);
  EXPECT_EQ(count(EventKind::stand_in_recruited), 0);
}

TEST_F(StandIn, ASpareThatIsDoingNoBetterIsNotCalled) {
  D.node().leave();
  C.lose_power();
  wait(5s);
  EXPECT_EQ(count(EventKind::stand_in_recruited), 0);
}

}  // namespace
}  // namespace keel::sim
