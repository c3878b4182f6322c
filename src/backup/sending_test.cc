#include <gmock/gmock.h>

#include "backup/deletions.h"
#include "backup/test_fleet.h"
#include "protocol/wire/reasons.h"

namespace keel::backup {
namespace {

using testing::Fleet;
using ::testing::HasSubstr;

std::string complaint(const Result<>& result) { return result ? "" : result.error().message; }

StoredObject latest(const Fleet& fleet) { return fleet.history().at(kEndOfTime).value().value(); }

size_t fresh_starts(const Fleet& fleet) {
  return std::ranges::count(fleet.history().listed(), "", &ObjectName::parent);
}

void expect_caught_up(Fleet& fleet) {
  fleet.run(60s, false);
  EXPECT_EQ(fleet.status.lag, 0s);
  EXPECT_EQ(fleet.status.trouble, "");
  EXPECT_EQ(latest(fleet).position, fleet.last());
  EXPECT_EQ(complaint(fleet.restore(latest(fleet))), "");
}

// By the store itself, and not by what the hosts say.
Duration longest_lag(Fleet& fleet, Duration duration) {
  Duration longest{};
  for (; duration > 0s; duration -= Fleet::kStep) {
    fleet.run(Fleet::kStep, true);
    longest = std::max<Duration>(longest, (fleet.now_ms() - latest(fleet).time_ms) * 1ms);
  }
  return longest;
}

void prune(Fleet& fleet, const StoredObject& instant) {
  const History history = fleet.history();
  const uint64_t first = history.first_needed_from(instant);
  for (const StoredObject& object : history.listed()) {
    if (object.number < first) fleet.store->objects.erase(object.text());
  }
}

TEST(Sending, IsByABackupAndStopsWhileTheVmIsIdle) {
  Fleet fleet;
  fleet.run(20s, true);
  expect_caught_up(fleet);
  EXPECT_NE(fleet.sender(), fleet.holder());
  const size_t puts = fleet.store->puts;
  fleet.run(10min, false);
  EXPECT_EQ(fleet.store->puts, puts);
  EXPECT_EQ(fleet.status.lag, 0s);

  fleet.description.labels["app"] = "new";
  fleet.run(10s, false);
  EXPECT_EQ(fleet.store->puts, puts + 1);
  EXPECT_EQ(fetch(*fleet.store, fleet.key, Fleet::kVm, latest(fleet))->description, fleet.description);
}

TEST(Sending, KeepsWithinTenSecondsAndNeedsNoBaseWhicheverHostCrashes) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    Fleet fleet(seed);
    fleet.run(30s + seed * Fleet::kStep, true);
    for (int round = 0; round < 3; ++round) {
      const size_t host = (seed + round) % 2 == 0 ? fleet.sender() : fleet.holder();
      fleet.crash(host);
      EXPECT_LE(longest_lag(fleet, 15s), 10s) << seed;
      fleet.restart(host);
      fleet.copy(host);
      EXPECT_LE(longest_lag(fleet, 15s), 10s) << seed;
    }
    expect_caught_up(fleet);
    EXPECT_EQ(fresh_starts(fleet), 1) << seed;
  }
}

TEST(Sending, CatchesUpAfterAnOutageWithNoBaseAndShowsItsLagThroughAFailover) {
  Fleet fleet;
  fleet.run(30s, true);
  fleet.store->down = true;
  fleet.run(10min, true);
  fleet.crash(fleet.holder());
  fleet.run(10s, true);
  EXPECT_GE(fleet.status.lag, 10min + 10s);
  EXPECT_THAT(fleet.status.trouble, HasSubstr("the store is down"));
  fleet.store->down = false;
  fleet.run(30s, true);
  EXPECT_LE(fleet.status.lag, 10s);
  expect_caught_up(fleet);
  EXPECT_EQ(fresh_starts(fleet), 1);
}

TEST(Sending, MovesAwayFromAHostThatCannotReachTheStore) {
  Fleet fleet;
  fleet.run(30s, true);
  const size_t first = fleet.sender();
  fleet.cut_from_store(first);
  fleet.run(15s, true);
  EXPECT_NE(fleet.sender(), first);
  expect_caught_up(fleet);
}

