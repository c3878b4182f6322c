#include "control/sites.h"

#include <gmock/gmock.h>

#include "control/planner.h"
#include "control/rebalance.h"
#include "control/site_risks.h"
#include "control/test_fleet.h"
#include "protocol/wire/reasons.h"

namespace keel::test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kGrace = 30s;

// Twelve hosts on six racks. Host i is in site i % 3.
class SitesTest : public testing::Test {
 protected:
  SitesTest() { name_sites(3); }

  void name_sites(size_t count) {
    for (size_t i = 0; i < fleet.hosts.size(); ++i)
      fleet.hosts.at(host(i)).site = count == 0 ? "" : fmt::format("s{}", i % 6 % count);
  }

  const std::string& site_of(const HostId& name) const { return fleet.hosts.at(name).site; }

  void in_site(const std::string& site, const std::function<void(HostRecord&)>& change) {
    for (auto& [name, record] : fleet.hosts) {
      if (record.site == site) change(record);
    }
  }

  void lose(const std::string& site) {
    in_site(site, [this](HostRecord& record) { fleet.crash(record.name); });
  }

  void declare_lost(const std::string& site) {
    in_site(site, [](HostRecord& record) { record.site_lost = true; });
  }

  // Plans, with long pauses, until nothing more changes. Gives the number of replicas that moved.
  size_t repair() {
    size_t moved = 0;
    for (int idle = 0; idle < 2; fleet.meet_goals()) {
      const Fleet view = fleet.view();
      Placer placer(view);
      const Plan plan = planner.plan(view, placer, now += 20 * kGrace);
      fleet.set_goals(plan.changes);
      fleet.set_goals(plan.spares);
      moved += plan.changes.size();
      idle = plan.changes.empty() && plan.spares.empty() ? idle + 1 : 0;
    }
    return moved;
  }

  void rebalance_fully(const Pins& pins = {}) {
    for (bool changed = true; changed; fleet.meet_goals()) {
      const Fleet view = fleet.view();
      std::set<VmId> strays;
      for (const auto& vm : view.vms) {
        if (!vm->goal.prefer_site.empty() && !view.is_preferred(*vm, vm->holder)) strays.insert(vm->id);
      }
      Placer placer(view);
      const Rebalancing round = rebalance(view, pins, placer, strays);
      fleet.set_goals(round.changes);
      changed = !round.changes.empty();
    }
  }

  // For each VM, how many sites have a replica that is up.
  std::vector<size_t> spans() const {
    std::vector<size_t> counts;
    for (const auto& [name, vm] : fleet.vms) {
      std::set<std::string> sites;
      for (const HostId& member : vm.goal.hosts) {
        if (!fleet.down.contains(member)) sites.insert(site_of(member));
      }
      counts.push_back(sites.size());
    }
    return counts;
  }

  VmRecord& add_preferring(const std::string& site) {
    const Fleet view = fleet.view();
    VmRecord& vm = fleet.add(Placer(view).place(sizes_mib(16), site).value());
    vm.goal.prefer_site = site;
    return vm;
  }

  std::vector<std::string> warnings(const std::vector<LeaseMemberPlace>& members = {
                                        {"s0", true}, {"s1", true}, {"s2", true}}) const {
    std::vector<VmRecord> vms;
    vms.reserve(fleet.vms.size());
    for (const auto& [name, vm] : fleet.vms) vms.push_back(vm);
    return assess_sites(fleet.hosts, fleet.down, {}, vms, members).warnings;
  }

  TestFleet fleet{12, 6, 1 * GiB};
  Planner planner{kGrace};
  Time now;
};

