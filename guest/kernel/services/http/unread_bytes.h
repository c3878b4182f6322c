// Counts what the kernel has taken from the host and the program has yet to read. On Linux such bytes would
// wait at their sender. Here they are in the VM's memory, so the kernel takes more only while they are a
// small part of what is free.
#pragma once

#include <memory>

#include "kernel/machine.h"

namespace keel::kernel {

class UnreadBytes {
 public:
  using Charge = std::shared_ptr<void>;

  // They count for as long as the result is kept.
  Charge add(size_t count) {
    bytes_ += count;
    return {this, [count](UnreadBytes* all) { all->bytes_ -= count; }};  // It is also called if this throws.
  }

  bool has_room_for(size_t more) const { return fit(bytes_ + more); }
  bool fit_apart_from(size_t some) const { return bytes_ == some || fit(bytes_ - some); }

 private:
  static bool fit(size_t bytes) { return call_runner(vm::KernelCall::can_back, kFreeForEach * bytes) != 0; }

  // The kernel's heap may keep its size afterwards, and the loader lets Go's take nearly three quarters.
  static constexpr size_t kFreeForEach = 3;

  size_t bytes_ = 0;
};

}  // namespace keel::kernel
