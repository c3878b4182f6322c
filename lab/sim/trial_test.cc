#include "sim/trial.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "sim/fleet_run.h"
#include "sim/sweep.h"

namespace keel::sim {
namespace {

uint64_t digest_of_trace(uint64_t seed) {
  uint64_t digest = 0;
  run_trial(seed, [&digest](std::string_view line) { digest = hash64(line, digest); });
  return digest;
}

TEST(Trial, ASeedReplaysExactly) {
  std::vector<uint64_t> digests;
  for (uint64_t seed = 1; seed <= 20; ++seed) digests.push_back(digest_of_trace(seed));
  // In another order, so that the heap's addresses differ too.
  for (uint64_t seed = 20; seed >= 1; --seed) EXPECT_EQ(digest_of_trace(seed), digests[seed - 1]) << seed;
  EXPECT_NE(digests[0], digests[1]);
}

TEST(Trial, TracingChangesNothing) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_TRUE(run_trial(seed).counters == run_trial(seed, [](std::string_view) {}).counters) << seed;
  }
}

TEST(Trial, WhatIsCalledBackedUpRestoresExactly) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    const Verdict verdict = run_trial_with_backups(seed);
    ASSERT_EQ(verdict.failure, "") << seed;
    EXPECT_TRUE(seed > 5 || verdict.counters == run_trial_with_backups(seed).counters) << seed;
  }
}

TEST(Fleet, WorkForEachHostStaysFlatAsTheFleetGrows) {
  const FleetReport small = run_fleet({.hosts = 40, .vms_per_host = 10});
  const FleetReport large = run_fleet({.hosts = 120, .vms_per_host = 10});
  EXPECT_EQ(small.failure + large.failure, "");
  EXPECT_LE(large.steady.peers.median, 1.25 * small.steady.peers.median);
  EXPECT_LE(large.steady.messages.median, 1.25 * small.steady.messages.median);
  EXPECT_LE(large.steady.lease_calls.median, 1.25 * small.steady.lease_calls.median);
  EXPECT_GT(large.failed_over, 0);
  EXPECT_EQ(small.on_two_racks + large.on_two_racks, 0);
  EXPECT_LE(large.claims_won + large.claims_lost, 2 * large.failed_over);
}

TEST(Sweep, ACrashFailsOneSeedAndTheRestRun) {
  const auto trial = [](uint64_t seed) {
    if (seed % 10 == 3) std::_Exit(70);
    Verdict verdict{seed == 15 ? "a broken promise" : ""};
    ++verdict.counters[Sight::swaps_applied];
    return verdict;
  };
  SweepResult result = run_sweep({.first = 11, .count = 20, .jobs = 2, .trial = trial});
  EXPECT_EQ(result.seeds, 20);
  EXPECT_EQ(result.failures, 3);
  EXPECT_EQ(result.counters[Sight::swaps_applied], 18);
}

}  // namespace
}  // namespace keel::sim
