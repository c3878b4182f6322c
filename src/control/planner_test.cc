#include "control/planner.h"

#include <gmock/gmock.h>

#include "control/rebalance.h"
#include "control/test_fleet.h"

namespace keel::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr Duration kGrace = 30s;

class PlannerTest : public testing::Test {
 protected:
  Plan plan_after(Duration wait) {
    view = fleet.view();
    return plan_view_after(wait);
  }

  Plan plan_view_after(Duration wait) {
    Placer placer(view);
    Plan plan = planner.plan(view, placer, now += wait, lost);
    fleet.set_goals(plan.changes);
    fleet.set_goals(plan.spares);
    return plan;
  }

  // Gives the number of steps.
  size_t rebalance_fully(const Pins& pins = {}) {
    for (size_t steps = 0;; fleet.meet_goals()) {
      view = fleet.view();
      Placer placer(view);
      const Rebalancing round = rebalance(view, pins, placer);
      EXPECT_LE(round.changes.size(), kRebalancingAtOnce);
      fleet.set_goals(round.changes);
      for (const HostId& name : round.filled) fleet.hosts[name].filling = false;
      if (round.changes.empty()) return steps;
      steps += round.changes.size();
    }
  }

  TestFleet fleet{8, 4};
  Fleet view;
  std::set<HostId> lost;
  Planner planner{kGrace};
  Time now;
};

TEST(LargeFleet, IsPlannedAndRebalancedInManyTurnsAsItWouldBeInOne) {
  TestFleet fleet(200, 10);
  fleet.down = {host(7), host(107)};
  ASSERT_TRUE(fleet.fill(4000));
  fleet.down.clear();
  for (auto& [name, record] : fleet.hosts) record.filling = true;
  fleet.crash(host(0));
  const Fleet view = fleet.view();
  const auto in_turns = [](auto& work, size_t least) {
    for (size_t turns = 1;; ++turns) {
      Turn turn;
      const auto result = work.go_on(turn);
      if (!result) continue;
      EXPECT_GE(turns, least);
      return *result;
    }
  };
  const auto expect_same = [](const std::vector<GoalChange>& one, const std::vector<GoalChange>& other) {
    EXPECT_FALSE(one.empty());
    EXPECT_TRUE(std::ranges::equal(one, other, {}, &GoalChange::goal, &GoalChange::goal));
  };
  Placer at_once(view);
  Placer by_turns(view);
  const Plan whole = Planner(kGrace).plan(view, at_once, {}, {host(0)});
  Planner planner(kGrace);
  planner.begin(view, by_turns, {}, {host(0)});
  const Plan pieced = in_turns(planner, 2 * view.vms.size() / Turn::kSteps);
  expect_same(whole.changes, pieced.changes);
  expect_same(whole.spares, pieced.spares);
  Rebalancer rebalancer(view, {}, by_turns, {});
  expect_same(rebalance(view, {}, at_once).changes, in_turns(rebalancer, 2).changes);
}

TEST_F(PlannerTest, JustEnoughReplicasLeaveAHostThatTablesHaveOutgrown) {
  for (auto& [name, record] : fleet.hosts) record.disk_bytes = 100 * MiB;
  const VmRecord& growing = fleet.add(0, 1, 2);
  for (int i = 0; i < 4; ++i) fleet.add(5, 0, 7);
  const auto copies_with = [&](uint32_t tables_mib) {
    size_t copies = 0;
    for (int round = 0; round < 5; ++round, fleet.meet_goals()) {
      view = fleet.view();
      view.hosts.at(growing.holder).report->vms.at(0).table_pages = tables_mib * MiB / kPageSize;
      copies += plan_view_after(1s).changes.size();
    }
    return copies;
  };
  EXPECT_EQ(copies_with(20), 0);
  EXPECT_EQ(copies_with(30), 1);
  EXPECT_EQ(copies_with(60), 2);
  EXPECT_EQ(Placer(view).replicas(host(0)), 2);
  for (const auto& [name, vm] : fleet.vms) EXPECT_EQ(fleet.racks_of(vm), 3);

  // An operator who names the hosts may overfill one.
  for (int i = 0; i < 6; ++i) fleet.add(5, 0, 7);
  EXPECT_EQ(copies_with(1), 0);
}

