// A host may join or go back to an older version at any moment. So the seal first shuts such hosts out
// (`least`), and the level follows only if a later look finds none. A host writes its records on condition
// that the seal is as it last saw it, so it is either found by that look, or sees that it is shut out.
#include "control/level.h"

#include <algorithm>
#include <map>

#include "control/host_record.h"

namespace keel {
namespace {

using Entries = std::vector<Entry>;
using HostVersions = std::map<HostId, Version>;

// A host's own record follows a moment after the record of its life.
Result<HostVersions> versions_of(const Entries& hosts, const Entries& lives) {
  HostVersions versions;
  for (const Entry& entry : hosts) {
    const Result<HostRecord> host = decode_host(entry);
    if (!host) return pass_on(host);
    const auto found = std::ranges::find(lives, life_key(host->name), &Entry::key);
    const Result<LifeRecord> life = decode_life(found == lives.end() ? Entry{} : *found);
    if (!life) return pass_on(life);
    if (!life->lost) versions[host->name] = std::min(host->version, life->version);
  }
  return versions;
}

void read_versions(LeaseStore& store, const Callback<HostVersions>& done) {
  store.list(std::string(kHostKeyPrefix), [&store, done](const Result<Entries>& hosts) {
    if (!hosts) return done(pass_on(hosts));
    store.list(std::string(kLifeKeyPrefix), [done, hosts = *hosts](const Result<Entries>& lives) {
      done(lives ? versions_of(hosts, *lives) : pass_on(lives));
    });
  });
}

Result<Version> common_version(const HostVersions& versions, Version level) {
  Version newest = level;
  for (const auto& [host, version] : versions) newest = std::max(newest, version);
  std::vector<HostId> older;
  for (const auto& [host, version] : versions) {
    if (version < newest) older.push_back(host);
  }
  if (older.empty()) return newest;
  return fail(Errc::conflict, "not every host has wire version {}: upgrade or remove {}", newest,
              fmt::join(older, ", "));
}

// `versions` were read after `stored`.
void take_step(LeaseStore& store, const Entry& stored, const HostVersions& versions,
               const Callback<Version>& done) {
  Seal seal = decode_seal(stored);
  const Result<Version> common = common_version(versions, seal.level);
  const Version wanted = common.value_or(seal.level);
  if (seal.least == wanted && seal.level == wanted) return done(common);
  if (seal.least == wanted) {
    seal.level = wanted;
    seal.kernels_unchecked = false;
  }
  seal.least = wanted;
  store.swap(kSealKey, stored.revision, encode_seal(seal), [&store, done](const Result<Swapped>& swapped) {
    swapped ? raise_level(store, done) : done(fail(Errc::unknown, "{}", swapped.error().message));
  });
}

}  // namespace

void raise_level(LeaseStore& store, const Callback<Version>& done) {
  store.get(kSealKey, [&store, done](const Result<Entry>& stored) {
    if (!stored) return done(pass_on(stored));
    if (decode_seal(*stored).state != Seal::State::intact)
      return done(fail(Errc::unavailable, "the lease store awaits `keel lease-store rebuild`"));
    read_versions(store, [&store, done, stored = *stored](const Result<HostVersions>& versions) {
      versions ? take_step(store, stored, *versions, done) : done(pass_on(versions));
    });
  });
}

}  // namespace keel
