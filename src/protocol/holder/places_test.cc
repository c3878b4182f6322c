#include "protocol/holder/places.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

// How many requests an owner is given, beside `others` of one other owner.
uint64_t given(const Places& places, uint64_t others = 0, uint64_t body = 0) {
  const Demand::Part other{others, others * body};
  for (uint64_t count = 1;; ++count) {
    const Demand::Part own{count, count * body};
    if (!places.admit({{count + others, own.bytes + other.bytes}, own, other})) return count - 1;
  }
}

TEST(PlacesTest, TheDefaultFollowsFromTheMemory) {
  EXPECT_EQ(given({0, 16 * MiB, 10 * MiB}), 8);
  EXPECT_EQ(given({0, 64 * MiB, 50 * MiB}), 16);
  EXPECT_EQ(given({0, 2048 * MiB, 1024 * MiB}), 512);
}

TEST(PlacesTest, ADeclaredNumberHolds) {
  for (const uint32_t number : {1, 3, 200}) EXPECT_EQ(given({number, 64 * MiB, 50 * MiB}), number);
}

TEST(PlacesTest, ShortMemoryLetsFewerInButAlwaysOne) {
  EXPECT_EQ(given({200, 64 * MiB, 4 * MiB}), 32);
  EXPECT_EQ(given({200, 64 * MiB, 4 * MiB}, 0, 56 * KiB), 4);
  EXPECT_EQ(given({200, 64 * MiB, 0}), 1);
}

TEST(PlacesTest, AnOwnerThatHoldsAllPlacesLeavesAnotherAnEighth) {
  EXPECT_EQ(given({64, 64 * MiB, 50 * MiB}, 64), 8);
  EXPECT_EQ(given({64, 64 * MiB, 50 * MiB}, 40), 24);
  EXPECT_EQ(given({7, 64 * MiB, 50 * MiB}, 7), 0);
  EXPECT_EQ(given({2000, 64 * MiB, 10 * MiB}, 80), 9);
}

TEST(PlacesTest, ManySmallOwnersStayWithinTheNumber) {
  EXPECT_FALSE((Places{16, 64 * MiB, 50 * MiB}.admit({.all = {17}, .own = {1}, .largest = {2}})));
}

TEST(PlacesTest, RequestsAtADeadOutletGiveUpTheirPlacesWhileMemoryLasts) {
  EXPECT_EQ(given({0, 64 * MiB, 48 * MiB, 100}), 111);
  EXPECT_EQ(given({0, 64 * MiB, 8 * MiB, 40}), 41);
  EXPECT_EQ(given({0, 64 * MiB, 7 * MiB, 40}), 16);
}

TEST(PlacesTest, AGuardedServiceGetsMoreThanEightOnlyWhileMuchIsFree) {
  Places places{.memory_bytes = 64 * MiB, .free_bytes = 50 * MiB, .guarded = true};
  EXPECT_EQ(given(places), 8);
  EXPECT_TRUE(places.admit({.all = {9}, .own = {9}, .waited = 30s}));
  places.open_swaps = 8;
  EXPECT_EQ(given(places), 12);
  places.free_bytes = 30 * MiB;
  EXPECT_EQ(given(places), 8);
  places.declared = 16;
  EXPECT_EQ(given(places), 16);
}

TEST(PlacesTest, TheNumberIsStoredWithTheVm) {
  DeviceState state;
  state.apply(concurrency_event(300));
  EXPECT_EQ(declared_concurrency(state), 300);
  state.apply(concurrency_event(0));
  EXPECT_TRUE(state.extensions.empty());
}

}  // namespace
}  // namespace keel
