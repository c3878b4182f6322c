// What a service's kernel and its holder tell each other apart from swaps and calls. It travels as calls do,
// under the ticket that no call has. That needs the eighth level, and a kernel of version 4.
#pragma once

#include "protocol/ports/guest_calls.h"

namespace keel::kernel_notes {

inline constexpr uint64_t kTicket = 0;

// The `request` of a GuestCall of the step `wants`, which also has the outlet. Guests' memories hold these
// numbers, and those of the orders.
struct Note {
  enum class Kind : uint64_t {  // NOLINT(performance-enum-size): the note must have no padding.
    // A write of a call waits for room at its outlet. That may be full of calls which wait for this very one,
    // by way of other VMs, and only the holder can see so (holder/loans.h).
    held_write,
    repeated_swap,   // The program has asked again for one that is open.
    used_number,     // For devices/used_numbers.h. The detail counts the program's earlier ones.
    is_number_used,  // The detail names the question.
  };

  Kind kind{};
  uint64_t number = 0;
  // For a held write, the ticket of the latest open request that was accepted before it was held, or 0.
  uint64_t detail = 0;
};

inline Note note_in(const GuestCall& call) {
  Note note;
  call.request.copy(reinterpret_cast<char*>(&note), sizeof note);
  return note;
}

// A CallAnswer has one of these as its `offset`, and the number of any write or question in `replaces`.
enum class Order : uint8_t {
  list,        // Asks for a note of each held write.
  lend_spare,  // The write may use a third more than the outlet's share.
  lend_any,    // It is held no longer. Beyond twice the share, it gets 503.
  number_is_new,
  number_is_used,
  number_is_unknown,
  ask_again,  // Questions may have been lost.
};

inline constexpr size_t kMostCalls = 2 * limits::kOpenSwaps;  // That are open at all outlets, with loans.

inline CallAnswer as_input(Order order, uint64_t number = 0) {
  return {.ticket = kTicket, .replaces = number, .offset = static_cast<uint32_t>(order)};
}

}  // namespace keel::kernel_notes
