#include "protocol/records/life_record.h"

#include "protocol/records/stored_json.h"

namespace keel {

NLOHMANN_JSON_SERIALIZE_ENUM(Seal::State, {{Seal::State::broken, "broken"},
                                           {Seal::State::intact, "intact"},
                                           {Seal::State::rebuilding, "rebuilding"}})

namespace {

using stored_json::json;
using stored_json::take;
using stored_json::take_or;

constexpr int kFormat = 2;

LifeRecord parse_life(json in) {
  const json format = take(in, "format");
  const DiskId disk{from_hex(take(in, "disk"))};
  if (format == 1) {
    const uint64_t boots = take(in, "boots");
    return {.serial = boots, .life = {boots}, .disk = disk, .follows = boots};
  }
  if (format != kFormat) throw std::invalid_argument("this version cannot read its format");
  LifeRecord record{.serial = take(in, "serial"),
                    .life = {take(in, "life")},
                    .boot = {from_hex(take(in, "boot"))},
                    .disk = disk,
                    .follows = take(in, "follows"),
                    .address = take(in, "address"),
                    .lost = take(in, "lost"),
                    .version = take_or(in, "version", kUnstatedVersion),
                    .reached = take_or(in, "reached", uint64_t{0}),
                    .place = {from_hex(take_or(in, "place", "0"))},
                    .former_place = {from_hex(take_or(in, "former_place", "0"))},
                    .began = take_or(in, "began", Revision{0})};
  for (const json& place : take_or(in, "earlier_places", {}))
    record.earlier_places.insert(PlaceId{from_hex(place)});
  if (in.contains("stopped_at")) {
    record.left = Evidence{record.life, disk, take(in, "stopped_at")};
    for (const json& vm : take(in, "suspects")) record.left->suspects.push_back({from_hex(vm)});
  }
  const json commits = take_or(in, "commits", json::object());
  for (const auto& [vm, at] : commits.items()) record.commits[{from_hex(vm)}] = {{at.at(0)}, at.at(1)};
  record.unknown = stored_json::to_unknown(in);
  return record;
}

}  // namespace

LifeRecord LifeRecord::declared_lost() const {
  LifeRecord next = *this;
  next.life = {++next.serial};
  next.boot = {};
  next.left.reset();
  next.lost = true;
  return next;
}

std::set<PlaceId> LifeRecord::places_left() const {
  std::set<PlaceId> places = version >= kEighthLevel ? earlier_places : std::set<PlaceId>{};
  if (version >= kSeventhLevel && former_place) places.insert(former_place);
  return places;
}

std::string life_key(const HostId& host) { return std::string(kLifeKeyPrefix).append(host.value); }

std::string encode_life(const LifeRecord& record) {
  json out{{"format", kFormat},
           {"serial", record.serial},
           {"life", record.life.value},
           {"boot", to_hex(record.boot.value)},
           {"disk", to_hex(record.disk.value)},
           {"follows", record.follows},
           {"address", record.address},
           {"lost", record.lost},
           {"version", record.version}};
  if (record.reached > 0) out["reached"] = record.reached;
  if (record.began != 0) out["began"] = record.began;
  if (record.place) out["place"] = to_hex(record.place.value);
  if (record.former_place) out["former_place"] = to_hex(record.former_place.value);
  for (const PlaceId place : record.earlier_places) out["earlier_places"].push_back(to_hex(place.value));
  for (const auto& [vm, at] : record.commits)
    out["commits"][to_hex(vm.value)] = json::array({at.generation.value, at.number});
  if (record.left) {
    out["stopped_at"] = record.left->position;
    out["suspects"] = json::array();
    for (const VmId vm : record.left->suspects) out["suspects"].push_back(to_hex(vm.value));
  }
  return stored_json::join(out, stored_json::from_unknown(record.unknown));
}

Result<LifeRecord> decode_life(const Entry& entry) {
  if (entry.revision == 0) return LifeRecord{};
  try {
    LifeRecord record = parse_life(stored_json::parse(entry.value));
    record.revision = entry.revision;
    return record;
  } catch (const std::exception& error) {
    return fail(Errc::corrupt, "{} cannot be read: {}", entry.key, error.what());
  }
}

Result<> Seal::admits(Versions versions) const {
  if (versions.newest < least) {
    return fail(Errc::fenced, "this keeld has wire version {}, and the cluster needs {} or later: upgrade it",
                versions.newest, least);
  }
  return {};
}

std::string encode_seal(const Seal& seal) {
  json out{{"format", kFormat},     {"state", seal.state},
           {"era", seal.era.value}, {"cluster", to_hex(seal.cluster)},
           {"level", seal.level},   {"least", seal.least}};
  if (seal.kernels_unchecked) out["kernels_unchecked"] = true;
  return stored_json::join(out, stored_json::from_unknown(seal.unknown));
}

Seal decode_seal(const Entry& entry) {
  try {
    json in = stored_json::parse(entry.value);
    const uint64_t cluster = from_hex(take(in, "cluster"));
    if (take(in, "format") == 1) return {.cluster = cluster};
    Seal seal{.state = take(in, "state"),
              .era = {take(in, "era")},
              .cluster = cluster,
              .level = take_or(in, "level", kFirstLevel),
              .least = take_or(in, "least", kFirstLevel),
              .kernels_unchecked = take_or(in, "kernels_unchecked", false)};
    seal.unknown = stored_json::to_unknown(in);
    return seal;
  } catch (const std::exception&) {
    return {.state = Seal::State::broken};
  }
}

}  // namespace keel