TEST(Sending, StartsAfreshInAStoreThatComesBackEmpty) {
  Fleet fleet;
  fleet.run(30s, true);
  fleet.store->down = true;
  fleet.run(6s, true);
  *fleet.store = {};
  expect_caught_up(fleet);
}

TEST(Sending, StartsAfreshForANewKey) {
  Fleet fleet;
  expect_caught_up(fleet);
  const StoredObject before = latest(fleet);
  fleet.key = SecretKey::generate();
  for (size_t host = 0; host < 3; ++host) fleet.restart(host);
  expect_caught_up(fleet);
  EXPECT_TRUE(fleet.restore(before).error().is(reason::kWrongKey));
}

TEST(Sending, MakesNewBasesWithoutFallingBehindAndTheyNeedNothingEarlier) {
  Fleet fleet;
  fleet.run(30s, true);
  const uint64_t first = latest(fleet).base;
  fleet.replace_base();
  EXPECT_LE(longest_lag(fleet, 30s), 10s);
  const uint64_t second = latest(fleet).base;
  EXPECT_GT(second, first);
  fleet.run(Chain::kLeastAllowance / Chain::kLeastCost * 5s, true);
  EXPECT_GT(latest(fleet).base, second);
  prune(fleet, latest(fleet));
  EXPECT_EQ(fleet.history().listed().back().number, latest(fleet).base);
  expect_caught_up(fleet);
}

TEST(Sending, RepeatsAnObjectThatTheStoreConfirmedAndDropped) {
  Fleet fleet;
  fleet.run(30s, true);
  fleet.store->drops_next_put = true;
  fleet.run(20s, true);
  expect_caught_up(fleet);
  EXPECT_EQ(fresh_starts(fleet), 1);
}

TEST(Sending, ReportsASenderWithAnotherStoreAndMendsTheRealOneEvenForAnIdleVm) {
  Fleet fleet;
  fleet.run(30s, true);
  const std::array strays{(fleet.holder() + 1) % 3, (fleet.holder() + 2) % 3};
  for (const size_t stray : strays) fleet.give_own_store(stray);
  fleet.run(60s, true);
  fleet.run(20s, false);
  EXPECT_GT(fleet.status.lag, 10s);
  EXPECT_THAT(fleet.status.trouble, HasSubstr("the same store"));
  for (const size_t stray : strays) fleet.give_shared_store(stray);
  expect_caught_up(fleet);
}

TEST(Sending, MovesAwayFromAHostWithAnotherStore) {
  Fleet fleet;
  fleet.run(30s, true);
  fleet.give_own_store(fleet.sender());
  fleet.run(30s, true);
  EXPECT_LE(longest_lag(fleet, 60s), 10s);
  expect_caught_up(fleet);
}

TEST(Sending, KeepsWithinTenSecondsAndNeedsNoBaseWhenBothBackupsLoseTheirDisks) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    Fleet fleet(seed);
    fleet.run(30s + seed * Fleet::kStep, true);
    fleet.commit();
    fleet.read_bytes_per_s = 10;  // So a base takes minutes.
    for (const size_t host : {(fleet.holder() + 1) % 3, (fleet.holder() + 2) % 3}) {
      fleet.restart(host);
      fleet.copy(host);
    }
    EXPECT_LE(longest_lag(fleet, 30s), 10s) << seed;
    expect_caught_up(fleet);
    EXPECT_EQ(latest(fleet).base, 1) << seed;
    EXPECT_NE(fleet.sender(), fleet.holder()) << seed;
  }
}

TEST(Sending, ShowsItsLagThroughARestartOfEveryHost) {
  Fleet fleet;
  fleet.run(30s, true);
  fleet.store->down = true;
  for (const Duration lag : {60s, 120s, 180s}) {
    fleet.run(60s, true);
    EXPECT_GE(fleet.status.lag, lag - 1s);
    EXPECT_LE(fleet.status.lag, lag + 10s);
    for (size_t host = 0; host < 3; ++host) fleet.restart(host);
  }
  fleet.store->down = false;
  expect_caught_up(fleet);
}

