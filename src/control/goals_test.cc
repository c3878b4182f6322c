// Moves, drains and ok-to-stop.
#include <gmock/gmock.h>

#include "control/drain.h"
#include "control/test_fleet.h"

namespace keel::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class GoalsTest : public testing::Test {
 protected:
  Result<Goal> move(const std::optional<HostId>& to) const {
    const Fleet view = fleet.view();
    return move_goal(view, Placer(view), vm, to);
  }

  TestFleet fleet{8, 4};
  VmRecord& vm = fleet.add(0, 1, 2);
};

TEST_F(GoalsTest, AMoveGoesToTheLeastBusyCurrentBackup) {
  fleet.add(1, 2, 3);
  EXPECT_EQ(move({}), with_primary(vm.goal, host(2)));
  fleet.behind.insert(host(2));
  EXPECT_EQ(move({}), with_primary(vm.goal, host(1)));
  fleet.hosts[host(1)].mode = HostMode::cordoned;
  EXPECT_EQ(move({}).error().code, Errc::conflict);
}

TEST_F(GoalsTest, AMoveElsewhereKeepsThreeRacks) {
  EXPECT_EQ(move(host(3)), (Goal{{host(3), host(1), host(2)}, host(3)}));
  EXPECT_EQ(move(host(5)), (Goal{{host(0), host(5), host(2)}, host(5)}));
}

TEST_F(GoalsTest, AMoveCanBeRepeatedOrCancelledButNotRedirected) {
  const Goal before = vm.goal;
  EXPECT_EQ(move(host(0)), before);
  vm.goal = move(host(3)).value();
  EXPECT_EQ(move(host(3)), vm.goal);
  EXPECT_THAT(move(host(1)).error().message, HasSubstr("cancel"));
  EXPECT_EQ(abandoned_goal(vm), before);
}

TEST_F(GoalsTest, ABadDestinationIsRefusedWithItsReason) {
  fleet.down.insert(host(3));
  fleet.hosts[host(4)].mode = HostMode::draining;
  fleet.hosts[host(5)].memory_bytes = 8 * MiB;
  fleet.hosts[host(6)].disk_bytes = 8 * MiB;
  EXPECT_THAT(move(host(3)).error().message, HasSubstr("does not answer"));
  EXPECT_THAT(move(host(4)).error().message, HasSubstr("draining"));
  EXPECT_THAT(move(host(5)).error().message, HasSubstr("memory"));
  EXPECT_THAT(move(host(6)).error().message, HasSubstr("disk"));
  EXPECT_EQ(move(host(9)).error().code, Errc::not_found);
}

TEST_F(GoalsTest, ADrainHandsOverEveryPrimaryAtOnceAndEvenly) {
  ASSERT_TRUE(fleet.fill(159));
  fleet.hosts[host(0)].mode = HostMode::draining;
  const Drain drain = plan_drain(fleet.view(), host(0), false);
  EXPECT_EQ(drain.handovers.size(), 20);
  fleet.set_goals(drain.handovers);
  EXPECT_FALSE(plan_drain(fleet.view(), host(0), false).progress.finished);

  fleet.meet_goals();
  EXPECT_TRUE(plan_drain(fleet.view(), host(0), false).progress.finished);
  EXPECT_FALSE(plan_drain(fleet.view(), host(0), true).progress.finished);
  EXPECT_LE(fleet.range(&Placer::primaries).second, 24);
}

TEST_F(GoalsTest, ADrainDoesNotWaitForAMoveThatIsStillCopying) {
  vm.goal = {{host(4), host(1), host(2)}, host(4)};
  fleet.behind = {host(1)};
  fleet.set_goals(plan_drain(fleet.view(), host(0), false).handovers);
  EXPECT_EQ(vm.goal.stopover, host(2));
  EXPECT_THAT(plan_drain(fleet.view(), host(0), false).handovers, testing::IsEmpty());

  fleet.behind = {host(2)};
  fleet.set_goals(plan_drain(fleet.view(), host(0), false).handovers);
  EXPECT_EQ(vm.claimed_by(host(1), {}, {}).goal, (Goal{vm.goal.hosts, host(4)}));
  EXPECT_EQ(vm.claimed_by(host(2), {}, {}).goal, Goal{vm.goal.hosts});
}

TEST_F(GoalsTest, ADrainWaitsForAHolderThatHasOnlyClaimedForItsHeir) {
  const VmStatus running = fleet.status(vm);
  vm.holder = host(1);
  Fleet view = fleet.view();
  EXPECT_TRUE(plan_drain(view, host(0), false).progress.finished);
  view.hosts.at(host(0)).report->vms.push_back(running);
  EXPECT_FALSE(plan_drain(view, host(0), false).progress.finished);
}

TEST_F(GoalsTest, ADrainOfASilentHostWaitsUntilTheHeirRuns) {
  vm.holder = host(1);
  Fleet view = fleet.view();
  view.hosts.at(host(0)).report.reset();
  EXPECT_TRUE(plan_drain(view, host(0), false).progress.finished);
  view.hosts.at(host(1)).report->vms.at(0).state = VmState::starting;
  EXPECT_FALSE(plan_drain(view, host(0), false).progress.finished);
}

