#include "control/lost_hosts.h"

#include <gmock/gmock.h>

#include "control/test_fleet.h"
#include "protocol/records/life_record.h"

namespace keel::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(LostHosts, AHostThatAnswersIsNotLost) {
  const TestFleet fleet(4, 4);
  EXPECT_THAT(check_silent(fleet.view(), {host(3)}).error().message, HasSubstr("it answers"));
}

TEST(LostHosts, NorIsOneThatOnlyTheAskerCannotReach) {
  TestFleet fleet(4, 4);
  fleet.add(0, 1, 2);
  for (const auto& [silent, hearer] : {std::pair(0, "h001 still hears"), std::pair(1, "h000 still hears")}) {
    Fleet view = fleet.view();
    view.hosts[host(silent)].report.reset();
    EXPECT_THAT(check_silent(view, {host(silent)}).error().message, HasSubstr(hearer));
    fleet.down = {host(silent)};
    EXPECT_TRUE(check_silent(fleet.view(), {host(silent)}));
    fleet.down.clear();
  }
}

TEST(LostHosts, AnAskerThatCannotReachARunningPrimaryCannotJudgeItsBackup) {
  TestFleet fleet(4, 4);
  fleet.add(0, 1, 2);
  Fleet view = fleet.view();
  for (const size_t cut_off : {0, 2}) view.hosts[host(cut_off)].report.reset();
  EXPECT_THAT(check_silent(view, {host(2)}).error().message, HasSubstr("ask another"));
}

TEST(LostHosts, ThePlanTellsVmsThatCanGoOnFromThoseThatNeedForce) {
  TestFleet fleet(6, 6);
  const std::string waiting = fleet.add(0, 2, 3).name;
  const std::string two_lost = fleet.add(0, 1, 2).name;
  const std::string another_away = fleet.add(0, 2, 5).name;
  fleet.add(2, 3, 0);  // Runs.
  fleet.add(5, 3, 4);  // Paused, but not for these hosts.
  fleet.add(0, 1, 3).goal.deleted = true;
  fleet.down = {host(0), host(1), host(5)};
  const LossPlan plan = plan_loss(fleet.view(), {host(0), host(1)});
  EXPECT_THAT(plan.waiting, ElementsAre(waiting));
  EXPECT_THAT(plan.no_quorum, ElementsAre(two_lost, another_away));
  EXPECT_EQ(plan.replicas, 5);
}

TEST(LostHosts, OnlyADeclarationMakesAHostLost) {
  const LifeRecord life{.serial = 3, .life = {3}};
  EXPECT_THAT(lost_hosts({{life_key(host(0)), encode_life(life), 1},
                          {life_key(host(1)), encode_life(life.declared_lost()), 2},
                          {life_key(host(2)), "garbage", 3}}),
              ElementsAre(host(1)));
}

}  // namespace
}  // namespace keel::test
