#include "protocol/program/outlets.h"

#include <gtest/gtest.h>

#include <numeric>

namespace keel {
namespace {

// How many each outlet has open, once each in turn has taken all that it may.
std::vector<size_t> fill_in_turn(size_t outlets) {
  const OutletShares shares(limits::kOpenSwaps, outlets);
  std::vector<size_t> open(outlets);
  size_t borrowed = 0;
  for (size_t& count : open) {
    while (shares.has_room(count, borrowed + shares.borrowed(count))) ++count;
    borrowed += shares.borrowed(count);
  }
  return open;
}

TEST(OutletShares, FewOutletsHaveTheEqualPartsThatOldKernelsAssume) {
  for (size_t outlets = 1; outlets <= limits::kFewOutlets; ++outlets)
    EXPECT_EQ(fill_in_turn(outlets), std::vector(outlets, 1024 / outlets));
}

TEST(OutletShares, ManyOutletsBorrowAndLeaveSomeForEach) {
  for (size_t outlets = limits::kFewOutlets + 1; outlets <= limits::kOutlets; ++outlets) {
    const std::vector<size_t> open = fill_in_turn(outlets);
    EXPECT_EQ(std::vector(open.begin(), open.begin() + 4), std::vector<size_t>(4, 128));
    EXPECT_GE(open.back(), 512 / outlets);
    EXPECT_LE(std::reduce(open.begin(), open.end()), limits::kOpenSwaps);
  }
}

TEST(SwapId, EveryPlaceGivesAPositiveNumberAndTheFirstEightKeepTheirs) {
  constexpr uint64_t kNumber = 123'456'789'012;
  for (size_t place = 0; place < limits::kOutlets; ++place) {
    const uint64_t word = SwapId{place, kNumber}.pack();
    EXPECT_GT(static_cast<int64_t>(word), 0);
    EXPECT_EQ(SwapId::unpack(word).outlet, place);
    EXPECT_EQ(SwapId::unpack(word).number, kNumber);
  }
  for (size_t place = 0; place < limits::kFewOutlets; ++place)
    EXPECT_EQ((SwapId{place, kNumber}.pack()), place << 56 | kNumber);
}

}  // namespace
}  // namespace keel
