#include "protocol/records/place.h"

#include <gtest/gtest.h>

#include "protocol/ports/store.h"
#include "protocol/records/life_record.h"

namespace keel {
namespace {

using enum Place::Origin;
using enum PlaceVerdict;

constexpr PlaceId kHere{1};
constexpr PlaceId kThere{2};
constexpr DiskIdentity kDisk{{7}, 10};

// Of a life that ran on this disk, or on a copy of it.
LifeRecord record_of(PlaceId place, Version version = kSeventhLevel) {
  return {.serial = 12, .life = {10}, .disk = kDisk.id, .version = version, .place = place};
}

TEST(Place, OnlyTheOneInTheRecordVotes) {
  for (const Place::Origin origin : {made, upgraded, copied, returned}) {
    for (const StoreAge age : {StoreAge::current, StoreAge::unknown, StoreAge::old}) {
      const Place used{kHere, origin, kDisk.boots - 1};
      EXPECT_EQ(judge_place(used, kDisk, age, record_of(kHere)), own);
      EXPECT_EQ(judge_place(used, kDisk, age, record_of(kThere)), disowned);
    }
  }
}

TEST(Place, ANewStoreTakesThePlaceOfAnother) {
  EXPECT_EQ(judge_place({kHere, made}, {}, StoreAge::unknown, {}), own);
  EXPECT_EQ(judge_place({kHere, made}, {}, StoreAge::unknown, record_of(kThere)), own);
}

TEST(Place, AnAdoptedStoreKeepsItsIdOnlyIfItIsCurrent) {
  for (const Place::Origin origin : {copied, returned}) {
    const Place adopted{kHere, origin, kDisk.boots};
    EXPECT_EQ(judge_place(adopted, kDisk, StoreAge::current, record_of(kThere)), own);
    EXPECT_EQ(judge_place(adopted, kDisk, StoreAge::unknown, record_of(kThere)), unproven);
    EXPECT_EQ(judge_place(adopted, kDisk, StoreAge::old, record_of(kThere)), unproven);
  }
  EXPECT_EQ(judge_place({kHere, copied, kDisk.boots}, kDisk, StoreAge::unknown, {}), unproven);
  EXPECT_EQ(judge_place({kHere, copied, kDisk.boots}, kDisk, StoreAge::unknown, record_of({}, 6)), unproven);
}

TEST(Place, TheFolderThatWasLeftForAnEmptyOneKeepsItsId) {
  LifeRecord record = record_of(kThere);
  record.disk = {8};
  record.former_place = kHere;
  EXPECT_EQ(judge_place({kHere, made}, kDisk, StoreAge::unknown, record), disowned);
  EXPECT_EQ(judge_place({kHere, returned, kDisk.boots}, kDisk, StoreAge::unknown, record), own);
}

TEST(Place, ARecordThatIsOlderThanTheStoreDisownsNothing) {
  LifeRecord restored = record_of(kThere);
  restored.serial = kDisk.boots - 1;
  EXPECT_EQ(judge_place({kHere, made}, kDisk, StoreAge::unknown, restored), own);
  EXPECT_EQ(judge_place({kHere, made}, kDisk, StoreAge::unknown, {}), own);
}

TEST(Place, AnUpgradeBindsOnlyTheStoreOfTheLastLife) {
  const Place found{kHere, upgraded};
  // An earlier release leaves whatever place it finds in the record.
  for (const PlaceId left : {PlaceId{}, kHere, kThere}) {
    LifeRecord record = record_of(left, 6);
    EXPECT_EQ(judge_place(found, kDisk, StoreAge::unknown, record), own);
    EXPECT_EQ(judge_place(found, kDisk, StoreAge::unknown, record.declared_lost()), own);
    EXPECT_EQ(judge_place(found, kDisk, StoreAge::old, record), disowned);
    EXPECT_EQ(judge_place(found, {kDisk.id, kDisk.boots - 1}, StoreAge::unknown, record), disowned);
    EXPECT_EQ(judge_place(found, {{8}, kDisk.boots}, StoreAge::unknown, record), disowned);
  }
  EXPECT_EQ(judge_place(found, kDisk, StoreAge::current, record_of(kThere)), disowned);
}

}  // namespace
}  // namespace keel