TEST_F(SitesTest, EachReplicaHasItsOwnSiteAndItsSpareIsThereOnAnotherRack) {
  ASSERT_TRUE(fleet.fill(120));
  EXPECT_EQ(repair(), 0);
  EXPECT_THAT(spans(), Each(3));
  EXPECT_EQ(fleet.range(&Placer::primaries), std::pair(10L, 10L));
  for (const auto& [name, vm] : fleet.vms) {
    ASSERT_EQ(vm.goal.spares.size(), 3);
    for (const auto& [seat, spare] : vm.goal.spares) {
      EXPECT_EQ(site_of(spare), site_of(seat));
      EXPECT_FALSE(same_rack(fleet.hosts.at(spare), fleet.hosts.at(seat)));
    }
  }
}

TEST_F(SitesTest, AHostOfALargeFleetHasFewPeersThoughEachSiteHasTheSameRackNames) {
  fleet = TestFleet(198, 1);
  for (size_t i = 0; i < 198; ++i) {
    fleet.hosts.at(host(i)).site = fmt::format("s{}", i / 66);
    fleet.hosts.at(host(i)).rack = fmt::format("r{}", i % 2);
  }
  ASSERT_TRUE(fleet.fill(990));
  EXPECT_THAT(spans(), Each(3));
  EXPECT_LE(fleet.most_peers(), 2 * kReach);
}

TEST_F(SitesTest, AFullClusterHasMemoryForAnySitesLossWhicheverBackupsWin) {
  EXPECT_THAT(fleet.fill(1000, sizes_mib(64)).error().message, HasSubstr("loss of a site"));
  EXPECT_GE(fleet.vms.size(), 90);
  for (const std::string lost : {"s0", "s1", "s2"}) {
    std::map<HostId, uint64_t> memory;
    for (const auto& [name, vm] : fleet.vms) {
      for (const HostId& member : vm.goal.hosts)
        memory[member] += member == vm.holder || site_of(vm.holder) == lost ? 64 * MiB : 0;
    }
    for (const auto& [name, used] : memory) EXPECT_LE(used, 1 * GiB) << name.value;
  }
}

TEST_F(SitesTest, NothingIsCopiedUntilASiteIsDeclaredLostAndItsReturnMovesTheCopiesBack) {
  ASSERT_TRUE(fleet.fill(60));
  repair();
  lose("s1");
  EXPECT_EQ(repair(), 0);
  EXPECT_TRUE(fleet.fill(1).error().is(reason::kSiteDown));
  for (const auto& [name, vm] : fleet.vms) {
    for (const auto& [seat, spare] : vm.goal.spares) EXPECT_EQ(site_of(spare), site_of(seat));
  }

  declare_lost("s1");
  EXPECT_EQ(repair(), 60);
  ASSERT_TRUE(fleet.fill(6));
  for (const auto& [name, vm] : fleet.vms) {
    EXPECT_EQ(fleet.racks_of(vm), 3);
    for (const HostId& member : vm.goal.hosts)
      EXPECT_EQ(site_of(member) == site_of(vm.holder), member == vm.holder);
  }

  fleet.down.clear();
  in_site("s1", [](HostRecord& record) { record.site_lost = false; });
  EXPECT_EQ(repair(), 66);
  EXPECT_THAT(spans(), Each(3));
}

TEST_F(SitesTest, AFourthSiteTakesTheReplicasOfOneThatIsDown) {
  name_sites(4);
  ASSERT_TRUE(fleet.fill(60));
  lose("s1");
  EXPECT_GT(repair(), 0);
  EXPECT_THAT(spans(), Each(3));
}

TEST_F(SitesTest, VmsThatWerePlacedBeforeSitesWereNamedAreSpreadWithoutAHandOver) {
  name_sites(0);
  fleet.add(0, 3, 1);
  fleet.add(1, 0, 3);
  fleet.add(0, 1, 2);
  repair();
  name_sites(3);
  EXPECT_THAT(warnings(), ElementsAre("the loss of s0 would pause vm0000, vm0001"));
  EXPECT_EQ(repair(), 2);
  EXPECT_THAT(spans(), Each(3));
  EXPECT_THAT(warnings(), IsEmpty());
  EXPECT_EQ(fleet.vms.at("vm0000").holder, host(0));
  for (const auto& [seat, spare] : fleet.vms.at("vm0002").goal.spares)
    EXPECT_EQ(site_of(spare), site_of(seat));
}

