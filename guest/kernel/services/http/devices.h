// The VM's inbox and outlet, as HTTP on its own sockets. See docs/guide/services.md and swaps.md.
#pragma once

#include <keel/guest.h>

namespace keel::kernel {

void open_outlet();

uint64_t requests_accepted();                    // So far.
uint64_t latest_open_ticket(uint64_t accepted);  // Among the first so many, or 0.

// Makes the kernel the taker of the VM's events.
void take_events_for_http();
void on_outcome(const keel_event& event);  // After std::bad_alloc, call it again.

}  // namespace keel::kernel
