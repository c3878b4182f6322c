// A host's store has one place: a folder that an operator has named, and that the host's record names in
// turn. docs/internals/storage-format.md has the rules.
#pragma once

#include "base/ids.h"

namespace keel {

struct DiskIdentity;
struct LifeRecord;

using PlaceId = Id<struct PlaceTag>;  // Random, for each folder that a store is made in or copied to.

// What a folder says of itself.
struct Place {
  // The stored values must not change.
  enum class Origin : uint8_t {
    made = 0,      // By `keeld init-disk`.
    upgraded = 1,  // By a daemon that found the store of an earlier release.
    copied = 2,    // By `keeld adopt-disk`, in a copy.
    returned = 3,  // By `keeld adopt-disk`, in a folder that had been the store's place.
  };

  PlaceId id;
  Origin origin = Origin::made;
  // The store's serial at that time. An operator's word holds until the store notes another, so for one life.
  uint64_t named_at = 0;

  bool operator==(const Place&) const = default;
};

enum class PlaceVerdict : uint8_t {
  own,       // The host may begin a life here.
  unproven,  // The same, but the store may lack what the host has acknowledged, so it needs a new disk id.
  disowned,  // It must not vote.
};

// What the evidence of the host's last life, and its record, say of the store's age.
enum class StoreAge : uint8_t { current, unknown, old };

// For a daemon that has found `disk` in `place`, and has yet to begin a life after the one in `record`.
PlaceVerdict judge_place(const Place& place, const DiskIdentity& disk, StoreAge age,
                         const LifeRecord& record);

}  // namespace keel
