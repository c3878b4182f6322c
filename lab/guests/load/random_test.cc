#include "load/random.h"

#include <gtest/gtest.h>
#include <lz4.h>

#include <set>

#include "load/content.h"
#include "load/memory_load.h"

namespace keel::load {
namespace {

TEST(Zipf, DrawsEachRankAsOftenAsItsWeightSays) {
  constexpr int kRanks = 20;
  constexpr int kDraws = 400'000;
  for (const double exponent : {0.0, 0.6, 1.0, 2.5}) {
    Random random(1);
    const Zipf zipf(kRanks, exponent);
    std::vector<int> counts(kRanks);
    for (int i = 0; i < kDraws; ++i) ++counts.at(zipf.draw(random));
    double sum = 0;
    for (int rank = 1; rank <= kRanks; ++rank) sum += std::pow(rank, -exponent);
    for (int rank = 1; rank <= kRanks; ++rank) {
      const double expected = kDraws * std::pow(rank, -exponent) / sum;
      EXPECT_NEAR(counts[rank - 1], expected, 5 * std::sqrt(expected)) << exponent << " " << rank;
    }
  }
}

TEST(Shuffle, IsAPermutation) {
  for (const uint64_t count : {1, 2, 3, 1000, 1024, 1025}) {
    const Shuffle shuffle(count, count);
    std::set<uint64_t> seen;
    for (uint64_t i = 0; i < count; ++i) seen.insert(shuffle[i]);
    EXPECT_EQ(seen.size(), count);
    EXPECT_EQ(*seen.rbegin(), count - 1);
  }
}

TEST(Random, LogUniformHasTheGeometricMeanAsItsMedian) {
  Random random(1);
  std::vector<uint32_t> drawn(20'001);
  for (uint32_t& value : drawn) value = random.log_uniform({16, 1024});
  std::ranges::sort(drawn);
  EXPECT_EQ(drawn.front(), 16U);
  EXPECT_EQ(drawn.back(), 1024U);
  EXPECT_NEAR(drawn[10'000], 128, 6);
}

TEST(Rate, AccruesAcrossStepsAndGaps) {
  const Rate rate{{{0, 10}, {1, 0}, {3, 100}, {4, 0}}};
  EXPECT_DOUBLE_EQ(rate.total(), 110);
  EXPECT_DOUBLE_EQ(rate.after(-kNever, 5), 0.5);
  EXPECT_DOUBLE_EQ(rate.after(0.5, 55), 3.5);
  EXPECT_EQ(rate.after(3.5, 51), kNever);
}

TEST(Content, CompressesAsMuchAsWasAsked) {
  for (const double asked : {1.0, 1.5, 2.0, 4.0, 10.0}) {
    char page[kPage];
    char packed[LZ4_COMPRESSBOUND(kPage)];
    double size = 0;
    for (uint64_t seed = 0; seed < 100; ++seed) {
      fill_page(page, 0, kPage, asked, seed);
      size += LZ4_compress_default(page, packed, kPage, sizeof packed) / 100.0;
    }
    EXPECT_NEAR(kPage / size, asked, 0.08 * asked);
  }
}

TEST(BurstPages, AreDistinctAndInRangeUnderEveryLocality) {
  for (const Touches touches :
       {Touches{Locality::uniform}, Touches{Locality::sweep}, Touches{Locality::zipf, 0.5},
        Touches{Locality::zipf, 1}, Touches{Locality::zipf, 3}}) {
    for (const uint64_t count : {1, 2, 1500, 4999, 5000}) {
      const BurstPages pages(touches, count, 5000, 9);
      std::set<uint64_t> seen;
      for (uint64_t step = 0; step < count; ++step) seen.insert(pages[step]);
      EXPECT_EQ(seen.size(), count) << touches.zipf;
      EXPECT_LT(*seen.rbegin(), 5000U);
    }
  }
}

}  // namespace
}  // namespace keel::load
