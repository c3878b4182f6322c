// For new seeds in each round: tcp_test --gtest_filter='World.*' --gtest_repeat=1000 --gtest_break_on_failure
#include "tcp/testing/world.h"

#include <gtest/gtest.h>

namespace keel::tcp {
namespace {

constexpr int kSeeds = 150;

// Runs the next seeds, which must all pass, and adds up what happened in them.
Report run_seeds(Scenario scenario, uint64_t& latest_seed) {
  Report sum;
  for (int count = 0; count < kSeeds; ++count) {
    scenario.seed = ++latest_seed;
    const Report report = run_world(scenario);
    EXPECT_EQ(report.violation, "") << "seed " << scenario.seed;
    sum.repeated_segments += report.repeated_segments;
    sum.dropped_for_memory += report.dropped_for_memory;
    sum.failovers += report.failovers;
    sum.pauses += report.pauses;
  }
  return sum;
}

TEST(World, AGoodNetworkCarriesEveryByte) {
  static uint64_t seed = 0;
  EXPECT_EQ(run_seeds({}, seed).dropped_for_memory, 0);
}

TEST(World, LossRepeatsReorderingAndDamageChangeNoByte) {
  static uint64_t seed = 0;
  EXPECT_GT(run_seeds({.bad_network = true}, seed).repeated_segments, kSeeds);
}

TEST(World, PausesEndNothing) {
  static uint64_t seed = 0;
  EXPECT_GT(run_seeds({.bad_network = true, .pauses = true}, seed).pauses, kSeeds);
}

TEST(World, ScarceMemoryLosesNothing) {
  static uint64_t seed = 0;
  EXPECT_GT(run_seeds({.bad_network = true, .scarce_memory = true}, seed).dropped_for_memory, kSeeds);
}

TEST(World, FailoversChangeNoByteWhenOutputWaitsForItsCommit) {
  static uint64_t seed = 0;
  EXPECT_GT(run_seeds({.failovers = true}, seed).failovers, kSeeds);
}

TEST(World, AllFaultsTogetherChangeNoByte) {
  static uint64_t seed = 0;
  const Scenario all{.bad_network = true, .pauses = true, .scarce_memory = true, .failovers = true};
  EXPECT_GT(run_seeds(all, seed).failovers, kSeeds);
}

TEST(World, NorDoTheyWithAPeerThatWithholdsItsAcknowledgements) {
  static uint64_t seed = 0;
  EXPECT_GT(
      run_seeds({.bad_network = true, .pauses = true, .failovers = true, .by_tunnel = true}, seed).failovers,
      kSeeds);
}

TEST(World, FailoversBreakConnectionsWhenOutputDoesNotWait) {
  int broken = 0;
  int noticed = 0;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    const std::string violation =
        run_world({.seed = seed, .failovers = true, .holds_output = false}).violation;
    broken += violation.empty() ? 0 : 1;
    noticed += violation.find("behind what it had sent") == std::string::npos ? 0 : 1;
  }
  RecordProperty("broken", broken);
  RecordProperty("noticed", noticed);
  EXPECT_GT(broken, kSeeds / 2);
  EXPECT_GT(noticed, kSeeds / 4);
}

}  // namespace
}  // namespace keel::tcp
