// The runner's side of vm/kernel_interface.h.
//
// A guest starts without a kernel, and one that needs only the devices and the basic system calls never pays
// for it. At the first call beyond those, the runner loads the kernel into the guest's memory. From then on
// the processor holds either the kernel or one of the program's threads, and the state page holds the other.
#pragma once

#include "vm/runner/system_calls.h"

namespace keel::vm {

class KernelHost {
 public:
  KernelHost(Guest& guest, Scheduler& scheduler, SystemCalls& system_calls)
      : guest_(guest), scheduler_(scheduler), system_calls_(system_calls) {}

  bool loaded() const { return state_.heap_start != 0; }
  bool thread_running() const { return state_.turn != 0; }

  // False if the VM has no room for it.
  bool load();
  // Serves the kernel's call through the gate, if it is one of these. It may start a thread.
  bool serve_call();
  // Returns to the kernel if the running thread's turn is over.
  void check_turn();
  void stop_thread(Stop why, const Trap& trap = {});

 private:
  int64_t take_over(uint64_t address);
  void run_thread(uint64_t address);
  void idle(int64_t deadline, uint32_t inputs);
  int64_t write_blocks(uint64_t list, uint64_t count);
  int64_t take_piece(uint64_t address, uint64_t size, bool amid_copy);
  int64_t take_packet(uint64_t address, uint64_t size);
  int64_t send_packet(uint64_t list, uint64_t count);
  int64_t raise_format(uint64_t format);
  int64_t set_kind(PageRun run, uint32_t kind);
  Turn& turn_at(uint64_t address);

  Guest& guest_;
  Scheduler& scheduler_;
  SystemCalls& system_calls_;
  KernelState& state_ = guest_.state.kernel;
  bool said_no_room_ = false;
};

}  // namespace keel::vm