TEST(Sending, LeavesInDoubtWhatTwoClocksDisagreeOn) {
  for (const size_t slow : {0, 1}) {
    Fleet fleet;
    expect_caught_up(fleet);
    const Position kept = fleet.last();
    fleet.run(10min, false);
    const int64_t then = fleet.now_ms();
    fleet.crash(2);
    fleet.skew_clock(slow, -5min);
    for (const size_t host : {0, 1}) fleet.restart(host);
    fleet.run(30s, true);
    expect_caught_up(fleet);
    History history = fleet.history();
    EXPECT_EQ(read_time(*fleet.store, fleet.key, history, then)->earliest->position, kept) << slow;
    EXPECT_EQ(read_time(*fleet.store, fleet.key, history, fleet.now_ms())->earliest->position, fleet.last());
  }
}

TEST(Sending, NeverGoesOnFromAChainWithAHole) {
  Fleet fleet;
  fleet.run(30s, true);
  fleet.store->objects.erase(fleet.history().listed().back().text());
  fleet.crash(fleet.sender());
  expect_caught_up(fleet);
}

TEST(Sending, MeetsAWishOnlyWithABaseThatBeganAfterIt) {
  for (uint64_t steps = 0; steps < 30; ++steps) {
    Fleet fleet(steps);
    fleet.run(30s, true);
    fleet.replace_base();
    fleet.run(steps * Fleet::kStep, true);
    const uint64_t highest = fleet.history().listed().front().number;
    fleet.replace_base();
    for (int step = 0; step < 400 && fleet.status.wish_met != fleet.wishes; ++step)
      fleet.run(Fleet::kStep, true);
    ASSERT_EQ(fleet.status.wish_met, fleet.wishes) << steps;
    EXPECT_GT(latest(fleet).base, highest) << steps;
  }
}

TEST(Sending, IsNotLeftToAHostWhoseClockIsALittleFast) {
  Fleet fleet;
  fleet.run(30s, true);
  const size_t fast = fleet.sender();
  fleet.skew_clock(fast, 1s);
  fleet.run(30s, true);
  EXPECT_NE(fleet.sender(), fast);
}

TEST(Sending, ShowsItsLagAndDatesItsObjectsWhicheverClockIsWrong) {
  for (const Duration skew : {Duration(-1h), Duration(1h)}) {
    for (size_t host = 0; host < 3; ++host) {
      Fleet fleet;
      fleet.run(30s, true);
      fleet.skew_clock(host, skew);
      fleet.run(30s, true);
      EXPECT_LE(std::abs(fleet.now_ms() - latest(fleet).time_ms), 10'000) << host;
      EXPECT_LE(fleet.status.lag, 10s) << host;
      fleet.store->down = true;
      fleet.run(60s, true);
      EXPECT_GE(fleet.status.lag, 59s) << host;
      EXPECT_LE(fleet.status.lag, 70s) << host;
    }
  }
}

TEST(Sending, KeepsWithinTenSecondsWhenItsSenderStalls) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    Fleet fleet(seed);
    fleet.run(30s + seed * Fleet::kStep, true);
    fleet.stall(fleet.sender());
    EXPECT_LE(longest_lag(fleet, 30s), 10s) << seed;
  }
}

TEST(Sending, EndsABaseInAStoreThatRefusesEachWriteTwice) {
  Fleet fleet;
  fleet.store->takes_one_put_in = 3;
  expect_caught_up(fleet);
  EXPECT_EQ(fresh_starts(fleet), 1);
}

