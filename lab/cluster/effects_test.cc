#include "cluster/effects.h"

#include <gmock/gmock.h>

#include <cmath>

namespace keel::cluster {
namespace {

using testing::ElementsAre;

TEST(Effects, DelaysAndLossesAddUpAndTheLowestRateHolds) {
  Effects effects =
      Effects::of({SlowNet{{"a", "b"}, 10ms, 1ms, 0.5, 100}, SlowNet{{"a"}, 5ms, 2ms, 0.5, 0},
                   SlowNet{.targets = {"a"}, .mbit_s = 300}, SlowDisk{{"a"}, 0}, SlowDisk{{"a", "b"}, 7}});
  EXPECT_EQ(effects.on("a").link, (LinkEffects{15ms, 3ms, 0.75, 100}));
  EXPECT_EQ(effects.on("b").link, (LinkEffects{10ms, 1ms, 0.5, 100}));
  EXPECT_EQ(effects.on("c").link, LinkEffects{});
  EXPECT_EQ(effects.on("a").disk_mib_per_s, 0);
  EXPECT_EQ(effects.on("b").disk_mib_per_s, 7);
  EXPECT_EQ(effects.on("c").disk_mib_per_s, std::nullopt);
}

TEST(Effects, AFullPauseOutweighsOneOfTheDaemon) {
  Effects effects = Effects::of({Pause{{"a"}}, Pause{{"a", "b"}, true}});
  EXPECT_EQ(effects.on("a").freeze, Freeze::all);
  EXPECT_EQ(effects.on("b").freeze, Freeze::daemon);
}

TEST(Effects, APartitionCutsEachGroupFromTheOthers) {
  EXPECT_THAT(Effects::of({Partition{{{"a"}, {"b"}, {"c"}}}}).cuts,
              ElementsAre(Cut{{"a"}, {"b", "c"}}, Cut{{"b"}, {"a", "c"}}, Cut{{"c"}, {"a", "b"}}));
  EXPECT_THAT(Effects::of({Partition{{{"a"}, {"b", "c"}}, true}}).cuts, ElementsAre(Cut{{"a"}, {"b", "c"}}));
  EXPECT_THAT(Effects::of({Partition{{{"a"}, {}}}}).cuts, ElementsAre());
}

TEST(Effects, ACloneTakesTheSideOfItsNeighbourUnlessThePartitionNamesIt) {
  const Clone clone{.host = "a", .beside = "b", .name = "twin"};
  const Partition partition{{{"a"}, {"b"}}, true};
  EXPECT_THAT(Effects::of({partition, clone}).cuts, ElementsAre(Cut{{"a"}, {"b", "twin"}}));
  EXPECT_THAT(Effects::of({clone, partition}).cuts, ElementsAre(Cut{{"a"}, {"b", "twin"}}));
  EXPECT_THAT(Effects::of({clone, Partition{{{"twin"}, {"b"}}, true}}).cuts,
              ElementsAre(Cut{{"twin"}, {"b"}}));
}

TEST(Effects, MeaninglessFaultsAreRefused) {
  EXPECT_TRUE(validate(SlowNet{{"a"}, 1ms, 1ms, 1, 1}));
  EXPECT_FALSE(validate(SlowNet{.delay = -1ms}));
  EXPECT_FALSE(validate(SlowNet{.loss = 1.5}));
  EXPECT_FALSE(validate(SlowDisk{.mib_per_s = NAN}));
  EXPECT_FALSE(validate(Partition{{{"a"}, {"a"}}}));
  EXPECT_FALSE(validate(Crash{{"a"}, true, SnapshotId{1}}));
}

}  // namespace
}  // namespace keel::cluster
