// Starting and ending threads, and what a program can ask about them.
#include <linux/membarrier.h>
#include <linux/sched.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <climits>

#include "kernel/calls.h"
#include "kernel/futex.h"
#include "kernel/process.h"
#include "kernel/threads.h"

namespace keel::kernel {
namespace {

constexpr size_t kMostThreads = 10'000;
constexpr uint64_t kThreadFlags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;

constexpr uint64_t kProcessFlags = CSIGNAL | CLONE_VM | CLONE_VFORK | CLONE_SETTLS | CLONE_PARENT_SETTID |
                                   CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID;

// `id_place` gets the child's id in the child's memory.
Thread& add_process(uint64_t flags, User<int> id_place) {
  Process& parent = current_process();
  const auto child = std::make_shared<Process>();
  static_cast<Heritage&>(*child) = parent;
  child->serial = child->program_serial = new_serial();
  child->parent = &parent;
  child->exit_signal = static_cast<int>(flags & CSIGNAL);
  child->holds_up_parent = (flags & CLONE_VFORK) != 0;
  Thread& thread = add_thread(child);
  child->id = thread.id;
  without_fail([&] {
    all_processes()[child->id] = child;
    const int parents_word = id_place.read_if_given().value_or(0);
    id_place.write_if_given(child->id);
    child->memory = (flags & CLONE_VM) != 0 ? parent.memory : parent.memory->fork();
    if (child->memory != parent.memory) id_place.write_if_given(parents_word);
  });
  return thread;
}

// The child runs on this thread's stack, so no signal's handler may.
int64_t wait_after_vfork(int child_id) {
  const Process* child = find_process(child_id);
  if (child == nullptr || !child->holds_up_parent) return child_id;
  current_call().done = child_id;
  wake_on(current_process().child_changed);
  return kBlocked;
}

int64_t check_new_process(uint64_t flags) {
  Memory* memory = current_process().memory.get();
  if (memory == nullptr) return refuse("fork in a VM without a root");
  if ((flags & ~kProcessFlags) != 0 || (flags & CSIGNAL) >= NSIG)
    return refuse("clone with a namespace, a pidfd, or tables that processes share", EINVAL);
  return all_processes().size() >= kMostThreads ? -EAGAIN : memory->prepare_for_child();
}

int64_t sys_clone(uint64_t flags, uint64_t stack, User<int> parent_tid, User<int> child_tid, uint64_t tls) {
  if (current_call().done != 0) return wait_after_vfork(static_cast<int>(current_call().done));
  const bool is_thread = (flags & kThreadFlags) == kThreadFlags;
  if (const int64_t error = is_thread ? 0 : check_new_process(flags)) return error;
  if (all_threads().size() >= kMostThreads) return -EAGAIN;
  const bool sets_parent = (flags & CLONE_PARENT_SETTID) != 0;
  const bool sets_child = (flags & CLONE_CHILD_SETTID) != 0;
  if (sets_parent) writable(parent_tid.address, sizeof(int));
  if (sets_child) writable(child_tid.address, sizeof(int));

  const Thread& parent = current_thread();
  Thread& child =
      is_thread ? add_thread(parent.process) : add_process(flags, sets_child ? child_tid : User<int>{});
  vm::Registers& registers = child.turn.registers = parent.turn.registers;
  registers.rax = 0;
  if (stack != 0) registers.rsp = stack;
  if ((flags & CLONE_SETTLS) != 0) registers.fs_base = tls;
  if ((flags & CLONE_CHILD_CLEARTID) != 0) child.clear_tid = child_tid.address;
  if (sets_parent) parent_tid.write(child.id);
  if (sets_child && is_thread) child_tid.write(child.id);
  child.signals.blocked = parent.signals.blocked;
  if ((flags & (CLONE_VM | CLONE_VFORK)) != CLONE_VM) child.signals.stack = parent.signals.stack;
  child.name = parent.name;
  return is_thread ? child.id : wait_after_vfork(child.id);
}

template <uint64_t Flags>
int64_t sys_fork() {
  return sys_clone(Flags | SIGCHLD, 0, {}, {}, 0);
}

int64_t sys_clone3(uint64_t address, size_t size) {
  if (size < CLONE_ARGS_SIZE_VER0) return -EINVAL;
  clone_args given{};
  readable(address, std::min(size, sizeof given)).copy(reinterpret_cast<char*>(&given), sizeof given);
  if (given.set_tid_size != 0) return refuse("clone3 with a chosen id", EINVAL);
  return sys_clone(given.flags | (given.exit_signal & CSIGNAL), given.stack + given.stack_size,
                   {given.parent_tid}, {given.child_tid}, given.tls);
}

int64_t sys_exit_group(int code) {
  if (!current_process().is_first()) {
    end_process(W_EXITCODE(code & UINT8_MAX, 0));
    return 0;
  }
  prepare_to_end(code == 0 ? Ending::success : Ending::failure);
  return forward(SYS_exit_group, code);
}

int64_t sys_exit(int code) {
  Thread& thread = current_thread();
  Process& process = current_process();
  if (thread.id == process.id) process.first_threads_code = code;
  if (process.thread_count == 1) return sys_exit_group(process.first_threads_code);
  thread.state = Thread::State::exited;
  pass_on_signals();
  abandon_robust_futexes(thread);
  clear_thread_id(thread);
  return 0;
}

int64_t sys_set_tid_address(uint64_t address) {
  current_thread().clear_tid = address;
  return current_thread().id;
}

int64_t sys_gettid() { return current_thread().id; }

int64_t sys_sched_yield() {
  yield_turn();
  return 0;
}

int64_t sys_sched_getaffinity(int, size_t size, User<uint64_t> mask) {
  if (size < sizeof(uint64_t) || size % sizeof(uint64_t) != 0) return -EINVAL;
  mask.write(1);
  return sizeof(uint64_t);
}

int64_t sys_sched_setaffinity(int, size_t size, User<uint8_t> mask) {
  return size > 0 && (mask.read() & 1) != 0 ? 0 : -EINVAL;
}

int64_t sys_sched_getparam(int, User<sched_param> parameters) {
  parameters.write({});
  return 0;
}

int64_t sys_getcpu(User<unsigned> cpu, User<unsigned> node) {
  cpu.write_if_given(0);
  node.write_if_given(0);
  return 0;
}

// With one CPU, every thread sees memory in the same order.
int64_t sys_membarrier(int command) {
  constexpr int kOffered =
      MEMBARRIER_CMD_GLOBAL | MEMBARRIER_CMD_PRIVATE_EXPEDITED | MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED;
  return command == MEMBARRIER_CMD_QUERY ? kOffered : (command & ~kOffered) == 0 ? 0 : -EINVAL;
}

int64_t sys_getpriority() { return NZERO - current_process().nice; }

int64_t sys_setpriority(int kind, int id, int nice) {
  Process& process = current_process();
  if (kind != PRIO_PROCESS || (id != 0 && id != process.id))
    return refuse("setpriority of another process or thread");
  if (nice < process.nice && !process.identity.is_root()) return -EACCES;
  process.nice = std::clamp(nice, -NZERO, NZERO - 1);
  return 0;
}

int64_t sys_prctl(int option, uint64_t argument) {
  Process& process = current_process();
  std::array<char, 16>& name = current_thread().name;
  switch (option) {
    case PR_GET_NAME:
      User<std::array<char, 16>>{argument}.write(name);
      return 0;
    case PR_SET_NAME:
      name = {};
      for (size_t i = 0; i + 1 < name.size() && (name[i] = readable(argument + i, 1)[0]) != '\0';) ++i;
      return 0;
    case PR_SET_PDEATHSIG:
      if (argument >= NSIG) return -EINVAL;
      process.parent_death_signal = static_cast<int>(argument);
      return 0;
    case PR_SET_CHILD_SUBREAPER:
      process.adopts_orphans = argument != 0;
      return 0;
    case PR_GET_PDEATHSIG:
    case PR_GET_CHILD_SUBREAPER:
      User<int>{argument}.write(option == PR_GET_PDEATHSIG ? process.parent_death_signal
                                                           : process.adopts_orphans);
      return 0;
    case PR_SET_DUMPABLE:
      process.dumpable = argument != 0;
      return 0;
    case PR_GET_DUMPABLE:
      return process.dumpable ? 1 : 0;
    case PR_SET_NO_NEW_PRIVS:
      process.no_new_privileges |= argument == 1;
      return argument == 1 ? 0 : -EINVAL;
    case PR_GET_NO_NEW_PRIVS:
      return process.no_new_privileges ? 1 : 0;
    default:
      return refuse("prctl " + std::to_string(option));
  }
}

const Calls kCalls{
    {SYS_clone, handler<sys_clone>},
    {SYS_clone3, handler<sys_clone3>},
    {SYS_fork, handler<sys_fork<0>>},
    {SYS_vfork, handler<sys_fork<CLONE_VM | CLONE_VFORK>>},
    {SYS_exit, handler<sys_exit>},
    {SYS_exit_group, handler<sys_exit_group>},
    {SYS_set_tid_address, handler<sys_set_tid_address>},
    {SYS_gettid, handler<sys_gettid>},
    {SYS_sched_yield, handler<sys_sched_yield>},
    {SYS_sched_getaffinity, handler<sys_sched_getaffinity>},
    {SYS_sched_setaffinity, handler<sys_sched_setaffinity>},
    {SYS_sched_getparam, handler<sys_sched_getparam>},
    {SYS_sched_getscheduler, returns<SCHED_OTHER>},
    {SYS_sched_get_priority_min, returns<0>},
    {SYS_sched_get_priority_max, returns<0>},
    {SYS_getpriority, handler<sys_getpriority>},
    {SYS_setpriority, handler<sys_setpriority>},
    {SYS_membarrier, handler<sys_membarrier>},
    {SYS_mlockall, returns<0>},
    {SYS_munlockall, returns<0>},
    {SYS_getcpu, handler<sys_getcpu>},
    {SYS_prctl, handler<sys_prctl>},
};

}  // namespace
}  // namespace keel::kernel
