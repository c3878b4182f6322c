// Decides when the guest runs and when an epoch is cut. Any of these calls may cut, and may be the end of
// the process, so make them only when the guest's registers agree with its memory and devices.
#pragma once

#include "vm/runner/guest.h"

namespace keel::vm {

// One step of a guest may add this much to the console.
inline constexpr size_t kMaxConsoleStep = 16 * KiB;

class Scheduler {
 public:
  explicit Scheduler(Guest& guest) : guest_(guest) {}

  // Returns when the guest may take another step. Nearly free when there is nothing to do.
  void yield();
  // The same, once the guest's clock has reached `deadline` or, if wanted, there is an input.
  void wait(int64_t deadline, bool for_input);
  // The guest has exited.
  [[noreturn]] void end();

 private:
  bool epoch_full() const;
  [[noreturn]] void cut_last();

  Guest& guest_;
  Time started_ = host_now();
  Time cut_due_ = Time::max();  // Never, while the guest has not run.
};

}  // namespace keel::vm
