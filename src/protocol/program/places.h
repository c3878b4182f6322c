// How many requests an HTTP service is given at once. Such a program accepts whatever it is offered, and
// nothing shows whether a handler will take much memory or is waiting for a later request. So an operator
// declares the number. journal/decisions/guests/concurrency-is-a-number.md has the reasons.
#pragma once

#include "protocol/devices/inbox.h"

namespace keel {

// The number belongs to the VM, and so outlasts its programs. 0 stands for the default.
uint32_t declared_concurrency(const DeviceState& state);
device::Extension concurrency_event(uint32_t concurrency);

// A service as it is at one moment.
struct Places {
  uint32_t declared = 0;
  uint64_t memory_bytes = 0;
  uint64_t free_bytes = 0;
  // Open swaps at outlets that are held up, if the program has another that is not.
  uint64_t at_dead_outlets = 0;

  uint64_t count() const;
  bool has_place(const Demand& demand) const;
  bool has_memory(const Demand& demand) const;
  bool admit(const Demand& demand) const { return has_place(demand) && has_memory(demand); }

 private:
  uint64_t held(const Demand& demand) const;
};

}  // namespace keel