TEST_F(GoalsTest, APrimaryHeardThroughABackupGetsNoHeirThatLacksItsOutlet) {
  Fleet view = fleet.view();
  FleetHost& holder = view.hosts.at(host(0));
  holder.relayed = std::exchange(holder.report, {})->vms;
  holder.relayed.at(0).streams = {{.outlet = "bank"}};
  view.hosts.at(host(1)).report->outlets = {{"bank", 1min}};
  view.hosts.at(host(2)).report->outlets = {{"bank", 0s}};
  EXPECT_EQ(leaving_goal(view, Placer(view), vm)->primary, host(2));
}

TEST_F(GoalsTest, AHostThatIsCutFromAPrimaryLetsNoMemberStop) {
  Fleet view = fleet.view();
  view.hosts.at(host(0)).report.reset();
  for (const HostId& member : vm.goal.hosts) EXPECT_FALSE(check_ok_to_stop(view, {member}));
  EXPECT_FALSE(plan_drain(view, host(0), false).progress.finished);
}

TEST_F(GoalsTest, AVmWithNoRecordHoldsUpADrainAndAStop) {
  Fleet view = fleet.view();
  view.vms.clear();
  const DrainProgress progress = plan_drain(view, host(0), false).progress;
  EXPECT_FALSE(progress.finished);
  EXPECT_THAT(progress.stuck, ElementsAre(HasSubstr("no record explains")));
  EXPECT_TRUE(plan_drain(view, host(1), false).progress.finished);
  EXPECT_FALSE(plan_drain(view, host(1), true).progress.finished);
  EXPECT_FALSE(check_ok_to_stop(view, {host(0)}));
  EXPECT_FALSE(check_ok_to_stop(view, {host(1), host(2)}));
  EXPECT_TRUE(check_ok_to_stop(view, {host(4)}));
}

TEST_F(GoalsTest, ASilentHolderOfAVmWithNoRecordIsNeitherDrainedNorOkToStop) {
  fleet.down = {host(0), host(4)};
  Fleet view = fleet.view();
  view.vms.clear();
  view.hosts[host(1)].report->replicas.front().promised_to = host(0);
  EXPECT_FALSE(plan_drain(view, host(0), false).progress.finished);
  EXPECT_FALSE(check_ok_to_stop(view, {host(0)}));
  EXPECT_TRUE(plan_drain(view, host(4), false).progress.finished);
  EXPECT_TRUE(check_ok_to_stop(view, {host(4)}));
}

TEST_F(GoalsTest, ADrainSaysWhatIsStuck) {
  fleet.behind = {host(1), host(2)};
  EXPECT_THAT(plan_drain(fleet.view(), host(0), false).progress.stuck, ElementsAre(HasSubstr("no current")));
  fleet.down = {host(3), host(5), host(7)};
  EXPECT_THAT(plan_drain(fleet.view(), host(1), true).progress.stuck, ElementsAre(HasSubstr("third rack")));
}

TEST_F(GoalsTest, OkToStopNeedsACurrentMajorityElsewhere) {
  EXPECT_TRUE(check_ok_to_stop(fleet.view(), {host(0), host(4)}));
  EXPECT_THAT(check_ok_to_stop(fleet.view(), {host(0), host(1)}).error().message, HasSubstr(vm.name));
  fleet.behind.insert(host(2));
  EXPECT_FALSE(check_ok_to_stop(fleet.view(), {host(1)}));
  EXPECT_TRUE(check_ok_to_stop(fleet.view(), {host(2)}));

  fleet.behind.clear();
  Fleet view = fleet.view();
  view.hosts[host(2)].report.reset();  // Too recently for the holder to know.
  EXPECT_FALSE(check_ok_to_stop(view, {host(1)}));
}

TEST_F(GoalsTest, OnlyAnUnusedHostCanBeRemoved) {
  EXPECT_FALSE(check_unused(fleet.view(), host(1)));
  vm.goal.deleted = true;
  Fleet view = fleet.view();
  EXPECT_TRUE(check_unused(view, host(1)));
  view.unreadable.emplace_back("a record that might name it");
  EXPECT_EQ(check_unused(view, host(1)).error().code, Errc::corrupt);
}

TEST_F(GoalsTest, AHostWithAReplicaThatNoRecordExplainsCannotBeRemoved) {
  Fleet view = fleet.view();
  view.vms.clear();
  EXPECT_THAT(check_unused(view, host(1)).error().message, HasSubstr("no record explains"));
}

TEST_F(GoalsTest, RemovingADeadHostIsNotDeclaringItLost) {
  fleet.crash(host(1));
  EXPECT_THAT(check_unused(fleet.view(), host(1)).error().message, HasSubstr("keel host lost h001"));
}

TEST(HostRecord, SurvivesTheStoreAndRefusesOtherFormats) {
  const HostRecord record{{"h"}, "r", "a:1", "b:2", 3, 4, HostMode::removing, true, 7};
  EXPECT_EQ(decode_host({"k", encode_host(record), 7}), record);
  EXPECT_EQ(decode_host({"k", R"({"format":2})", 7}).error().code, Errc::corrupt);
  EXPECT_EQ(decode_host_name({"k", "[", 7}), std::nullopt);
}

}  // namespace
}  // namespace keel::test
