// The VM's inbox and outlet, as HTTP on its own sockets. docs/services.md describes both.
#pragma once

#include <keel/guest.h>

namespace keel::kernel {

void open_outlet();
// These two are for a program that is ending. The first leaves out the swaps that a restart has held back.
void drop_held_swaps();
// Sends each whole form that it has written. False if some wait for room: call it again after an outcome.
bool send_what_fits();

// Makes the kernel the taker of the VM's events.
void take_events_for_http();
void on_outcome(const keel_event& event);  // After std::bad_alloc, call it again.

}  // namespace keel::kernel
