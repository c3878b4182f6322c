// How keeld and its runners share processors. None of this needs a privilege.
#pragma once

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "base/time.h"

namespace keel {

// A thread that wakes takes the processor at once from one with a longer time slice. It gets no larger a
// share for that. Linux has heeded such requests since 6.12.
inline constexpr Duration kShortSlice = 500us;
inline constexpr Duration kUsualSlice = 0us;

// For one thread (0: the caller) and those that it starts later. A refusal costs only time.
inline void ask_for_slice(pid_t thread, Duration slice) {
  // As in sched_setattr(2). The kernel's header clashes with the C library's.
  struct Attributes {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  };
  constexpr uint64_t kKeepPolicy = 8;
  const Attributes attributes{.size = sizeof(Attributes),
                              .flags = kKeepPolicy,
                              .nice = getpriority(PRIO_PROCESS, thread),
                              .runtime_ns = static_cast<uint64_t>(slice / 1ns)};
  syscall(SYS_sched_setattr, thread, &attributes, 0);
}

}  // namespace keel
