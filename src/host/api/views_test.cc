#include "host/api/views.h"

#include <gmock/gmock.h>

namespace keel::host {
namespace {

using ::testing::HasSubstr;

const HostId kA{"a"}, kB{"b"}, kC{"c"};

class ViewsTest : public ::testing::Test {
 protected:
  ViewsTest() {
    overview_.records.push_back({.name = "teller",
                                 .id = {1},
                                 .generation = {2},
                                 .holder = kB,
                                 .members = {{kA, {1}}, {kB, {2}}, {kC, {3}}}});
  }

  void runs_on(const HostId& host, uint64_t generation, VmId id = {1}) {
    overview_.reports[host].vms.push_back({"teller", id, {generation}, VmState::running});
  }
  Json vm() const { return vms_json(overview_).at(0); }

  Overview overview_;
};

TEST_F(ViewsTest, ADeposedHolderIsNotShownAsRunningIt) {
  runs_on(kA, 1);
  overview_.reports[kC] = {};
  EXPECT_EQ(vm().at("state"), "paused");
  EXPECT_EQ(vm().at("primary"), "b");
  EXPECT_THAT(vm().at("reason"), HasSubstr("its primary b does not answer"));
}

TEST_F(ViewsTest, AHolderNewerThanTheRecordWins) {
  runs_on(kA, 3);
  runs_on(kB, 2);
  EXPECT_EQ(vm().at("primary"), "a");
  EXPECT_EQ(vm().at("generation"), 3);
}

TEST_F(ViewsTest, AnEarlierVmOfTheSameNameIsLeftOut) {
  runs_on(kA, 9, {77});
  overview_.reports[kC] = {};
  EXPECT_EQ(vms_json(overview_).size(), 1);
  EXPECT_EQ(vm().at("state"), "paused");
  overview_.records[0].goal.deleted = true;
  EXPECT_EQ(vms_json(overview_).size(), 0);
}

TEST_F(ViewsTest, ASurvivorSaysWhyItHasNotTakenOver) {
  overview_.reports[kC].replicas.push_back({.name = "teller", .vm = {1}, .waiting = "no majority"});
  EXPECT_THAT(status_json(overview_).at("problems").at(0).at("reason"), HasSubstr("c: no majority"));
  EXPECT_EQ(vm().at("replicas").at(0).at("state"), "unreachable");
  EXPECT_EQ(vm().at("replicas").at(2).at("state"), "unknown");
}

TEST_F(ViewsTest, AVmThatItsBackupsStillHearIsNotCalledPaused) {
  overview_.reports[kC].replicas.push_back({.name = "teller", .vm = {1}});
  EXPECT_EQ(vm().at("state"), "unknown");
  EXPECT_EQ(status_json(overview_).at("vms").at("unknown"), 1);
  overview_.reports[kB] = {};
  EXPECT_EQ(vm().at("state"), "paused");
}

TEST_F(ViewsTest, OneBackupThatMissesThePrimaryDoesNotPauseAVm) {
  overview_.reports[kA].replicas.push_back({.name = "teller", .vm = {1}, .waiting = "its holder is silent"});
  overview_.reports[kC].replicas.push_back({.name = "teller", .vm = {1}});
  EXPECT_EQ(vm().at("state"), "unknown");
  EXPECT_THAT(vm().at("reason"), HasSubstr("its lease on c has not run out"));
}

TEST_F(ViewsTest, AHostThatMayBeCutOffOrRemovedNeedsAMajorityToCallAVmPaused) {
  const HostId d{"d"}, e{"e"};
  overview_.hosts = {{kA, {kA}}, {kB, {kB}}, {kC, {kC}}, {d, {d}}, {e, {e}}};
  overview_.may_be_cut_off = true;
  EXPECT_EQ(vm().at("state"), "unknown");
  EXPECT_EQ(vm().at("primary"), "b");
  const ReplicaStatus waiting{.name = "teller", .vm = {1}, .waiting = "its holder is silent"};
  overview_.reports[kC].replicas = {waiting};
  overview_.reports[d] = {};
  EXPECT_EQ(status_json(overview_).at("vms").at("paused"), 0);
  overview_.reports[e] = {};
  EXPECT_EQ(vm().at("state"), "unknown") << "most hosts answer, but a and b may run it";
  overview_.lost = {kA};
  EXPECT_EQ(vm().at("state"), "paused") << "most hosts answer, and b cannot run it alone";
  overview_.lost.clear();
  overview_.reports = {{kA, {.replicas = {waiting}}}, {kC, {.replicas = {waiting}}}};
  EXPECT_EQ(vm().at("state"), "paused") << "most of its replicas answer";
}

TEST_F(ViewsTest, AHolderThatIsCutOffIsBelievedOnlyWhileItHasALease) {
  overview_.hosts = {{kA, {kA}}, {kB, {kB}}, {kC, {kC}}};
  overview_.may_be_cut_off = overview_.records_remembered = true;
  runs_on(kB, 2);
  overview_.reports[kB].replicas.push_back({.name = "teller", .vm = {1}});
  EXPECT_EQ(vm().at("state"), "running");
  for (const VmState state : {VmState::paused, VmState::stopped, VmState::exited}) {
    overview_.reports[kB].vms[0].state = state;
    EXPECT_EQ(vm().at("state"), "unknown");
    EXPECT_EQ(vm().at("primary"), nullptr);
  }
}

TEST_F(ViewsTest, WithoutTheLeaseStoreTheHostsAreBelieved) {
  overview_.records.clear();
  overview_.lease_store_error = "down";
  runs_on(kB, 2);
  EXPECT_EQ(vm().at("state"), "running");
  EXPECT_EQ(vm().at("goal"), nullptr);
  EXPECT_EQ(status_json(overview_).at("lease_store").at("ok"), false);
}

TEST_F(ViewsTest, AVmThatWaitsBecauseOfSuspectsSaysSoBeforeAnyOtherReason) {
  overview_.records[0].members[0].out = true;
  overview_.reports[kA].replicas.push_back({.name = "teller", .vm = {1}, .waiting = "no majority"});
  overview_.reports[kC].replicas.push_back(
      {.name = "teller", .vm = {1}, .waiting = "only b can tell", .suspect = true, .awaited = {kB}});
  EXPECT_THAT(vm().at("reason"), "only b can tell");
  EXPECT_EQ(vm().at("awaited"), Json{"b"});
  const Json brief = brief_vms_json(overview_).at(0);
  EXPECT_EQ(brief.at("suspects"), Json{"c"});
  EXPECT_EQ(brief.at("out"), Json{"a"});
}

TEST_F(ViewsTest, ReplicasOnTwoRacksAreNotProtection) {
  runs_on(kB, 2);
  overview_.reports[kB].vms[0].fully_protected = true;
  overview_.hosts = {{kA, {kA, "r1"}}, {kB, {kB, "r2"}}, {kC, {kC, "r3"}}};
  EXPECT_EQ(vm().at("protected"), true);
  overview_.hosts[kC].rack = "r1";
  EXPECT_EQ(vm().at("protected"), false);
  EXPECT_EQ(status_json(overview_).at("vms").at("protected"), 0);
}

TEST_F(ViewsTest, AHostThatAnswersIsNotShownAsLost) {
  overview_.hosts = {{kA, {kA}}, {kB, {kB}}, {kC, {kC}}};
  overview_.lost = {kA, kB};
  overview_.reports[kB] = {};
  EXPECT_EQ(status_json(overview_).at("hosts").at("lost"), Json{"a"});
  EXPECT_EQ(hosts_json(overview_).at(1).at("lost"), false);
}

}  // namespace
}  // namespace keel::host
