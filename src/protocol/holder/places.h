// How many requests an HTTP service is given at once. Such a program accepts whatever it is offered, and
// nothing shows whether a handler will take much memory or is waiting for a later request. So an operator
// declares the number. journal/decisions/guests/concurrency-is-a-number.md has the reasons.
#pragma once

#include "protocol/devices/inbox.h"

namespace keel {

// The number belongs to the VM, and so outlasts its programs. 0 stands for the default.
uint32_t declared_concurrency(const DeviceState& state);
device::Extension concurrency_event(uint32_t concurrency);

// Hosts of 0.4.0 gave a service more than 8 requests only while it had much memory free, and it may live by
// that. So one that comes from them keeps that guard, until an operator sets its number.
bool is_guarded(const DeviceState& state);
bool was_ever_guarded(const DeviceState& state);
device::Extension guard_event(bool guarded);

// A request that waits for a lock looks like one that is slow. So Keel acts on a mere guess only when nothing
// has moved for a while, and waits longer if a wrong guess could do harm.
inline constexpr Duration kStandstill = 1s;
inline constexpr Duration kLongStandstill = 5s;

// A service as it is at one moment.
struct Places {
  uint32_t declared = 0;
  uint64_t memory_bytes = 0;
  uint64_t free_bytes = 0;
  // Requests that may be waiting for a dead outlet, if the program has another that works.
  uint64_t at_dead_outlets = 0;
  bool guarded = false;
  uint64_t open_swaps = 0;
  uint64_t untaken = 0;  // Requests that it has been given.
  // Requests that may be waiting to hear what a crashed primary did with their calls.
  uint64_t at_silent_hosts = 0;

  uint64_t count() const;
  bool has_place(const Demand& demand) const;
  bool has_memory(const Demand& demand) const;
  bool admit(const Demand& demand) const { return has_place(demand) && has_memory(demand); }
  // For a request that is unlike those at dead outlets (overtaking.h), beside `at_work` others.
  bool lets_overtake(const Demand& demand, uint64_t at_work) const;

  uint64_t with_loans() const;  // The manual asks for memory for so many requests.
  bool lend(const Demand& demand) const;

 private:
  bool passes_guard(const Demand& demand) const;
  uint64_t held(const Demand& demand) const;
};

}  // namespace keel
