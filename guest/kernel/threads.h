// The program's threads, which take turns on the one virtual CPU.
#pragma once

#include <forward_list>
#include <map>
#include <memory>
#include <vector>

#include "kernel/processes.h"

namespace keel::kernel {

// What a system call remembers from one try to the next.
struct CallProgress {
  std::optional<int64_t> deadline;  // On the call's own clock, if that counts standstills.
  size_t done = 0;                  // For the handler's own use, such as the bytes written so far.
  size_t messages = 0;              // Those that sendmmsg has sent. `done` is of the next.
  // As in Linux, a call keeps its file although another thread closes the descriptor.
  std::vector<std::pair<int, std::shared_ptr<File>>> files;
};

struct Thread;

struct FutexWaiter : boost::intrusive::set_base_hook<AutoUnlink> {
  Thread* thread = nullptr;
  uint64_t address = 0;
  uint32_t bits = 0;
};

// Its hook is for the queue of ready threads, so that waking one needs no memory.
struct Thread : boost::intrusive::list_base_hook<AutoUnlink> {
  enum class State : uint8_t { ready, blocked, exited };

  Thread(int id, ProcessPointer process);

  vm::Turn turn{};
  int id;
  const ProcessPointer process;
  State state = State::ready;
  bool in_call = false;
  CallProgress call;
  // These wake it. A wait for one thing needs no memory, since glibc and Go die if such a wait gives ENOMEM.
  Watch first_watch;
  std::forward_list<Watch> more_watches;
  FutexWaiter futex;
  Timer timer;
  ThreadSignals signals;
  uint64_t clear_tid = 0;
  uint64_t robust_list = 0;
  int64_t cpu_time = 0;
  std::array<char, 16> name{"guest"};
};

Thread& current_thread();
inline CallProgress& current_call() { return current_thread().call; }
const std::map<int, std::unique_ptr<Thread>>& all_threads();
Thread* find_thread(int id);

// The new thread is ready to run.
Thread& add_thread(ProcessPointer process);
void remove_thread(Thread& thread);
// For exec, after which a process's one thread has the process's id.
void become_first_thread();
// Makes a blocked thread try its call again.
void wake(Thread& thread);
// Ends the current thread's turn when its call returns.
void yield_turn();
// Whether the program has several requests to answer.
inline bool (*has_backlog)() = [] { return false; };

// From now on `look` is called between system calls whenever there is an input of these InputKinds. It must
// take that input, or stop watching for its kind, and must not throw.
void watch_inputs(uint8_t kinds, void (*look)());

// It is called between system calls when the runner has pieces of files, and must not throw.
inline void (*piece_watcher)() = [] {};
bool has_ready_thread();

// Set by a kernel that has a network. Both are called between system calls, and must not throw.
inline void (*packet_watcher)() = nullptr;  // There may be packets.
inline void (*before_idling)() = [] {};     // No thread is ready, though this may wake one.
inline bool packets_end_turns = true;       // Otherwise they wait until no thread is ready.

[[noreturn]] void run_threads();

// It is called when all threads have blocked, and must neither allocate nor wake one.
inline void (*idle_watcher)() = [] {};

}  // namespace keel::kernel
