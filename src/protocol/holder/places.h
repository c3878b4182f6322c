// How many requests an HTTP service is given at once. Such a program accepts whatever it is offered, and
// nothing shows whether a handler will take much memory or is waiting for a later request. So an operator
// declares the number. journal/decisions/guests/concurrency-is-a-number.md has the reasons.
#pragma once

#include "protocol/calls/wait_graph.h"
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

// A service's open requests, by what they wait for (holder/loans.h).
struct Occupancy {
  uint64_t lenders =
      0;  // They have places of their own, and wait for calls to VMs. Their answers never wait.
  uint64_t at_work = 0;         // They wait for no such call.
  bool borrowers_wait = false;  // For such calls. They need places again for their answers.
};

// Why another VM's call should get in beyond the concurrency.
struct Plea {
  Need need = Need::none;
  Occupancy occupancy;
  Duration standstill{};
};

// A service as it is at one moment.
struct Places {
  uint32_t declared = 0;
  uint64_t memory_bytes = 0;
  uint64_t free_bytes = 0;
  // Requests that may be waiting for a dead outlet, if the program has another that works.
  uint64_t at_dead_outlets = 0;
  bool guarded = false;
  uint64_t open_swaps = 0;
  uint64_t untaken = 0;       // Requests that it has been given.
  uint64_t used_at_rest = 0;  // Of its memory, when it last had no request.
  // Requests that may be waiting to hear what a crashed primary did with their calls.
  uint64_t at_silent_hosts = 0;

  uint64_t count() const;
  bool has_place(const Demand& demand) const;
  bool has_memory(const Demand& demand) const;
  bool admit(const Demand& demand) const { return has_place(demand) && has_memory(demand); }
  // For a request that is unlike those at dead outlets (overtaking.h), beside `at_work` others.
  bool lets_overtake(const Demand& demand, uint64_t at_work) const;

  uint64_t with_loans() const;  // The manual asks for memory for so many requests.
  // How many more may be at work. No loan or answer goes beyond this, since a request that waits for a lock
  // looks like one that has yet to take its memory.
  uint64_t spare(const Occupancy& occupancy) const;
  bool lend(const Demand& demand, const Plea& plea) const;
  // Then borrowers' answers wait, since all the requests could not be at work together.
  bool is_crowded(uint64_t open) const { return open > with_loans(); }
  // How many the memory lets have theirs. Of those that have, `resumed` are open, and have taken `bytes`
  // since.
  uint64_t may_resume(uint64_t at_work, uint64_t resumed, uint64_t bytes, Duration standstill) const;

 private:
  bool passes_guard(const Demand& demand) const;
  bool earns_loan(const Demand& demand, const Plea& plea) const;
  bool has_memory_to_lend(const Demand& demand, Need need) const;
  uint64_t share() const { return std::max<uint64_t>(memory_bytes / with_loans(), 1); }
  uint64_t held(const Demand& demand) const;
};

}  // namespace keel
