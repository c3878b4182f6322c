// How a service's kernel makes calls to HTTP outlets (protocol/ports/guest_calls.h). Like the rest of
// kernel_interface.h, these layouts outlive releases.
#pragma once

#include <keel/guest.h>

#include "protocol/ports/guest_calls.h"

namespace keel::vm {

// The numbers of a GuestCall. In the channel, its request follows.
struct CallFrame {
  uint64_t ticket = 0;
  uint64_t serial = 0;
  uint32_t step = 0;
  uint32_t outlet = 0;
};

struct CallOrder {
  CallFrame frame;
  uint64_t head = 0, head_size = 0, body = 0, body_size = 0;
  uint64_t passes_hold = 0;  // Only kernels and runners of 0.5.0 and 0.6.0 use it.
};

// The type of a keel_event whose data is a CallAnswer's piece, and whose `client` holds an AnswerHeader.
inline constexpr uint32_t kAnswerEvent = 3;

struct AnswerHeader {
  uint64_t ticket = 0;
  uint64_t replaces = 0;
  uint32_t verdict = 0;
  uint32_t offset = 0;
  uint64_t total = 0;
  uint64_t is_stored = 0;
};
static_assert(sizeof(AnswerHeader) <= sizeof(keel_event::client));

}  // namespace keel::vm
