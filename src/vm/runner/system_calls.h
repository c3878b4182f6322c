// Answers the basic system calls: those that a static, single-threaded C or C++ program needs, which is what
// the guest's kernel is too. None reaches the host's kernel.
#pragma once

#include <cstring>

#include "vm/runner/memory_calls.h"
#include "vm/runner/refusals.h"

namespace keel::vm {

class SystemCalls {
 public:
  SystemCalls(Guest& guest, Scheduler& scheduler) : guest_(guest), scheduler_(scheduler) {}

  // Whether the call means the same with a kernel as without, so that it need not go through the kernel.
  bool needs_no_kernel(const SystemCall& call) const;
  // Nothing if it is not a basic call.
  std::optional<int64_t> serve(const SystemCall& call);
  int64_t refuse(const SystemCall& call) { return refusals_.refuse(call); }
  // Serves or refuses the SystemCall at this address.
  int64_t serve_forwarded(uint64_t address);
  // Does what a call left for after its return. The guest must not run before this.
  void finish() { memory_.finish(); }

  template <class T>
  int64_t put(uint64_t address, const T& value) {
    if (!guest_.memory.allows(address, sizeof value, PROT_WRITE)) return -EFAULT;
    std::memcpy(guest_.memory.writable(address, sizeof value), &value, sizeof value);
    return 0;
  }

 private:
  template <class T>
  std::optional<T> get(uint64_t address);

  int64_t write(uint64_t fd, uint64_t address, uint64_t size);
  int64_t writev(uint64_t fd, uint64_t vectors, uint64_t count);
  int64_t stat(uint64_t fd, uint64_t address);
  int64_t random(uint64_t address, uint64_t size);
  std::optional<int64_t> read_link(uint64_t path);

  int64_t set_or_get_base(uint64_t what, uint64_t value);
  int64_t raise(uint64_t signal);
  int64_t mask_signals(uint64_t how, uint64_t address, uint64_t old_address);

  std::optional<int64_t> read_clock(uint64_t clock) const;
  int64_t sleep(uint64_t clock, uint64_t flags, uint64_t address);

  Guest& guest_;
  Scheduler& scheduler_;
  MemoryCalls memory_{guest_, scheduler_};
  Refusals refusals_{guest_};
};

}  // namespace keel::vm
