// Starting and ending threads, and what a program can ask about them.
#include <linux/membarrier.h>
#include <linux/sched.h>
#include <sched.h>
#include <sys/prctl.h>

#include <climits>

#include "kernel/calls.h"
#include "kernel/futex.h"
#include "kernel/process.h"
#include "kernel/threads.h"

namespace keel::kernel {
namespace {

constexpr size_t kMostThreads = 10'000;
constexpr uint64_t kThreadFlags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;

int64_t sys_clone(uint64_t flags, uint64_t stack, User<int> parent_tid, User<int> child_tid, uint64_t tls) {
  if ((flags & kThreadFlags) != kThreadFlags) return refuse("clone of a new process");
  if (all_threads().size() >= kMostThreads) return -EAGAIN;
  const bool sets_parent = (flags & CLONE_PARENT_SETTID) != 0;
  const bool sets_child = (flags & CLONE_CHILD_SETTID) != 0;
  if (sets_parent) writable(parent_tid.address, sizeof(int));
  if (sets_child) writable(child_tid.address, sizeof(int));

  const Thread& parent = current_thread();
  Thread& child = add_thread();
  vm::Registers& registers = child.turn.registers = parent.turn.registers;
  registers.rax = 0;
  if (stack != 0) registers.rsp = stack;
  if ((flags & CLONE_SETTLS) != 0) registers.fs_base = tls;
  if ((flags & CLONE_CHILD_CLEARTID) != 0) child.clear_tid = child_tid.address;
  if (sets_parent) parent_tid.write(child.id);
  if (sets_child) child_tid.write(child.id);
  child.signals.blocked = parent.signals.blocked;
  child.name = parent.name;
  return child.id;
}

int64_t sys_clone3(uint64_t address, size_t size) {
  if (size < CLONE_ARGS_SIZE_VER0) return -EINVAL;
  clone_args given{};
  readable(address, std::min(size, sizeof given)).copy(reinterpret_cast<char*>(&given), sizeof given);
  return sys_clone(given.flags, given.stack + given.stack_size, {given.parent_tid}, {given.child_tid},
                   given.tls);
}

int64_t sys_exit_group(int code) {
  prepare_to_end(code == 0 ? Ending::success : Ending::failure);
  return forward(SYS_exit_group, code);
}

int64_t sys_exit(int code) {
  Thread& thread = current_thread();
  static int first_threads_code = 0;
  if (thread.id == kProcessId) first_threads_code = code;
  if (all_threads().size() == 1) return sys_exit_group(first_threads_code);
  thread.state = Thread::State::exited;
  pass_on_signals();
  abandon_robust_futexes(thread);
  if (thread.clear_tid != 0) {
    User<int>{thread.clear_tid}.write(0);
    wake_futex(thread.clear_tid);
  }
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

int64_t sys_prctl(int option, User<std::array<char, 16>> name) {
  std::array<char, 16>& kept = current_thread().name;
  if (option == PR_GET_NAME) {
    name.write(kept);
  } else if (option == PR_SET_NAME) {
    kept = {};
    for (size_t i = 0; i + 1 < kept.size() && (kept[i] = readable(name.address + i, 1)[0]) != '\0';) ++i;
  } else {
    return refuse("prctl " + std::to_string(option));
  }
  return 0;
}

const Calls kCalls{
    {SYS_clone, handler<sys_clone>},
    {SYS_clone3, handler<sys_clone3>},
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
    {SYS_getpriority, returns<NZERO>},
    {SYS_membarrier, handler<sys_membarrier>},
    {SYS_mlockall, returns<0>},
    {SYS_munlockall, returns<0>},
    {SYS_getcpu, handler<sys_getcpu>},
    {SYS_prctl, handler<sys_prctl>},
    {SYS_wait4, returns<-ECHILD>},
    {SYS_waitid, returns<-ECHILD>},
};

}  // namespace
}  // namespace keel::kernel
