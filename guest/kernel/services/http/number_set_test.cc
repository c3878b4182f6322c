#include "kernel/services/http/number_set.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <vector>

namespace keel::kernel {
namespace {

constexpr size_t kBytesOfARun = 16;

TEST(NumberSet, IsExactWithinItsLimitAndLosesNothingPastIt) {
  for (const size_t runs : {100'000, 500}) {
    std::mt19937_64 random(runs);
    NumberSet set(runs * kBytesOfARun);
    std::vector<bool> added(100'000);
    for (int i = 0; i < 50'000; ++i) {
      const uint64_t number = random() % added.size();
      set.add(number);
      added[number] = true;
    }
    for (uint64_t number = 0; number < added.size(); ++number) {
      if (!added[number] && runs < added.size()) continue;
      ASSERT_EQ(set.contains(number), added[number]) << number;
    }
  }
}

TEST(NumberSet, CountersWithGapsNeverMeetAUsedNumber) {
  std::mt19937_64 random(1);
  NumberSet set(500 * kBytesOfARun);
  std::array<uint64_t, 4> counters{0, uint64_t{1} << 30, uint64_t{1} << 40, INT64_MAX};
  for (int i = 0; i < 200'000; ++i) {
    // The first rests for long, and the last counts down.
    const size_t which = i % 50'000 == 0 ? 0 : 1 + random() % 3;
    const uint64_t step = 1 + random() % 1000;
    uint64_t& counter = counters.at(which);
    counter = which == 3 ? counter - step : counter + step;
    ASSERT_FALSE(set.contains(counter)) << i;
    set.add(counter);
  }
}

}  // namespace
}  // namespace keel::kernel
