#include "protocol/usage/ties.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

ties::Tie tie(uint64_t number) { return {"east", number, 0, kDefaultOutlet, number, "key"}; }

TEST(Ties, OnlyTheLatestAreKept) {
  constexpr uint64_t kLast = 20'000;
  Journal journal;
  for (uint64_t number = 1; number <= kLast; ++number) ties::add(journal, {tie(number)});
  size_t bytes = 0;
  for (const auto& [name, value] : journal.state().extensions) bytes += value.size();
  EXPECT_LT(bytes, ties::kBytes);
  EXPECT_EQ(ties::swaps_of(journal.state(), "east", 1, 0).size(), 0);
  EXPECT_EQ(ties::swaps_of(journal.state(), "east", kLast - 3'500, 0).size(), 1);
}

TEST(Ties, ANewPrimaryFindsThoseThatAreOpen) {
  Journal journal;
  for (uint64_t number = 1; number <= 5; ++number) {
    journal.record(device::Issued{});
    ties::add(journal, {tie(number)});
  }
  journal.record(device::Learned{3});
  std::set<uint64_t> open;
  for (const ties::Tie& each : ties::open(journal.state())) open.insert(each.swap);
  EXPECT_EQ(open, (std::set<uint64_t>{4, 5}));
  EXPECT_EQ(ties::swaps_of(journal.state(), "east", 3, 0).at(0).swapped, true);
  EXPECT_EQ(ties::swaps_of(journal.state(), "east", 4, 0).at(0).swapped, std::nullopt);
}

}  // namespace
}  // namespace keel
