// Sends a restart's SIGTERM or SIGKILL to the program, whichever kernel it has, and kills one that lacks
// memory.
#pragma once

#include "vm/runner/kernel_host.h"

namespace keel::vm {

class Termination {
 public:
  Termination(Guest& guest, KernelHost& kernel, SystemCalls& system_calls)
      : guest_(guest), kernel_(kernel), system_calls_(system_calls) {}

  // For a guest that has just been resumed. Without a kernel, the signal takes effect at once.
  void begin();
  // For each call through the gate. True if the signal has taken that call's place.
  bool replaces_call();
  // For a kernel that sees to its program's end. It drops any system call that it is in.
  void kill_at_once(bool amid_own_memory);

 private:
  bool due() const {
    return kills_ ? guest_.state.killed == 0 : wanted_ != 0 && guest_.state.terminated_for != wanted_;
  }
  uint64_t take_signal();
  uint64_t find_signaller();

  Guest& guest_;
  KernelHost& kernel_;
  SystemCalls& system_calls_;
  const uint64_t wanted_ = channel().control.terminate;
  const bool kills_ = channel().control.kill != 0;
};

}  // namespace keel::vm