TEST_F(PlannerTest, ARebootWithinTheGracePeriodCopiesNothing) {
  ASSERT_TRUE(fleet.fill(40));
  for (int reboot = 0; reboot < 3; ++reboot) {
    fleet.crash(host(0));
    EXPECT_THAT(plan_after(1s).changes, IsEmpty());
    EXPECT_THAT(plan_after(kGrace - 1s).changes, IsEmpty());
    fleet.down.clear();
    EXPECT_THAT(plan_after(1s).returned, ElementsAre(host(0)));
  }
}

TEST_F(PlannerTest, RepairsALostRackWithBoundedCopiesAndPeers) {
  fleet = TestFleet(200, 10);
  ASSERT_TRUE(fleet.fill(4000));
  for (size_t i = 3; i < 200; i += 10) fleet.crash(host(i));
  plan_after(0s);
  now += kGrace;

  int rounds = 0;
  for (Plan plan = plan_after(1s); !plan.changes.empty(); plan = plan_after(1s), ++rounds) {
    std::map<HostId, int> from;
    std::map<HostId, int> to;
    for (const GoalChange& change : plan.changes) {
      ASSERT_LE(++from[change.vm->holder], kCopiesFromAHost);
      ASSERT_LE(++to[*joining_host(fleet.vms[change.vm->name])], kCopiesToAHost);
    }
    ASSERT_LE(plan.changes.size() + plan_after(1s).changes.size(), kCopiesInTheFleet);
    fleet.meet_goals();
  }
  for (const auto& [name, vm] : fleet.vms) ASSERT_EQ(fleet.racks_of(vm), 3);
  EXPECT_LE(rounds, 15);
  EXPECT_LE(fleet.most_peers(), 2 * kReach);
}

TEST_F(PlannerTest, EverySeatGetsASpareThatOutlivesItsRackAndTheyAreSpread) {
  fleet = TestFleet(200, 10);
  ASSERT_TRUE(fleet.fill(1000));
  while (!plan_after(1s).spares.empty()) ASSERT_LT(now, Time(20s));
  std::map<std::pair<HostId, std::string>, int> called;
  for (const auto& [name, vm] : fleet.vms) {
    ASSERT_EQ(vm.goal.spares.size(), kReplicas);
    for (const auto& [seat, spare] : vm.goal.spares) {
      for (const HostId& other : vm.goal.hosts) ASSERT_NE(fleet.hosts[spare].rack, fleet.hosts[other].rack);
      ASSERT_LE((++called[{spare, fleet.hosts[seat].rack}]), 15) << "more than its own replicas";
    }
  }
}

TEST_F(PlannerTest, OnThreeRacksASpareSharesOnlyTheRackOfItsSeat) {
  fleet = TestFleet(5, 3);
  const VmRecord& vm = fleet.add(0, 1, 2);
  plan_after(0s);
  EXPECT_THAT(vm.goal.spares, ElementsAre(Spare{host(0), host(3)}, Spare{host(1), host(4)}));
}

TEST_F(PlannerTest, ASpareIsKeptThroughARebootButNotACordon) {
  fleet = TestFleet(4, 4);
  const VmRecord& vm = fleet.add(0, 1, 2);
  plan_after(0s);
  fleet.crash(host(3));
  EXPECT_THAT(plan_after(1s).spares, IsEmpty());
  fleet.down.clear();
  fleet.hosts[host(3)].mode = HostMode::cordoned;
  plan_after(1s);
  EXPECT_THAT(vm.goal.spares, IsEmpty());
}

TEST_F(PlannerTest, SparesNeverPromiseMoreDiskThanAHostHas) {
  fleet = TestFleet(4, 4);
  fleet.hosts[host(3)].disk_bytes = 40 * MiB;
  for (int i = 0; i < 3; ++i) fleet.add(0, 1, 2);
  EXPECT_EQ(plan_after(0s).spares.size(), 2);
  EXPECT_THAT(plan_after(1s).spares, IsEmpty());
}

class PlannerWithStandIn : public PlannerTest {
 protected:
  PlannerWithStandIn() {
    vm.goal.stand_in = Spare{host(2), host(7)};
    vm.members[2].host = host(7);
    fleet.crash(host(2));
    plan_after(0s);
  }

  VmRecord& vm = fleet.add(0, 1, 2);
};

TEST_F(PlannerWithStandIn, ItStaysForGoodOnlyAfterTheGracePeriod) {
  EXPECT_THAT(plan_after(kGrace - 1s).changes, IsEmpty());
  plan_after(1s);
  EXPECT_THAT(vm.goal.hosts, ElementsAre(host(0), host(1), host(7)));
  EXPECT_FALSE(vm.goal.stand_in);
}

