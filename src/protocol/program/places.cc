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
constexpr uint64_t kFewestLoans = 3;
constexpr Duration kStandstill = 1s;
// As in 0.4.0.
constexpr uint64_t kGuardedMemory = 8 * MiB;
constexpr Duration kGuardedWait = 30s;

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

bool is_guarded(const DeviceState& state) { return state.extensions.contains({extension::kGuarded, ""}); }

device::Extension guard_event(bool guarded) {
  return {extension::kGuarded, "", guarded ? protobuf::encode(std::vector<uint32_t>{1}) : ""};
}

void StuckRequests::note_outputs(uint64_t outputs, const DeviceState& state) {
  if (std::exchange(outputs_, outputs) < outputs && !state.open.empty())
    last_ticket_ = state.open.rbegin()->first;
}

uint64_t StuckRequests::at_most(const DeviceState& state) const {
  if (outputs_ == 0) return 0;
  return std::min<uint64_t>(outputs_,
                            std::distance(state.open.begin(), state.open.upper_bound(last_ticket_)));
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
         (cost(demand.all) - (is_small_owner ? cost(demand.largest) / 2 : 0) <= free_bytes &&
          passes_guard(demand));
}

// A request that has reached a swap has taken its memory, and so have those that keep another waiting for
// long.
bool Places::passes_guard(const Demand& demand) const {
  const uint64_t all = demand.all.requests;
  if (!guarded || declared != 0 || all <= kFewestByDefault) return true;
  const uint64_t unseen = demand.waited >= kGuardedWait ? untaken + 1 : all - std::min(all - 1, open_swaps);
  const uint64_t for_garbage = all * kMemoryPerPlace;
  return std::max((unseen + 1) * kGuardedMemory, for_garbage) <= free_bytes;
}

// Loans go one at a time, so that the free memory shows what the last one took. A borrower may call in its
// turn and take its memory only afterwards, so there are about as many loans as places. Deep chains and locks
// can need more. Each of those takes a longer standstill.
bool Places::lend(const Demand& demand, uint64_t calls, Duration standstill) const {
  if (untaken > 0) return false;
  const uint64_t open = demand.all.requests - 1;
  const uint64_t lenders = std::min(calls, std::max(count(), kFewestLoans));
  const auto beyond =
      static_cast<int64_t>(has_memory(demand) ? held(demand) - count() - lenders : open - lenders);
  if (beyond > 0 && standstill < (beyond + 1) * kStandstill) return false;
  // Requests take no more on average than all that is in use. A caller's only one is spared that, as above.
  uint64_t each = demand.own.requests == 1 ? 0 : (memory_bytes - std::min(memory_bytes, free_bytes)) / open;
  if (has_place(demand)) each = std::min(each, demand.size * kBodyCopies);
  return each + kRequestBytes + 2 * demand.size <= free_bytes;
}

}  // namespace keel
