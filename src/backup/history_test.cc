#include <gtest/gtest.h>

#include "backup/namesakes.h"
#include "backup/test_fleet.h"

namespace keel::backup {
namespace {

// Names alone.
class Listings : public ::testing::Test {
 protected:
  ObjectName add(const std::optional<ObjectName>& parent, uint64_t generation, int64_t time_ms) {
    const uint64_t number = parent ? parent->number + 1 : highest_ + 1;
    highest_ = std::max(highest_, number);
    ObjectName name{.number = number,
                    .base = parent ? parent->base : number,
                    .position = {{generation}, number},
                    .time_ms = time_ms,
                    .parent = parent ? parent->hash : "",
                    .hash = std::to_string(store_.objects.size())};
    store_.objects[name.text()];
    return name;
  }

  void mark(const Mark& mark) { store_.objects[mark.text()]; }

  History open() { return History::open(store_, testing::Fleet::kVm).value(); }

  std::optional<int64_t> deleted_ms() {
    History history = open();
    KEEL_ASSERT(history.list_all());
    return history.deleted_ms();
  }

 private:
  testing::MemoryStore store_;
  uint64_t highest_ = 0;
};

TEST_F(Listings, GiveTheRecoveredHistoryHoweverLongTheOneThatWasGivenUp) {
  ObjectName given_up = add({}, 1, 0);
  const ObjectName recovered = add(add({}, 2, 1), 2, 5);
  for (int time = 2; time < 3000; ++time) given_up = add(given_up, 1, time);
  for (const int64_t time : {int64_t{500}, kEndOfTime}) {
    const Reading reading = open().read_time(time).value();
    EXPECT_TRUE(reading.is_clear());
    EXPECT_EQ(reading.latest->hash, recovered.hash);
  }
}

TEST_F(Listings, LeaveADoubtOnlyWhereTheirTimesContradictTheirOrder) {
  const ObjectName first = add({}, 1, 100);
  add(first, 1, 200);
  const ObjectName misdated = add({}, 1, 7);
  add(misdated, 1, 400);
  const Reading reading = open().read_time(150).value();
  EXPECT_FALSE(reading.is_clear());
  EXPECT_EQ(reading.earliest->hash, first.hash);
  EXPECT_EQ(reading.latest->hash, misdated.hash);
  EXPECT_FALSE(open().at(50).value());
  EXPECT_TRUE(open().read_time(150, first.position.number)->is_clear());
  EXPECT_TRUE(open().read_time(400)->is_clear());
}

TEST_F(Listings, ShowADeletionOnlyUntilTheVmComesBack) {
  const ObjectName before = add({}, 1, 100);
  for (const int64_t time : {3, 200, 201}) mark({Mark::Kind::ended, time, {1}, 1});
  EXPECT_EQ(deleted_ms(), 200);
  const ObjectName back = add(before, 100'002, 150);
  EXPECT_FALSE(deleted_ms());
  mark({Mark::Kind::ended, 900, {100'002}, 2});
  const ObjectName on_its_way = add(back, 100'002, 899);
  EXPECT_EQ(deleted_ms(), 900);
  add(on_its_way, 100'002, 950);
  EXPECT_FALSE(deleted_ms());
}

TEST_F(Listings, ShowADeletionAlthoughEarlierCheckpointsLandAfterIt) {
  const ObjectName before = add({}, 1, 100);
  mark({Mark::Kind::ended, 200, {1}, 1, 3});
  const ObjectName last = add(add(before, 1, 150), 1, 205);
  EXPECT_EQ(deleted_ms(), 200);
  add(last, 1, 300);
  EXPECT_FALSE(deleted_ms());
}

TEST_F(Listings, KeepTheTimeOfADeletionThatIsMarkedAgain) {
  add({}, 1, 100);
  mark({Mark::Kind::ended, 200, {1}, 1});
  for (const int64_t time : {500, 501, 502}) mark({Mark::Kind::ended, time, {2}, 1});
  EXPECT_EQ(deleted_ms(), 200);
  for (const int64_t time : {201, 700, 701, 702}) mark({Mark::Kind::ended, time, {1}, 1});
  EXPECT_EQ(deleted_ms(), 201);
}

TEST_F(Listings, ShowAReturnAfterAMarkThatHasNoGeneration) {
  const ObjectName late = add(add({}, 1, 100), 2, 201);
  mark({Mark::Kind::deleted, 200});
  EXPECT_EQ(deleted_ms(), 200);
  add(late, 100'003, 300);
  EXPECT_FALSE(deleted_ms());
}

Tenure tenure(uint64_t id, int64_t began_ms, int64_t last_ms, std::optional<std::set<VmId>> knows) {
  return {{id}, began_ms, false, last_ms, {}, false, Generation{id}, std::move(knows)};
}

TEST(Namesakes, AreOrderedByWhatTheyRecordedWhateverTheClocksSaid) {
  const std::array both{tenure(1, 5000, 5100, std::set<VmId>{}), tenure(2, 200, 300, std::set{VmId{1}})};
  EXPECT_EQ(bearer_at(both, kEndOfTime), 1);
  EXPECT_FALSE(bearer_at(both, 250));
}

TEST(Namesakes, LeaveADoubtWhereTheSuccessorsBeginningIsLost) {
  std::array both{tenure(1, 100, 200, std::set<VmId>{}), tenure(2, 800, 900, std::set{VmId{1}})};
  EXPECT_EQ(bearer_at(both, 500), 0);
  both[1].beginning_lost = true;
  EXPECT_EQ(bearer_at(both, 150), 0);
  EXPECT_FALSE(bearer_at(both, 500));
  EXPECT_EQ(bearer_at(both, 850), 1);
}

TEST(Namesakes, LeaveADoubtWhileTheOldClusterHasOutlastedTheNew) {
  for (const std::set<VmId>& known : {std::set{VmId{2}}, std::set<VmId>{}}) {  // It was off, or only cut off.
    std::array both{tenure(1, 100, 999, known), tenure(2, 800, 900, std::set{VmId{1}})};
    EXPECT_FALSE(bearer_at(both, kEndOfTime));
    EXPECT_EQ(bearer_at(both, 850), 1);
    both[1].last_ms = 1000;
    EXPECT_EQ(bearer_at(both, kEndOfTime), 1);
  }
}

TEST(Namesakes, ThatRecordedNothingGoByTheClocksUnlessGenerationsDisagree) {
  std::array both{tenure(1, 100, 200, {}), tenure(2, 800, 900, {})};
  EXPECT_EQ(bearer_at(both, kEndOfTime), 1);
  both[0].deleted_ms = both[0].began_ms = both[0].last_ms = 5000;
  EXPECT_FALSE(bearer_at(both, kEndOfTime));
}

}  // namespace
}  // namespace keel::backup
