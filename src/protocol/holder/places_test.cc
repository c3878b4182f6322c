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

TEST(PlacesTest, EachCallLendsOnePlaceAndAStandstillAnother) {
  Places places{0, 64 * MiB, 50 * MiB};
  const Demand nineteenth{.all = {19}, .own = {3}, .waited = 1s};
  EXPECT_TRUE(places.lend(nineteenth, {Need::possible, {3, 15}}));
  EXPECT_FALSE(places.lend(nineteenth, {Need::possible, {2, 16}}));
  EXPECT_TRUE(places.lend(nineteenth, {Need::possible, {2, 16}, 1s}));
  EXPECT_FALSE(places.lend(nineteenth, {Need::none, {0, 18}, 1s}));
  EXPECT_FALSE(places.lend({.all = {33}, .own = {33}}, {Need::possible, {32}}));
  places.untaken = 1;
  EXPECT_FALSE(places.lend(nineteenth, {Need::possible, {3, 15}, 1s}));
}

TEST(PlacesTest, ALoanNeedsAsMuchMemoryAsTheOpenRequestsMayHaveTakenEach) {
  const Places places{2, 64 * MiB, 20 * MiB};
  EXPECT_FALSE(places.lend({.all = {3}, .own = {2}}, {Need::possible, {2}}));
  EXPECT_TRUE(places.lend({.all = {3}, .own = {1}}, {Need::possible, {2}}));
  EXPECT_TRUE(places.lend({.all = {4}, .own = {2}}, {Need::possible, {3}}));
}

TEST(PlacesTest, ACallBackWaitsForNoStandstillWithinTheLimit) {
  const Places places{2, 64 * MiB, 50 * MiB};
  const Demand twentieth{.all = {20}, .own = {18}};
  EXPECT_TRUE(places.lend(twentieth, {Need::call_back, {2, 2}}));
  EXPECT_FALSE(places.lend(twentieth, {Need::call_back, {2, 3}}));
}

TEST(PlacesTest, NoStandstillPutsMoreToWorkThanTheMemoryIsFor) {
  const Places places{2, 64 * MiB, 63 * MiB};
  for (const Need need : {Need::possible, Need::suspected, Need::call_back}) {
    EXPECT_TRUE(places.lend({.all = {5}, .own = {3}}, {need, {0, 4}, 1s}));
    EXPECT_FALSE(places.lend({.all = {6}, .own = {4}}, {need, {0, 5}, 1h}));
    EXPECT_FALSE(places.lend({.all = {6}, .own = {4}}, {need, {2, 3}, 1h}));  // Their answers may come.
    EXPECT_FALSE(places.lend({.all = {6}, .own = {4}}, {need, {0, 4, true}, 1h}));
  }
}

TEST(PlacesTest, AfterALongStandstillALoanNeedsOnlyOneShareOfTheMemory) {
  Places places{2, 64 * MiB, 20 * MiB};
  const Demand twentieth{.all = {20}, .own = {18}};
  EXPECT_FALSE(places.lend(twentieth, {Need::possible, {2, 1}, 5s - 1ms}));
  EXPECT_TRUE(places.lend(twentieth, {Need::possible, {2, 1}, 5s}));
  EXPECT_FALSE(places.lend(twentieth, {Need::none, {2, 1}, 1h}));
  places.free_bytes = 12 * MiB;
  EXPECT_FALSE(places.lend(twentieth, {Need::possible, {2, 1}, 1h}));
}

TEST(PlacesTest, AKnotIsNotRefusedForMemoryThatTheProgramKeepsAnyway) {
  Places places{2, 64 * MiB, 20 * MiB};
  EXPECT_FALSE(places.lend({.all = {3}, .own = {2}}, {Need::knot}));
  places.used_at_rest = 43 * MiB;
  EXPECT_TRUE(places.lend({.all = {3}, .own = {2}}, {Need::knot}));
}

TEST(PlacesTest, BorrowersResumeOnlyAsTheMemoryAllowsButAlwaysOne) {
  EXPECT_EQ((Places{2, 60 * MiB, 50 * MiB}.may_resume(1, 0, 0, 0s)), 3);
  const Places full{2, 60 * MiB, 6 * MiB};
  EXPECT_EQ(full.may_resume(0, 4, 44 * MiB, 1h), 0);
  EXPECT_EQ(full.may_resume(4, 4, 1 * MiB, kLongStandstill), 1);
  EXPECT_EQ(full.may_resume(2, 0, 0, 0s), 1);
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
