#include "cluster/effects.h"

#include <gmock/gmock.h>

#include <cmath>

namespace keel::cluster {
namespace {

using testing::ElementsAre;

Effects combine(std::initializer_list<Fault> faults) {
  Effects effects;
  for (const Fault& fault : faults) effects.add(fault);
  return effects;
}

TEST(Effects, DelaysAndLossesAddUpAndTheLowestRateHolds) {
  Effects effects =
      combine({SlowNet{{"a", "b"}, 10ms, 1ms, 0.5, 100}, SlowNet{{"a"}, 5ms, 2ms, 0.5, 0},
               SlowNet{.targets = {"a"}, .mbit_s = 300}, SlowDisk{{"a"}, 0}, SlowDisk{{"a", "b"}, 7}});
  EXPECT_EQ(effects.on("a").link, (LinkEffects{15ms, 3ms, 0.75, 100}));
  EXPECT_EQ(effects.on("b").link, (LinkEffects{10ms, 1ms, 0.5, 100}));
  EXPECT_EQ(effects.on("c").link, LinkEffects{});
  EXPECT_EQ(effects.on("a").disk_mib_per_s, 0);
  EXPECT_EQ(effects.on("b").disk_mib_per_s, 7);
  EXPECT_EQ(effects.on("c").disk_mib_per_s, std::nullopt);
}

TEST(Effects, AFullPauseOutweighsOneOfTheDaemon) {
  Effects effects = combine({Pause{{"a"}}, Pause{{"a", "b"}, true}});
  EXPECT_EQ(effects.on("a").freeze, Freeze::all);
  EXPECT_EQ(effects.on("b").freeze, Freeze::daemon);
}

TEST(Effects, APartitionCutsEachGroupFromTheOthers) {
  EXPECT_THAT(combine({Partition{{{"a"}, {"b"}, {"c"}}}}).cuts,
              ElementsAre(Cut{{"a"}, {"b", "c"}}, Cut{{"b"}, {"a", "c"}}, Cut{{"c"}, {"a", "b"}}));
  EXPECT_THAT(combine({Partition{{{"a"}, {"b", "c"}}, true}}).cuts, ElementsAre(Cut{{"a"}, {"b", "c"}}));
  EXPECT_THAT(combine({Partition{{{"a"}, {}}}}).cuts, ElementsAre());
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
