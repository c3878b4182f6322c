// How processes end and are waited for, and their groups and sessions.
#include "kernel/processes.h"

#include <sys/wait.h>

#include "kernel/calls.h"
#include "kernel/clocks.h"
#include "kernel/futex.h"
#include "kernel/threads.h"

namespace keel::kernel {
namespace {

constexpr unsigned kLinuxWaitOptions = __WNOTHREAD | __WCLONE | __WALL;

Process* current = nullptr;

ProcessPointer make_first() {
  auto first = std::make_shared<Process>();
  first->limits.fill({RLIM_INFINITY, RLIM_INFINITY});
  first->limits[RLIMIT_NOFILE] = {kMostDescriptors, kMostDescriptors};
  forward(SYS_prlimit64, 0, RLIMIT_STACK, 0, &first->limits[RLIMIT_STACK]);
  return first;
}

siginfo_t news_of(const Process& child, int status, int signal) {
  siginfo_t info{.si_signo = signal, .si_code = WIFEXITED(status) ? CLD_EXITED : CLD_KILLED};
  info.si_pid = child.id;
  info.si_uid = child.identity.user.real;
  info.si_status = WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status);
  return info;
}

// This may be the last of the child.
void tell_parent(const Process& child, int status) {
  Process& parent = *child.parent;
  parent.child_changed.wake();
  if (child.exit_signal != 0) send_signal(news_of(child, status, child.exit_signal), parent);
  const SignalAction& action = parent.actions[SIGCHLD];
  if (action.handler == as_word(SIG_IGN) || (action.flags & SA_NOCLDWAIT) != 0)
    all_processes().erase(int{child.id});
}

void hand_over_children(const Process& ended) {
  Process* heir = ended.parent;
  while (!heir->is_first() && !heir->adopts_orphans) heir = heir->parent;
  for (auto next = all_processes().begin(); next != all_processes().end();) {
    Process& child = *next++->second;
    if (child.parent != &ended) continue;
    child.parent = heir;
    child.exit_signal = SIGCHLD;
    if (child.status) {
      tell_parent(child, *child.status);
    } else if (child.parent_death_signal != 0) {
      send_signal(signal_info(child.parent_death_signal), child);
    }
  }
}

// Gives the child's id once `report` has had it and its status, or else the call's result.
template <class Report>
int64_t wait_for_child(idtype_t kind, int id, unsigned options, User<rusage> usage, Report report) {
  Process& parent = current_process();
  if (kind == P_PGID && id == 0) id = parent.group;
  bool has_one = false;
  for (const auto& entry : all_processes()) {
    const ProcessPointer child = entry.second;
    if (child->parent != &parent || (kind != P_ALL && (kind == P_PID ? child->id : child->group) != id))
      continue;
    has_one = true;
    const std::optional<int> status = child->status;
    if (!status || (options & WEXITED) == 0) continue;
    const int64_t cpu_time = child->cpu_time + child->childrens_cpu_time;
    if ((options & WNOWAIT) == 0) {
      parent.childrens_cpu_time += cpu_time;
      all_processes().erase(child->id);
    }
    report(*child, *status);
    usage.write_if_given({.ru_utime = to_timeval(cpu_time)});
    return child->id;
  }
  if (!has_one) return -ECHILD;
  if ((options & WNOHANG) != 0) return 0;
  wake_on(parent.child_changed);
  return block(Restart::if_asked);
}

int64_t sys_wait4(int id, User<int> out, unsigned options, User<rusage> usage) {
  if ((options & ~(WNOHANG | WUNTRACED | WCONTINUED | kLinuxWaitOptions)) != 0) return -EINVAL;
  if (id == INT32_MIN) return -ESRCH;
  const idtype_t kind = id == -1 ? P_ALL : id > 0 ? P_PID : P_PGID;
  return wait_for_child(kind, std::abs(id), options | WEXITED, usage,
                        [&](const Process&, int status) { out.write_if_given(status); });
}

int64_t sys_waitid(unsigned kind, int id, User<siginfo_t> out, unsigned options, User<rusage> usage) {
  constexpr unsigned kEvents = WEXITED | WSTOPPED | WCONTINUED;
  if ((options & kEvents) == 0 || (options & ~(kEvents | WNOHANG | WNOWAIT | kLinuxWaitOptions)) != 0)
    return -EINVAL;
  if (kind > P_PGID || (kind == P_PID && id <= 0) || (kind == P_PGID && id < 0)) return -EINVAL;
  siginfo_t info{};
  const int64_t result =
      wait_for_child(static_cast<idtype_t>(kind), id, options, usage,
                     [&](const Process& child, int status) { info = news_of(child, status, SIGCHLD); });
  if (result >= 0) out.write_if_given(info);
  return std::min<int64_t>(result, 0);
}

Process& named(int id) {
  Process* process = id == 0 ? &current_process() : find_process(id);
  if (process == nullptr) throw Failure{ESRCH};
  return *process;
}

const Process* find_member(int group) {
  for (const auto& [id, process] : all_processes()) {
    if (process->group == group) return process.get();
  }
  return nullptr;
}

int64_t sys_setpgid(int id, int group) {
  if (group < 0) return -EINVAL;
  const Process& caller = current_process();
  Process& process = named(id);
  if (group == 0) group = process.id;
  if (&process != &caller) {
    if (process.parent != &caller) return -ESRCH;
    if (process.session != caller.session) return -EPERM;
    if (process.has_called_exec) return -EACCES;
  }
  const Process* member = group == process.id ? &process : find_member(group);
  if (process.session == process.id || member == nullptr || member->session != caller.session) return -EPERM;
  process.group = group;
  return 0;
}

int64_t sys_setsid() {
  Process& process = current_process();
  return find_member(process.id) != nullptr ? -EPERM : process.session = process.group = process.id;
}

int64_t sys_getppid() { return current_process().is_first() ? 0 : current_process().parent->id; }
int64_t sys_getpid() { return current_process().id; }
int64_t sys_getpgrp() { return current_process().group; }
int64_t sys_getpgid(int id) { return named(id).group; }
int64_t sys_getsid(int id) { return named(id).session; }

const Calls kCalls{
    {SYS_wait4, handler<sys_wait4>},     {SYS_waitid, handler<sys_waitid>},
    {SYS_getpid, handler<sys_getpid>},   {SYS_getppid, handler<sys_getppid>},
    {SYS_getpgrp, handler<sys_getpgrp>}, {SYS_getpgid, handler<sys_getpgid>},
    {SYS_getsid, handler<sys_getsid>},   {SYS_setpgid, handler<sys_setpgid>},
    {SYS_setsid, handler<sys_setsid>},
};

}  // namespace

