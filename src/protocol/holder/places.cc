#include "protocol/holder/places.h"

#include "base/protobuf.h"
#include "protocol/state/extension_kinds.h"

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

bool is_guarded(const DeviceState& state) {
  return was_ever_guarded(state) && state.extensions.at({extension::kGuarded, ""}) == guard_event(true).value;
}

bool was_ever_guarded(const DeviceState& state) {
  return state.extensions.contains({extension::kGuarded, ""});
}

device::Extension guard_event(bool guarded) {
  return {extension::kGuarded, "", protobuf::encode(std::vector<uint32_t>{guarded ? 1U : 0U})};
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
  const uint64_t at_work = all - std::min(all - 1, at_dead_outlets + at_silent_hosts);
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

// Those that wait have taken their memory, so it may use what `has_place` spares.
bool Places::lets_overtake(const Demand& demand, uint64_t at_work) const {
  return at_dead_outlets > 0 && at_work < count() &&
         at_work * (memory_bytes / count()) + std::max(memory_bytes / count(), demand.size * kBodyCopies) <=
             free_bytes;
}

uint64_t Places::with_loans() const { return count() + std::max(count(), kFewestLoans); }

// A borrower that waits may hold the lock that all at work are waiting for, so one place is kept for its
// answer.
uint64_t Places::spare(const Occupancy& occupancy) const {
  const auto [lenders, at_work, borrowers_wait] = occupancy;
  const uint64_t left = with_loans() - std::min(with_loans(), lenders + at_work + (borrowers_wait ? 1 : 0));
  return at_work == 0 ? std::max<uint64_t>(left, 1) : left;
}

// Loans go one at a time, so that the free memory shows what the last one took.
bool Places::lend(const Demand& demand, const Plea& plea) const {
  if (untaken > 0 || plea.need == Need::none || spare(plea.occupancy) == 0) return false;
  // Locks can hide that a ring needs this call, so in the end it gets in with less memory to spare.
  if (plea.standstill >= kLongStandstill && has_memory_to_lend(demand, Need::knot)) return true;
  return earns_loan(demand, plea) && has_memory_to_lend(demand, plea.need);
}

bool Places::earns_loan(const Demand& demand, const Plea& plea) const {
  const auto [need, occupancy, standstill] = plea;
  if (need >= Need::call_back || standstill >= kStandstill) return true;
  if (occupancy.at_work > 0 && !has_memory(demand)) return false;
  return held(demand) <=
         (need == Need::suspected ? with_loans() : std::min(count() + occupancy.lenders, with_loans()));
}

bool Places::has_memory_to_lend(const Demand& demand, Need need) const {
  const uint64_t open = std::max<uint64_t>(demand.all.requests - 1, 1);
  const uint64_t used = memory_bytes - std::min(memory_bytes, free_bytes);
  // Requests take no more on average than all that is in use. A caller's only one is spared that, as above.
  uint64_t each = demand.own.requests == 1 ? 0 : used / open;
  if (has_place(demand)) each = std::min(each, demand.size * kBodyCopies);
  // The call would otherwise be refused, so what the program keeps for itself must not count.
  if (need == Need::knot)
    each = std::min(each, std::max(share(), (used - std::min(used, used_at_rest)) / open));
  // Requests that wait must leave enough for them to finish: half of what the program leaves to requests.
  const uint64_t reserve = (memory_bytes - std::min(used, used_at_rest)) / 2;
  if (is_crowded(open + 1)) each = std::max({each, share(), need == Need::knot ? 0 : reserve});
  return each + kRequestBytes + 2 * demand.size <= free_bytes;
}

// Those that have resumed may be waiting for a lock that the next one holds.
uint64_t Places::may_resume(uint64_t at_work, uint64_t resumed, uint64_t bytes, Duration standstill) const {
  const uint64_t most = std::min(with_loans(), free_bytes / share());
  if (std::max(at_work, resumed) < most) return most - std::max(at_work, resumed);
  return resumed == 0 || (standstill >= kLongStandstill && bytes / resumed + kRequestBytes <= free_bytes) ? 1
                                                                                                          : 0;
}

}  // namespace keel
