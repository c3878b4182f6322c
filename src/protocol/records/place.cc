#include "protocol/records/place.h"

#include "protocol/ports/store.h"
#include "protocol/records/life_record.h"

namespace keel {

PlaceVerdict judge_place(const Place& place, const DiskIdentity& disk, StoreAge age,
                         const LifeRecord& record) {
  // An earlier release keeps the field unchanged, whichever folder it runs in.
  const bool bound = record.version >= kSeventhLevel;
  if (bound && record.place == place.id) return PlaceVerdict::own;

  const auto just = [&](Place::Origin origin) {
    return place.origin == origin && place.named_at == disk.boots;
  };
  if (just(Place::Origin::copied))
    return age == StoreAge::current ? PlaceVerdict::own : PlaceVerdict::unproven;
  // The lease store was emptied or put back, and knows less than this store does.
  if (!record.disk || record.serial < disk.boots) return PlaceVerdict::own;
  // To declare a host lost counts as a life, which no disk has noted.
  const bool had_last_life = record.disk == disk.id && (disk.boots >= record.life.value || record.lost);
  if (!bound && had_last_life && age != StoreAge::old) return PlaceVerdict::own;
  if (just(Place::Origin::made)) return PlaceVerdict::own;
  if (!just(Place::Origin::returned)) return PlaceVerdict::disowned;
  // No other folder has voted under the id of one that the host left for another disk.
  return age == StoreAge::current || record.places_left().contains(place.id) ? PlaceVerdict::own
                                                                             : PlaceVerdict::unproven;
}

}  // namespace keel