TEST_F(SitesTest, TwoSitesEachHaveAReplica) {
  name_sites(2);
  fleet.add(0, 2, 4);
  ASSERT_TRUE(fleet.fill(20));
  EXPECT_EQ(repair(), 1);
  EXPECT_THAT(spans(), Each(2));
  EXPECT_THAT(warnings(), ElementsAre(HasSubstr("only two sites")));
}

TEST_F(SitesTest, AMoveDisplacesTheMemberInItsDestinationsSite) {
  const VmRecord& vm = fleet.add(0, 1, 2);
  const Fleet view = fleet.view();
  EXPECT_THAT(move_goal(view, Placer(view), vm, host(4))->hosts, ElementsAre(host(0), host(4), host(2)));
}

TEST_F(SitesTest, AVmStartsInTheSiteThatItPrefersStaysThereAndReturns) {
  for (int i = 0; i < 20; ++i) EXPECT_EQ(site_of(add_preferring("s2").holder), "s2");
  lose("s2");
  fleet.down.clear();
  const VmRecord& pinned = fleet.vms.begin()->second;
  for (auto& [name, record] : fleet.hosts) record.filling = true;
  rebalance_fully({{pinned.name, pinned.holder}});
  for (const auto& [name, vm] : fleet.vms) EXPECT_EQ(site_of(vm.holder) == "s2", &vm != &pinned) << name;
}

TEST_F(SitesTest, AVmWithNoReplicaInTheSiteThatItPrefersGetsOne) {
  name_sites(4);
  VmRecord& vm = fleet.add(0, 1, 2);
  vm.goal.prefer_site = "s3";
  rebalance_fully();
  EXPECT_EQ(site_of(vm.holder), "s3");
  EXPECT_THAT(spans(), Each(3));
}

TEST_F(SitesTest, AVmStartsElsewhereIfTheSiteThatItPrefersIsDown) {
  name_sites(4);
  lose("s3");
  EXPECT_NE(site_of(add_preferring("s3").holder), "s3");
}

TEST_F(SitesTest, EachRiskHasItsWarning) {
  fleet.add(0, 1, 2);
  EXPECT_THAT(warnings(), IsEmpty());
  EXPECT_THAT(warnings({}), ElementsAre(HasSubstr("lease_store.sites")));
  EXPECT_THAT(warnings({{"s0", true}, {"s0", true}, {"s1", true}}),
              ElementsAre("the loss of s0 would stop the lease store"));
  EXPECT_THAT(warnings({{"s0", true}, {"s1", true}, {"s2", true}, {"s0", false}, {"s1", true}}),
              ElementsAre("the loss of s1 would stop the lease store"));
  fleet.hosts.at(host(11)).site.clear();
  EXPECT_THAT(warnings(), ElementsAre("these hosts name no site: h011"));
  name_sites(3);
  lose("s0");
  EXPECT_THAT(warnings(), ElementsAre(HasSubstr("keel site lost s0"), "the loss of s1 would pause vm0000",
                                      "the loss of s2 would pause vm0000"));
  declare_lost("s0");
  EXPECT_THAT(warnings(), ElementsAre(HasSubstr("backups")));
}

TEST_F(SitesTest, RecordsKeepTheirSites) {
  declare_lost("s0");
  HostRecord& record = fleet.hosts.at(host(0));
  record.revision = 1;
  EXPECT_EQ(decode_host({"key", encode_host(record), 1}), record);
  EXPECT_EQ(parse_record(encode_record(add_preferring("s1")), 1)->goal.prefer_site, "s1");
}

}  // namespace
}  // namespace keel::test
