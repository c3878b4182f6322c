// Processes. The guest ends with the first one, as a container does, and only a VM with a root can have
// others.
#pragma once

#include <map>

#include "kernel/file.h"
#include "kernel/identity.h"
#include "kernel/memory.h"
#include "kernel/process.h"
#include "kernel/signals.h"

namespace keel::kernel {

class Held;
struct ProcessTimers;

inline constexpr int kFirstProcessId = 1;

// What a child gets a copy of.
struct Heritage {
  int group = kFirstProcessId;
  int session = kFirstProcessId;
  Identity identity;
  DescriptorTable descriptors;
  std::array<SignalAction, NSIG> actions{};
  std::array<rlimit, RLIMIT_NLIMITS> limits{};
  std::shared_ptr<const Held> working_folder;
  mode_t umask = S_IWGRP | S_IWOTH;
  std::string program_path;
  int nice = 0;  // It has no effect.
  bool dumpable = true;
  bool no_new_privileges = false;
};

struct Process : Heritage {
  bool is_first() const { return id == kFirstProcessId; }

  int id = kFirstProcessId;
  uint64_t serial = 0;          // Unlike an id, it is never used again.
  uint64_t program_serial = 0;  // The same, but exec gives it a new one.
  Process* parent = nullptr;
  std::shared_ptr<Memory> memory;
  std::shared_ptr<ProcessTimers> timers;
  std::vector<siginfo_t> pending;
  int fatal_signal = 0;  // Once one has been sent, no thread runs or goes on with a call.
  std::map<unsigned, uint64_t> latest_swaps;  // For each outlet, the number that it last gave a new swap.
  size_t thread_count = 0;
  int64_t started = now();
  int64_t cpu_time = 0;
  int64_t childrens_cpu_time = 0;  // Of those that it has waited for.

  int exit_signal = SIGCHLD;
  int parent_death_signal = 0;
  bool adopts_orphans = false;
  bool has_called_exec = false;
  bool holds_up_parent = false;  // From vfork until exec or its end.
  bool is_cut_short = false;     // It is closing descriptors because it has failed, or lost threads to exec.
  int first_threads_code = 0;
  std::optional<int> status;  // Once it has ended, as `wait` gives it.
  WaitQueue child_changed;
};
using ProcessPointer = std::shared_ptr<Process>;

uint64_t new_serial();

// By id, with those that have ended and have yet to be waited for.
std::map<int, ProcessPointer>& all_processes();
Process* find_process(int id);
Process& first_process();
// That of the thread whose turn it is. Between turns it is any that has not ended.
Process& current_process();
void enter_process(Process& process);

// What exec and an end have in common. Only the current thread is left, and the process has no memory.
void leave_program();
// Ends the current process, which is not the first.
void end_process(int status);

// For steps that can neither fail nor be taken back. Without memory for them the guest ends, as it does when
// it touches a page that it cannot have.
[[noreturn]] void end_for_lack_of_memory();
template <class Steps>
void without_fail(Steps steps) try {
  steps();
} catch (const std::bad_alloc&) {
  end_for_lack_of_memory();
} catch (const Failure&) {
  end_for_lack_of_memory();
}

}  // namespace keel::kernel