uint64_t new_serial() {
  static uint64_t serials = 0;
  return ++serials;
}

std::map<int, ProcessPointer>& all_processes() {
  static std::map<int, ProcessPointer> all{{kFirstProcessId, make_first()}};
  return all;
}

Process* find_process(int id) {
  const auto found = all_processes().find(id);
  return found == all_processes().end() ? nullptr : found->second.get();
}

Process& first_process() { return *all_processes().begin()->second; }

Process& current_process() { return current != nullptr ? *current : first_process(); }

void enter_process(Process& process) {
  current = &process;
  if (process.memory) process.memory->enter();
}

void leave_program() {
  Process& process = current_process();
  Thread& self = current_thread();
  for (auto next = all_threads().begin(); next != all_threads().end();) {
    Thread& thread = *next++->second;
    if (thread.process.get() != &process) continue;
    abandon_robust_futexes(thread);
    if (&thread != &self) remove_thread(thread);
  }
  if (process.memory.use_count() > 1) clear_thread_id(self);
  self.clear_tid = self.robust_list = 0;
  process.memory.reset();
  if (std::exchange(process.holds_up_parent, false)) process.parent->child_changed.wake();
}

void end_process(int status) {
  Process& process = current_process();
  at_end_of_child(status != 0);
  without_fail([&] {
    leave_program();
    current_thread().state = Thread::State::exited;
    process.is_cut_short = status != 0;
    close_all_descriptors();
    process.timers.reset();
    process.working_folder.reset();
    process.status = status;
    hand_over_children(process);
    tell_parent(process, status);
  });
  current = nullptr;
}

void end_for_lack_of_memory() {
  note("the guest ran out of memory: its kernel has none for the pages of its processes");
  end_guest(SIGKILL, Ending::no_memory);
}

}  // namespace keel::kernel
