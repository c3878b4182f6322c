#include "control/rebuild_plan.h"

#include <gmock/gmock.h>

namespace keel {
namespace {

// Two VMs have had one name. Hosts a, b and c hold `live_`, and one more host still has `other_`.
class NamesakesTest : public testing::TestWithParam<const char*> {
 protected:
  VmRecord rebuilt() const {
    std::map<HostId, std::string> racks;
    std::map<HostId, HostReport> reports;
    const auto hold = [&](const HostId& host, const VmRecord& vm) {
      racks[host] = host.value;
      const ReplicaId id{racks.size() + 1};
      reports[host].replicas = {{vm.name, vm.id, id, vm.generation, vm.generation}};
      reports[host].replicas[0].originals = vm.goal.originals;
      reports[host].records = {vm};
    };
    for (const char* host : {"a", "b", "c"}) hold({host}, live_);
    hold({GetParam()}, other_);
    const auto plan = plan_rebuild({}, racks, reports, {});
    return parse_record(plan.value().writes.at(0).value, 1).value();
  }

  VmRecord live_{.name = "teller", .id = {8}, .generation = {3}, .holder = {"a"}, .revision = 5};
  VmRecord other_{.name = "teller", .id = {7}, .generation = {40}, .holder = {"z"}, .revision = 90};
};

TEST_P(NamesakesTest, ADiscardedVmStaysDeletedWhateverItsGeneration) {
  live_.buried = {other_.id};
  const VmRecord record = rebuilt();
  EXPECT_EQ(record.id, live_.id);
  EXPECT_TRUE(record.shows_deleted(other_.id));
  EXPECT_GT(record.generation, other_.generation);
}

TEST_P(NamesakesTest, IfNeitherRecordKnowsOfTheOtherTheHigherGenerationHasTheName) {
  live_.generation = {100'041};
  const VmRecord record = rebuilt();
  EXPECT_EQ(record.id, live_.id);
  EXPECT_FALSE(record.shows_deleted(other_.id));
}

TEST_P(NamesakesTest, AnOriginalNeverTakesTheNameFromTheCopyThatReplacedIt) {
  live_.goal.originals = {other_.id};
  EXPECT_EQ(rebuilt().id, live_.id);
}

// The other host's report is read first, and then last.
INSTANTIATE_TEST_SUITE_P(EitherOrder, NamesakesTest, testing::Values("0", "z"));

TEST(RebuildPlan, TheLatestNetworkRulesCountWhoeverHasThem) {
  const auto rules = [](const char* port) { return network::parse_rules({port}, {}).value(); };
  const auto rebuilt = [&](Revision stored_at) {
    std::map<HostId, std::string> racks;
    std::map<HostId, HostReport> reports;
    for (const char* host : {"a", "b", "c"}) {
      racks[{host}] = host;
      reports[{host}].replicas = {{"vm", {7}, {racks.size() + 1}, {3}, {3}}};
    }
    reports[{"b"}].replicas[0].rules_change = {{3}, 20, rules("20")};
    reports[{"c"}].replicas[0].rules_change = {{2}, 90, rules("90")};
    reports[{"a"}].records = {
        {.name = "vm", .id = {7}, .generation = {3}, .goal = {.network = rules("1")}, .revision = stored_at}};
    return parse_record(plan_rebuild({}, racks, reports, {}).value().writes.at(0).value, 1)
        .value()
        .goal.network;
  };
  EXPECT_EQ(rebuilt(19), rules("20"));
  EXPECT_EQ(rebuilt(21), rules("1"));
}

TEST(RebuildPlan, ADamagedLongestLogLosesItsVoteOnlyToATrustedMajority) {
  const std::vector<Seat> members{{{"a"}, {2}}, {{"b"}, {3}}, {{"c"}, {4}}};
  for (const auto& [says_suspect, life] : {std::pair(false, Life{1}), {true, Life{1}}, {false, Life{}}}) {
    const bool suspect = says_suspect || !life;
    std::map<HostId, std::string> racks;
    std::map<HostId, HostReport> reports;
    for (const Seat& seat : members) {
      const bool damaged = seat == members[0];
      racks[seat.host] = seat.host.value;
      reports[seat.host].life = life;
      reports[seat.host].replicas = {{.name = "vm",
                                      .vm = {7},
                                      .id = seat.replica,
                                      .stamp = {1},
                                      .copying = damaged,
                                      .vouches_for = damaged ? 6U : 5U,
                                      .suspect = says_suspect,
                                      .members = members}};
    }
    const auto plan = plan_rebuild({}, racks, reports, {});
    const VmRecord record = parse_record(plan.value().writes.at(0).value, 1).value();
    EXPECT_EQ(record.has_member({"a"}, {2}), suspect);
    EXPECT_TRUE(record.has_member({"b"}, {3}) && record.has_member({"c"}, {4}));
    EXPECT_EQ(std::ranges::count_if(record.members, &Member::out), suspect ? 0 : 1);
  }
}

// All hosts have rebooted. The members are a, b and c, and d is joining.
class JoiningTest : public testing::Test {
 protected:
  JoiningTest() {
    for (const char* host : {"a", "b", "c", "d"}) {
      racks_[{host}] = host;
      reports_[{host}].replicas = {{.name = "vm",
                                    .vm = {7},
                                    .id = {racks_.size() + 1},
                                    .stamp = {1},
                                    .vouches_for = 5,
                                    .members = {{{"a"}, {2}}, {{"b"}, {3}}, {{"c"}, {4}}}}};
    }
  }

  ReplicaStatus& on(const char* host) { return reports_[{host}].replicas.at(0); }
  void propose() { on("b").proposed = {{{"d"}, {5}}, {{"c"}, {}}}; }
  void destroy_end_on(const char* host) {
    reports_[{host}].lost_records = on(host).copying = on(host).end_unknown = true;
    on(host).id = {99};
  }
  bool needs_force() const {
    return !plan_rebuild({}, racks_, reports_, {}).value().outcome.no_majority.empty();
  }

  std::map<HostId, std::string> racks_;
  std::map<HostId, HostReport> reports_;
};

TEST_F(JoiningTest, AProposalAloneCostsNothing) {
  propose();
  reports_[{"a"}].lost_records = true;  // Long ago.
  EXPECT_FALSE(needs_force());
  destroy_end_on("a");
  EXPECT_TRUE(needs_force());
}

TEST_F(JoiningTest, ADamagedNewcomerMattersOnceItIsProposed) {
  destroy_end_on("d");
  EXPECT_FALSE(needs_force());
  propose();
  EXPECT_TRUE(needs_force());
  reports_[{"d"}].replicas.clear();
  EXPECT_TRUE(needs_force());
}

TEST_F(JoiningTest, AFresherNewcomerDoesNotMakeUpForADamagedMember) {
  on("d").vouches_for = 6;
  destroy_end_on("a");
  EXPECT_TRUE(needs_force());
}

// The VM's freshest replicas were on hosts d and e. Those on a and b are of one generation.
class StaleReplicasTest : public testing::Test {
 protected:
  StaleReplicasTest() {
    for (const char* host : {"a", "b", "c", "d", "e"}) racks_[{host}] = host;
    reports_[{"c"}].replicas = {{.name = "other"}};
    reports_[{"a"}].replicas = {{.name = "vm", .vm = {7}, .id = {2}, .stamp = {1}, .roster = 4}};
    reports_[{"b"}].replicas = {{.name = "vm", .vm = {7}, .id = {3}, .stamp = {1}, .roster = 3}};
  }

  RebuildPlan plan(const std::set<HostId>& lost) const {
    return plan_rebuild({}, racks_, reports_, {.lost = lost}).value();
  }

  std::map<HostId, std::string> racks_;
  std::map<HostId, HostReport> reports_;
};

TEST_F(StaleReplicasTest, OneThatHadLostItsSeatMakesNoMajority) {
  EXPECT_THAT(plan({{"d"}, {"e"}}).outcome.no_majority, testing::ElementsAre("vm"));
  reports_[{"b"}].replicas[0].roster = 4;
  EXPECT_THAT(plan({{"d"}, {"e"}}).outcome.no_majority, testing::IsEmpty());
}

TEST_F(StaleReplicasTest, AMemberAndTheHostThatItStandsInForMakeNoMajority) {
  reports_[{"b"}].replicas[0].roster = 4;
  reports_[{"a"}].replicas[0].members = {{{"a"}, {2}}, {{"d"}, {8}}, {{"e"}, {9}}};
  EXPECT_THAT(plan({{"d"}, {"e"}}).outcome.no_majority, testing::ElementsAre("vm"));
}

TEST_F(StaleReplicasTest, MembersAreMissedOnHostsThatHaveOtherVmsByNow) {
  reports_[{"d"}] = reports_[{"e"}] = reports_[{"c"}];
  reports_[{"a"}].replicas[0].members = {{{"a"}, {2}}, {{"d"}, {8}}, {{"e"}, {9}}};
  EXPECT_THAT(plan({}).outcome.no_majority, testing::ElementsAre("vm"));
  reports_[{"a"}].replicas[0].members.back() = {{"b"}, {3}};
  EXPECT_THAT(plan({}).outcome.no_majority, testing::IsEmpty());
}

TEST_F(StaleReplicasTest, TwoMembersMakeNoMajorityIfOneMayHaveBeenReplaced) {
  reports_[{"a"}].replicas[0].members = {{{"a"}, {2}}, {{"b"}, {3}}, {{"d"}, {8}}};
  reports_[{"a"}].replicas[0].proposed = {{{"e"}, {9}}, {{"b"}, {}}};
  EXPECT_THAT(plan({{"d"}, {"e"}}).outcome.no_majority, testing::ElementsAre("vm"));
  reports_[{"a"}].replicas[0].proposed.back().host = {"d"};
  EXPECT_THAT(plan({{"d"}, {"e"}}).outcome.no_majority, testing::IsEmpty());
}

TEST_F(StaleReplicasTest, TwoMembersOfOneRackAreAMajority) {
  reports_[{"b"}].replicas[0].roster = 4;
  racks_[{"b"}] = "a";
  EXPECT_THAT(plan({{"d"}, {"e"}}).outcome.no_majority, testing::IsEmpty());
}

TEST_F(StaleReplicasTest, ALostHostThatNobodyRemembersStillFillsASeat) {
  racks_ = {{{"a"}, "a"}, {{"b"}, "b"}};
  reports_.erase({"c"});
  EXPECT_THAT(plan({{"d"}}).outcome.found, testing::ElementsAre("vm"));
}

TEST_F(StaleReplicasTest, AnEmptiedDiskCountsAsALostHost) {
  reports_[{"d"}] = reports_[{"e"}] = {};
  EXPECT_THAT(plan({}).outcome.no_majority, testing::ElementsAre("vm"));
}

TEST_F(StaleReplicasTest, ALostHostKeepsItsSeatForRepairToFill) {
  reports_[{"d"}] = reports_[{"c"}];
  const VmRecord record = parse_record(plan({{"e"}}).writes.back().value, 1).value();
  EXPECT_THAT(record.goal.hosts, testing::ElementsAre(HostId{"a"}, HostId{"b"}, HostId{"e"}));
}

}  // namespace
}  // namespace keel
