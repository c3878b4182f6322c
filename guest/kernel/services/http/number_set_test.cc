#include "kernel/services/http/number_set.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <utility>
#include <vector>

namespace keel::kernel {
namespace {

using enum NumberSet::Has;

constexpr size_t kBytesOfARun = 16;
constexpr size_t kScattered = 16'384;

TEST(NumberSet, IsExactWithinItsLimitAndNeverWrongPastIt) {
  for (const size_t runs : {100'000, 500}) {
    std::mt19937_64 random(runs);
    NumberSet set(runs * kBytesOfARun, kScattered);
    std::vector<bool> added(100'000);
    for (int i = 0; i < 50'000; ++i) {
      const uint64_t number = random() % added.size();
      set.add(number);
      added[number] = true;
    }
    for (uint64_t number = 0; number < added.size(); ++number) {
      if (runs < added.size() && set.has(number) == unsure) continue;
      ASSERT_EQ(set.has(number), added[number] ? yes : no) << number;
    }
  }
}

TEST(NumberSet, CountersWithGapsNeverMeetAUsedNumber) {
  std::mt19937_64 random(1);
  NumberSet set(500 * kBytesOfARun, kScattered);
  std::array<uint64_t, 4> counters{0, uint64_t{1} << 30, uint64_t{1} << 40, INT64_MAX};
  for (int i = 0; i < 200'000; ++i) {
    // The first rests for long, and the last counts down.
    const size_t which = i % 50'000 == 0 ? 0 : 1 + random() % 3;
    const uint64_t step = 1 + random() % 1000;
    uint64_t& counter = counters.at(which);
    counter = which == 3 ? counter - step : counter + step;
    ASSERT_EQ(set.has(counter), no) << i;
    set.add(counter);
  }
}

TEST(NumberSet, HoldsRandomNumbersUpToItsLimitAndThenRefusesThemAll) {
  constexpr size_t kRuns = 16'384;  // As in a VM of 8 MiB.
  constexpr size_t kMost = 131'072;
  for (const int bits : {63, 40}) {
    std::mt19937_64 random(bits);
    NumberSet set(kRuns * kBytesOfARun, kMost);
    std::vector<uint64_t> added;
    for (uint64_t number = random() >> (64 - bits); set.has(number) == no; number = random() >> (64 - bits)) {
      set.add(added.emplace_back(number));
      ASSERT_LE(added.size(), kRuns + kMost);
    }
    EXPECT_EQ(added.size(), kRuns + kMost);
    for (const uint64_t number : added) ASSERT_EQ(set.has(number), yes) << number;
    for (const uint64_t number : added) ASSERT_NE(set.has(number - 1), no) << number;
  }
}

TEST(NumberSet, ACounterGoesOnAmongManyRangesThatHaveEnded) {
  NumberSet set(500 * kBytesOfARun, kScattered);
  uint64_t counter = uint64_t{1} << 32;
  set.expected = [&] { return std::vector{counter + 1}; };
  for (uint64_t process = 2; process < 20'000; ++process) {
    set.add((process << 32) + 1);
    if (process % 100 != 0) continue;
    ASSERT_EQ(set.has(++counter), no) << process;
    set.add(counter);
  }
  for (uint64_t process = 2; process < 20'000; ++process) ASSERT_NE(set.has((process << 32) + 1), no);
}

struct Counter {
  uint64_t next = 0;
  int64_t step = 1;
};

// Each goes at its own pace, and skips one number in `skips_one_in`. The first begins last.
void run_counters(std::vector<Counter> counters, uint64_t skips_one_in = UINT64_MAX) {
  constexpr size_t kRuns = 65'536;  // As in a VM of 32 MiB.
  std::mt19937_64 random(counters.size());
  NumberSet set(kRuns * kBytesOfARun, kScattered);
  std::vector<uint64_t> added, skipped;
  while (added.size() < 8 * kRuns) {
    const size_t which = std::max(random() % counters.size(), random() % counters.size());
    if (which == 0 && added.size() < 4 * kRuns) continue;
    const uint64_t number = std::exchange(counters[which].next, counters[which].next + counters[which].step);
    ASSERT_EQ(set.has(number), no) << number;
    const bool skips = random() % skips_one_in == 0;
    (skips ? skipped : added).push_back(number);
    if (!skips) set.add(number);
  }
  for (const uint64_t number : added) ASSERT_EQ(set.has(number), yes) << number;
  for (const uint64_t number : skipped) ASSERT_EQ(set.has(number), no) << number;
}

TEST(NumberSet, CountersThatShareARangeGoOnAtAnyPace) {
  for (const auto& [count, step] : {std::pair(2, 2), {3, 3}, {7, 7}, {16, 16}, {5, 1000}, {3, -1024}}) {
    SCOPED_TRACE(step);
    std::vector<Counter> counters(count);
    for (int i = 0; i < count; ++i) counters[i] = {(step < 0 ? uint64_t{INT64_MAX} : 1000) - i, step};
    run_counters(counters);
    run_counters(counters, 50);
  }
}

TEST(NumberSet, CountersMayHaveDifferentSteps) {
  constexpr uint64_t kFar = uint64_t{1} << 40;
  run_counters({{0, 2}, {1, 2}, {kFar, 7}, {kFar + 3, 7}, {2 * kFar, 1}, {3 * kFar, 5}, {3 * kFar + 1, 10}});
  run_counters({{0, 2}, {1, 2}, {kFar, 9}, {kFar + 1, 9}, {kFar + 2, 9}, {kFar + 3, 9}, {kFar + 4, 9}});
}

TEST(NumberSet, IsNeverWrongOfRunsThatWereFilledBeforeTheStrideGrew) {
  std::mt19937_64 random(1);
  NumberSet set(2000 * kBytesOfARun, kScattered);
  std::vector<bool> added(300'000);
  for (uint64_t number = 0; number < added.size(); ++number) {
    added[number] = number < 20'000 ? random() % 2 == 0 : number % 30 == 0;
    if (added[number]) set.add(number);
  }
  for (uint64_t number = 0; number < added.size(); ++number) {
    if (set.has(number) == unsure && (added[number] || number < 100'000)) continue;
    ASSERT_EQ(set.has(number), added[number] ? yes : no) << number;
  }
}

}  // namespace
}  // namespace keel::kernel
