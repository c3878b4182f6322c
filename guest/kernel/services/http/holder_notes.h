// The kernel's end of protocol/ports/kernel_notes.h.
#pragma once

#include "kernel/machine.h"
#include "protocol/ports/kernel_notes.h"
#include "vm/call_frames.h"

namespace keel::kernel {

inline bool holder_takes_notes() { return call_runner(vm::KernelCall::takes_notes) == 1; }

inline void tell_holder(unsigned outlet, const kernel_notes::Note& note) {
  const vm::CallOrder order{
      {.ticket = kernel_notes::kTicket, .step = static_cast<uint32_t>(CallStep::wants), .outlet = outlet},
      as_word(&note),
      sizeof note};
  call_runner(vm::KernelCall::outlet_call, &order);
}

}  // namespace keel::kernel