TEST_F(PlannerWithStandIn, NoOtherReplicaMovesOntoItsRack) {
  const Goal moved = move_goal(view, Placer(view), vm, host(3)).value();
  EXPECT_THAT(moved.hosts, ElementsAre(host(0), host(1), host(3)));
  fleet.hosts[host(1)].mode = HostMode::removing;
  for (int i = 0; i < 2; ++i) plan_after(1s);
  EXPECT_THAT(vm.goal.hosts, ElementsAre(host(0), testing::Ne(host(1)), host(7)));
  EXPECT_EQ(fleet.racks_of(vm), 3);
}

TEST_F(PlannerTest, AHostThatIsDeclaredLostGetsNoGracePeriod) {
  const VmRecord& vm = fleet.add(0, 1, 2);
  lost = {host(1)};
  EXPECT_THAT(plan_after(0s).changes, IsEmpty()) << "it has returned since the lives were read";
  fleet.crash(host(1));
  EXPECT_EQ(plan_after(0s).changes.size(), 1);
  EXPECT_EQ(fleet.racks_of(vm), 3);
}

TEST_F(PlannerTest, ReplicasThatComeToShareARackAreSeparated) {
  const std::vector vms{&fleet.add(0, 1, 2), &fleet.add(1, 0, 2), &fleet.add(2, 0, 1), &fleet.add(0, 1, 6)};
  fleet.hosts[host(1)].rack = fleet.hosts[host(6)].rack = "r0";
  for (; !plan_after(1s).changes.empty(); fleet.meet_goals()) ASSERT_LT(now, Time(10s));
  for (const VmRecord* vm : vms) EXPECT_EQ(fleet.racks_of(*vm), 3) << vm->name;
}

TEST_F(PlannerTest, TheVmWithFewestCurrentReplicasGoesFirst) {
  for (int i = 0; i < 5; ++i) fleet.add(0, 1, 2);
  const std::string endangered = fleet.add(0, 1, 3).name;
  fleet.crash(host(1));
  fleet.behind.insert(host(3));
  plan_after(0s);
  EXPECT_EQ(plan_after(kGrace).changes.at(0).vm->name, endangered);
}

TEST_F(PlannerTest, LeavesAloneWhatItCannotHelp) {
  fleet = TestFleet(6, 3);
  fleet.add(0, 1, 2);  // Loses its quorum.
  fleet.add(3, 4, 5);  // Has no third rack left.
  for (size_t i : {1, 2, 5}) fleet.crash(host(i));
  plan_after(0s);
  EXPECT_THAT(plan_after(100 * kGrace).changes, IsEmpty());
}

TEST_F(PlannerTest, BelievesAHolderThatReachesAHostWhichTheControllerCannot) {
  fleet.add(0, 1, 2);
  view = fleet.view();
  view.hosts[host(1)].report.reset();
  plan_view_after(0s);
  EXPECT_THAT(plan_view_after(100 * kGrace).changes, IsEmpty());
}

TEST_F(PlannerTest, ReplacesAReplicaThatNeverKeepsUp) {
  const VmRecord& vm = fleet.add(0, 1, 2);
  fleet.behind.insert(host(2));
  plan_after(0s);
  EXPECT_THAT(plan_after(2 * kGrace).changes, IsEmpty());
  plan_after(8 * kGrace);
  EXPECT_THAT(vm.goal.hosts, ElementsAre(host(0), host(1), testing::Ne(host(2))));
}

TEST_F(PlannerTest, GivesUpAMoveWhoseDestinationDied) {
  VmRecord& vm = fleet.add(0, 1, 2);
  const Goal before = vm.goal;
  vm.goal = {{host(3), host(1), host(2)}, host(3)};
  fleet.crash(host(3));
  EXPECT_THAT(plan_after(0s).changes, IsEmpty());
  plan_after(kAbandonAfter);
  EXPECT_EQ(vm.goal, before);
}

TEST_F(PlannerTest, FindsAnotherHostForAVmThatIsBeingCreated) {
  VmRecord& vm = fleet.add(0, 1, 2);
  vm.members.resize(1);
  fleet.crash(host(2));
  plan_after(0s);
  plan_after(kAbandonAfter);
  EXPECT_EQ(fleet.racks_of(vm), 3);
}

