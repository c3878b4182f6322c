#include "protocol/program/places.h"

#include "base/protobuf.h"
#include "protocol/devices/extension_kinds.h"

namespace keel {

struct StoredConcurrency {
  uint32_t places = 0;
};
KEEL_FIELDS(StoredConcurrency, (1, places));

namespace {

constexpr uint64_t kMemoryPerPlace = 4 * MiB;
constexpr uint64_t kFewestByDefault = 8;
constexpr uint64_t kOwnersShare = 8;  // Each certificate is sure of an eighth of the places.
// What the hungriest example takes for a request, which its collector may need again.
constexpr uint64_t kRequestBytes = 128 * KiB;
constexpr uint64_t kBodyCopies = 16;  // A body is buffered, copied and parsed.

}  // namespace

uint32_t declared_concurrency(const DeviceState& state) {
  const auto found = state.extensions.find({extension::kConcurrency, ""});
  if (found == state.extensions.end()) return 0;
  return protobuf::decode<StoredConcurrency>(Bytes(std::string(found->second)))
      .value_or(StoredConcurrency{})
      .places;
}

device::Extension concurrency_event(uint32_t concurrency) {
  return {extension::kConcurrency, "",
          concurrency == 0 ? "" : protobuf::encode(StoredConcurrency{concurrency})};
}

uint64_t Places::count() const {
  return declared != 0 ? declared : std::max(kFewestByDefault, memory_bytes / kMemoryPerPlace);
}

// A request that the program has accepted cannot be taken back. So when one owner's never end, another's can
// only get in above the number.
uint64_t Places::held(const Demand& demand) const {
  if (demand.own.requests > count() / kOwnersShare) return demand.all.requests;
  return demand.all.requests - demand.largest.requests + std::min(demand.largest.requests, count() / 2);
}

// Nothing shows a request's outlet before the program has it. So those that wait for a dead one give up their
// places, for as long as the others' share of the memory is really free, with some to spare.
bool Places::has_place(const Demand& demand) const {
  const uint64_t all = held(demand);
  if (all <= count()) return true;
  const uint64_t at_work = all - std::min(all - 1, at_dead_outlets);
  return at_work <= count() && at_work * (memory_bytes / count()) + kMemoryPerPlace <= free_bytes;
}

// One request is always allowed, since a runtime may keep all the memory as its heap.
bool Places::has_memory(const Demand& demand) const {
  const auto cost = [](Demand::Part part) {
    return part.requests * kRequestBytes + part.bytes * kBodyCopies;
  };
  const bool is_small_owner = cost(demand.own) * kOwnersShare < cost(demand.largest);
  return demand.all.requests == 1 ||
         cost(demand.all) - (is_small_owner ? cost(demand.largest) / 2 : 0) <= free_bytes;
}

}  // namespace keel
