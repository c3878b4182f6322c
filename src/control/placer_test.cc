#include <gmock/gmock.h>

#include <random>

#include "control/placement_desk.h"
#include "control/test_fleet.h"

namespace keel::test {
namespace {

using testing::HasSubstr;

TEST(Placer, BalancesFleetsOfAnyShapeOverThreeRacksAndFewPeers) {
  for (const auto& [hosts, racks] :
       {std::pair(3, 3), {6, 3}, {8, 4}, {30, 3}, {35, 5}, {200, 10}, {60, 60}}) {
    SCOPED_TRACE(fmt::format("{} hosts in {} racks", hosts, racks));
    TestFleet fleet(hosts, racks);
    ASSERT_TRUE(fleet.fill(20 * hosts));
    for (const auto& [name, vm] : fleet.vms) ASSERT_EQ(fleet.racks_of(vm), 3);
    EXPECT_THAT(fleet.range(&Placer::primaries), testing::Pair(20, 20));
    EXPECT_THAT(fleet.range(&Placer::replicas), testing::Pair(testing::Ge(57), testing::Le(63)));
    EXPECT_LE(fleet.most_peers(), 2 * kReach);
  }
}

TEST(Placer, GivesNoHostMoreReplicasThanItHasDescriptorsFor) {
  TestFleet fleet(6, 3);
  for (auto& [name, record] : fleet.hosts) record.most_replicas = name == host(0) ? 2 : 10;
  EXPECT_THAT(fleet.fill(13).error().message, HasSubstr("open files"));
  EXPECT_EQ(fleet.vms.size(), 12);
  EXPECT_EQ(fleet.range(&Placer::replicas).first, 2);
}

TEST(Placer, CountsWhatAVmsTablesTake) {
  TestFleet cluster(4, 3, 1024 * GiB, 100 * MiB);
  cluster.hosts.at(host(3)).disk_bytes = 50 * MiB;
  const VmRecord& vm = cluster.add(1, 0, 2);
  for (const uint32_t tables_mib : {0, 80}) {
    Fleet fleet = cluster.view();
    fleet.hosts.at(vm.holder).report->vms.at(0).table_pages = tables_mib * MiB / kPageSize;
    const Placer placer(fleet);
    EXPECT_EQ(placer.place(sizes_mib(16)).has_value(), tables_mib == 0);
    EXPECT_EQ(placer.replacement(placer.layout_of(vm, vm.goal), host(0)).has_value(), tables_mib == 0);
  }
}

TEST(Placer, SpreadsAHostsVmsOverItsPeers) {
  TestFleet fleet(200, 10);
  ASSERT_TRUE(fleet.fill(4000));
  std::map<std::pair<HostId, HostId>, int> backed;
  for (const auto& [name, vm] : fleet.vms) {
    for (size_t i : {1, 2}) EXPECT_LE((++backed[{vm.holder, vm.goal.hosts[i]}]), 8);
  }
}

TEST(Placer, AFullClusterSurvivesAnyRackWhicheverBackupsWin) {
  constexpr uint64_t kMemory = 16 * GiB;
  TestFleet fleet(20, 5, kMemory);
  std::mt19937 random(1);
  while (fleet.fill(1, sizes_mib(64 << random() % 6))) {
  }
  EXPECT_THAT(fleet.fill(10'000, sizes_mib(64)).error().message, HasSubstr("64 MiB of memory"));

  uint64_t total = 0;
  std::map<std::pair<HostId, std::string>, uint64_t> needed;  // By host and lost rack.
  for (const auto& [name, vm] : fleet.vms) {
    const uint64_t memory = vm.sizes.memory_pages * kPageSize;
    total += memory;
    for (int rack = 0; rack < 5; ++rack) needed[{vm.holder, fmt::format("r{}", rack)}] += memory;
    for (size_t i : {1, 2}) needed[{vm.goal.hosts[i], fleet.hosts[vm.holder].rack}] += memory;
  }
  for (const auto& [where, memory] : needed) EXPECT_LE(memory, kMemory) << where.first.value;
  EXPECT_GT(total, 20 * kMemory * 6 / 10);
}

TEST(Placer, SaysWhyThereIsNoRoom) {
  EXPECT_THAT(TestFleet(6, 2).fill(1).error().message, HasSubstr("has them on 2"));
  TestFleet small(3, 3, 100 * GiB, 1 * GiB);
  const Error error = small.fill(5, sizes_mib(128, 128)).error();
  EXPECT_EQ(small.vms.size(), 4);
  EXPECT_EQ(error.code, Errc::busy);
  EXPECT_THAT(error.message, HasSubstr("256 MiB of disk"));
}

TEST(Placer, AvoidsHostsThatAreDownOrCordoned) {
  TestFleet fleet(6, 3);
  fleet.down.insert(host(0));
  fleet.hosts[host(1)].mode = HostMode::cordoned;
  ASSERT_TRUE(fleet.fill(12));
  for (const auto& [name, vm] : fleet.vms) EXPECT_FALSE(vm.involves(host(0)) || vm.involves(host(1)));
}

class PlacementDeskTest : public testing::Test {
 protected:
  void refresh() { desk.refresh(std::make_shared<const Fleet>(fleet.view()), now); }
  Result<Placement> place(const std::string& name) { return desk.place({name, sizes_mib(16, 496)}, now); }

  TestFleet fleet{3, 3, 100 * GiB, 1 * GiB};  // Room for two.
  PlacementDesk desk;
  Time now;
};

TEST_F(PlacementDeskTest, CountsAVmOnceFromItsPlacementOn) {
  refresh();
  const Placement hosts = place("vm0000").value();
  ASSERT_TRUE(place("vm0000"));
  fleet.add({sizes_mib(16, 496), hosts[0], hosts});
  refresh();
  EXPECT_TRUE(place("second"));
  refresh();
  EXPECT_EQ(place("third").error().code, Errc::busy);
}

TEST_F(PlacementDeskTest, TakesBackRoomThatWasNeverUsed) {
  refresh();
  ASSERT_TRUE(place("a") && place("b"));
  now += 61s;
  refresh();
  EXPECT_TRUE(place("c") && place("d"));
}

TEST_F(PlacementDeskTest, IsOutOfDateOnceAHostChanges) {
  std::vector<Entry> entries;
  entries.reserve(fleet.hosts.size());
  for (const auto& [name, record] : fleet.hosts) entries.push_back({host_key(name), "", record.revision});
  EXPECT_FALSE(desk.up_to_date(entries, now));
  refresh();
  EXPECT_TRUE(desk.up_to_date(entries, now));
  ++entries[0].revision;
  EXPECT_FALSE(desk.up_to_date(entries, now));
}

}  // namespace
}  // namespace keel::test