void strike(Fleet& fleet) {
  const size_t host = fleet.below(3);
  switch (fleet.below(12)) {
    case 0:
      return fleet.restart(host);
    case 1:
      return fleet.copy(host);
    case 2:
      return fleet.force_back(fleet.below(30));
    case 3:
      return fleet.replace_base();
    case 4:
      fleet.messages_lost_in_ten = fleet.below(9);  // So two hosts may send at once.
      return;
    case 5:
    case 6:
      fleet.store->down = fleet.below(3) == 0;
      fleet.store->takes_without_answer = fleet.below(2) == 0;
      return;
    case 7:
      if (fleet.store->down) return;
      if (const auto instant = fleet.history().at(fleet.now_ms() - 60'000).value()) prune(fleet, *instant);
      return;
    default:
      return fleet.move_to(host);
  }
}

TEST(Sending, GivesExactlyOneInstantInEveryWholeObjectThroughAnyFaults) {
  size_t restored = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Fleet fleet(seed);
    fleet.most_backlog_bytes = (2 << seed % 6) * KiB;
    for (size_t host = 0; host < 3; ++host) fleet.restart(host);
    for (int round = 0; round < 30; ++round) {
      strike(fleet);
      fleet.run(fleet.below(40) * Fleet::kStep, fleet.below(5) != 0);
    }
    fleet.store->down = false;
    fleet.messages_lost_in_ten = 0;
    expect_caught_up(fleet);
    const History history = fleet.history();
    for (const StoredObject* instant : history.restorable()) {
      ASSERT_EQ(complaint(fleet.restore(*instant)), "");
      ++restored;
    }
  }
  EXPECT_GT(restored, 500);
}

TEST(Overseeing, DatesNoVmFromBeforeItWasSeen) {
  Time now{1h};
  const World world{.now = [&] { return now; }};
  Overseer overseer(world, "", [](const std::string&) {});
  overseer.see({now});
  now += 250ms;
  overseer.see({.at = now, .sources = {{.images = {.vm = Fleet::kVm.id, .applying = {{1}, 1}}}}});
  now += 1s;
  EXPECT_EQ(
      overseer.oversee({{.id = Fleet::kVm.id, .worth_backing_up = true}}).statuses.at(Fleet::kVm.id).lag, 1s);
}

TEST(Restoring, SaysWhichObjectIsMissingOrDamaged) {
  Fleet fleet;
  fleet.run(30s, true);
  expect_caught_up(fleet);
  const StoredObject last = latest(fleet);
  const std::vector<StoredObject> chain = fleet.history().chain_to(last).value();
  ASSERT_GT(chain.size(), 5);
  for (const StoredObject& object : chain) {
    const std::string bytes = fleet.store->objects.at(object.text());
    fleet.store->objects.at(object.text())[bytes.size() / 2] ^= 1;
    EXPECT_TRUE(fleet.restore(last).error().is(reason::kObjectDamaged));
    EXPECT_THAT(complaint(fleet.restore(last)), HasSubstr(object.text()));
    fleet.store->objects.erase(object.text());
    EXPECT_TRUE(fleet.restore(last).error().is(reason::kObjectMissing));
    EXPECT_THAT(complaint(fleet.restore(last)), HasSubstr(object.hash));
    fleet.store->objects[object.text()] = bytes;
  }
}

TEST(Deletions, OutlastTheHostsLifeAndTheStoresOutage) {
  const auto store = std::make_shared<testing::MemoryStore>();
  const World world{.store = store, .now = [] { return Time(); }, .send = [](const Job& job) { job()(); }};
  std::string saved;
  const auto save = [&](std::string text) { saved = std::move(text); };
  Deletions(world, saved, save).add(Fleet::kVm, {5, {1}});
  EXPECT_TRUE(store->objects.empty()) << "it was never backed up";

  store->objects[Mark{Mark::Kind::began, 1}.text()];
  store->down = true;
  Deletions(world, saved, save).add(Fleet::kVm, {5, {1}});
  store->down = false;
  Deletions(world, saved, save).step();
  EXPECT_EQ(History::open(*store, Fleet::kVm)->marked(Mark::Kind::deleted), 5);
  EXPECT_EQ(saved, "");
}

TEST(Deletions, AreMarkedWhileAVmsFirstObjectIsOnItsWay) {
  const auto store = std::make_shared<testing::MemoryStore>();
  const World world{.store = store, .now = [] { return Time(); }, .send = [](const Job& job) { job()(); }};
  std::string saved;
  const auto save = [&](std::string text) { saved = std::move(text); };
  store->down = true;
  Deletions(world, saved, save)
      .add(Fleet::kVm, {.time_ms = 5, .generation = {3}, .begun = true, .checkpoint = 9});
  store->down = false;
  Deletions(world, saved, save).step();
  EXPECT_TRUE(store->objects.contains("0-deleted-5"));
  EXPECT_TRUE(store->objects.contains("0-ended-5-3-0-9"));
}

}  // namespace
}  // namespace keel::backup