TEST_F(PlannerTest, GivesUpACopyToAHostWhoseDiskHasFilled) {
  VmRecord& vm = fleet.add(0, 1, 2);
  const Goal before = vm.goal;
  vm.goal = {{host(3), host(1), host(2)}, host(3)};
  view = fleet.view();
  view.hosts.at(host(3)).report->free_disk_bytes = 0;
  plan_view_after(0s);
  EXPECT_EQ(vm.goal, before);
}

TEST_F(PlannerTest, EmptiesAHostThatIsBeingRemoved) {
  ASSERT_TRUE(fleet.fill(80));
  fleet.hosts[host(0)].mode = HostMode::removing;
  while (!plan_after(1s).changes.empty()) fleet.meet_goals();
  for (const auto& [name, vm] : fleet.vms) EXPECT_TRUE(!vm.involves(host(0)) && fleet.racks_of(vm) == 3);
}

TEST_F(PlannerTest, AnnouncesOnlyUnmetGoalsAndOrphans) {
  const VmRecord& settled = fleet.add(0, 1, 2);
  EXPECT_THAT(plan_after(0s).announcements, IsEmpty());

  VmRecord& deleted = fleet.add(4, 5, 6);
  deleted.goal.deleted = true;
  fleet.add(5, 6, 7).goal.run = false;
  view = fleet.view();
  view.hosts[host(1)].report->replicas = {{settled.name, settled.id}};
  view.hosts[host(2)].report->replicas = {{settled.name, {99}}};  // Of an earlier VM with this name.
  view.hosts[host(3)].report->replicas = {{settled.name, settled.id}};
  view.hosts[host(4)].report->replicas = {{deleted.name, deleted.id}};
  const auto* const stopping = view.vms[2].get();
  EXPECT_THAT(plan_view_after(1s).announcements,
              ElementsAre(Pair(host(2), view.vms[0].get()), Pair(host(3), view.vms[0].get()),
                          Pair(host(4), view.vms[1].get()), Pair(host(5), stopping), Pair(host(6), stopping),
                          Pair(host(7), stopping)));
}

TEST_F(PlannerTest, CalmEndsWhenAHostComesOrGoes) {
  plan_after(0s);
  EXPECT_EQ(plan_after(10s).calm_for, 10s);
  fleet.crash(host(0));
  EXPECT_EQ(plan_after(10s).calm_for, 0s);
}

TEST_F(PlannerTest, AReturningHostGetsItsPrimariesBackWithoutACopy) {
  ASSERT_TRUE(fleet.fill(160));
  fleet.crash(host(0));
  fleet.down.clear();
  EXPECT_EQ(rebalance_fully(), 0) << "only a filling host draws VMs";

  fleet.hosts[host(0)].filling = true;
  EXPECT_LE(rebalance_fully(), 21);
  EXPECT_THAT(fleet.range(&Placer::primaries), Pair(testing::Ge(19), testing::Le(21)));
  EXPECT_FALSE(fleet.hosts[host(0)].filling);
}

TEST_F(PlannerTest, ANewRackGetsMostOfItsShare) {
  fleet = TestFleet(40, 5);
  for (size_t i = 0; i < 40; i += 5) fleet.down.insert(host(i));
  ASSERT_TRUE(fleet.fill(800));
  for (const HostId& name : std::exchange(fleet.down, {})) fleet.hosts[name].filling = true;
  rebalance_fully();
  EXPECT_GE(fleet.range(&Placer::primaries).first, 18);
  EXPECT_GE(fleet.range(&Placer::replicas).first, 54);
  for (const auto& [name, vm] : fleet.vms) ASSERT_EQ(fleet.racks_of(vm), 3);
}

TEST_F(PlannerTest, RebalancingLeavesABalancedFleetAndOperatorsMovesAlone) {
  ASSERT_TRUE(fleet.fill(100));
  for (auto& [name, record] : fleet.hosts) record.filling = true;
  EXPECT_EQ(rebalance_fully(), 0);

  Pins pins;
  for (auto& [name, vm] : fleet.vms) {
    if (vm.member_on(host(0)) != nullptr) vm.holder = host(0);
    pins[name] = vm.holder;
  }
  for (auto& [name, record] : fleet.hosts) record.filling = true;
  EXPECT_EQ(rebalance_fully(pins), 0);
}

}  // namespace
}  // namespace keel::test
