// A program's write of a call is held while its outlet has no room for another. That room may be full of
// calls which wait for this very one, by way of other VMs. Only the holder can see that (holder/loans.h).
//
// So it asks the kernel which writes are held, and lends room to some. Both directions use the ticket that no
// call has. That needs the eighth level, and a kernel of version 4.
#pragma once

#include "protocol/ports/guest_calls.h"

namespace keel::held_writes {

inline constexpr uint64_t kTicket = 0;

// A CallAnswer has one of these as its `offset`, and any write's number in `replaces`.
enum class Order : uint8_t {
  // For each write, the kernel gives a GuestCall of the step `wants`. Its `request` is the write's number,
  // and
  // its `serial` the ticket of the latest open request that was accepted before the write was held, or 0.
  list,
  lend_spare,  // The write may use a third more than the outlet's share.
  lend_any,    // It is held no longer. Beyond twice the share, it gets 503.
};

inline constexpr size_t kMostCalls = 2 * limits::kOpenSwaps;  // That are open at all outlets, with loans.

inline CallAnswer as_input(Order order, uint64_t write = 0) {
  return {.ticket = kTicket, .replaces = write, .offset = static_cast<uint32_t>(order)};
}

}  // namespace keel::held_writes
