// The lease store's record of a host's newest life, and the seal that says whether its records may be used.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>

#include "protocol/ports/evidence.h"
#include "protocol/ports/lease_store.h"
#include "protocol/records/place.h"
#include "protocol/wire/version.h"

namespace keel {

// Counts the rebuilds of the lease store, from 1.
using Era = Id<struct EraTag>;

// A serial numbers the writes of one host's record. It starts with the era, so it rises through a rebuild.
constexpr uint64_t first_serial(Era era) { return era.value << 32; }
constexpr Era era_of(uint64_t serial) { return {std::max<uint64_t>(serial >> 32, 1)}; }

// For each of some VMs, a checkpoint that was committed while one of its members was behind. No third disk
// would show its loss.
using LoneCommits = std::map<VmId, Position>;

constexpr Position later_commit(Position one, Position other) {
  return std::tie(one.generation, one.number) < std::tie(other.generation, other.number) ? other : one;
}

struct LifeRecord {
  // The host's disk notes each serial once it is stored, so a lower one shows that the store went back.
  uint64_t serial = 0;
  Life life;    // The serial of the write that began it.
  BootId boot;  // Tells a daemon its own write from a rival's.
  DiskId disk;
  uint64_t follows = 0;                // The serial that the disk had noted when this life began.
  std::string address;                 // Where that daemon listens to other hosts.
  std::optional<Evidence> left;        // After a clean stop.
  bool lost = false;                   // An operator has declared that the host will never return.
  Revision revision = 0;               // The store's revision of this value; not itself stored.
  Version version = kUnstatedVersion;  // The newest that this life's daemon has.
  std::string unknown;                 // The fields of later versions (stored_json.h).
  uint64_t reached = 0;  // A position that the disk's store has had. Only an old copy opens at a lower one.
  LoneCommits commits;   // Of this host's primaries, in this life or an earlier one, and on any disk.
  // Where the store lies, and the last place that the host left for a disk of another id. Both are void if
  // `version` is below 7.
  PlaceId place;
  PlaceId former_place;
  Revision began = 0;  // Of the write that began this life. It is 0 in that write, and void as they are.
  std::set<PlaceId> earlier_places;  // Those that it left so before `former_place`. Void below version 8.

  // The places that the host has left for a disk of another id, and has not used since.
  std::set<PlaceId> places_left() const;
  Revision first_revision() const { return began != 0 && version >= kSeventhLevel ? began : revision; }
  // It counts as a new life, so a daemon that is in fact running has no vote, and exits.
  LifeRecord declared_lost() const;
  bool operator==(const LifeRecord&) const = default;
};

inline constexpr std::string_view kHostKeyPrefix = "/keel/hosts/";
inline constexpr std::string_view kLifeKeyPrefix = "/keel/disks/";
std::string life_key(const HostId& host);
std::string encode_life(const LifeRecord& record);
// A missing key gives a record of zeros.
Result<LifeRecord> decode_life(const Entry& entry);

struct Seal {
  enum class State : uint8_t {
    intact,
    broken,      // A host has shown that the store went back or was emptied. Running VMs go on.
    rebuilding,  // Every host that sees this stops its guests and holds its replicas still.
  };

  State state = State::intact;
  Era era{1};
  uint64_t cluster = 0;  // That it was written in. A restore by etcd's own tool makes a new one.
  // Every host has this version or a later one, so formats up to it may be used.
  Version level = kFirstLevel;
  Version least =
      kFirstLevel;  // No older host may join. It is above `level` only while that is being raised.
  // It was lifted from a level at which services could have the kernel of 0.2.0, and has not been raised
  // since.
  bool kernels_unchecked = false;
  std::string unknown;

  // Why a daemon with these versions can take no part in the cluster.
  Result<> admits(Versions versions) const;
  // The level is one that this build no longer has (control/lift.h). A broken seal may have lost its level.
  bool awaits_lift() const { return state == State::intact && level < own_versions().oldest; }
};

inline constexpr const char* kSealKey = "/keel/seal";
std::string encode_seal(const Seal& seal);
// One that is missing, or cannot be read, is broken.
Seal decode_seal(const Entry& entry);

}  // namespace keel
