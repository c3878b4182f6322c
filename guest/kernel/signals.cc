#include "kernel/signals.h"

#include <sys/signalfd.h>

#include <cstdio>

#include "kernel/calls.h"
#include "kernel/clocks.h"
#include "kernel/file.h"
#include "kernel/futex.h"
#include "kernel/process.h"
#include "kernel/signal_frames.h"
#include "kernel/threads.h"
#include "kernel/timers.h"

namespace keel::kernel {
namespace {

using Pending = std::vector<siginfo_t>;

constexpr uint64_t kDefault = 0;
constexpr uint64_t kIgnore = 1;
constexpr int kFirstRealTime = 32;
constexpr size_t kMostQueued = 1024;

WaitQueue signal_sent;
bool took_term = false;

SignalAction& action_for(int signal) { return current_process().actions[signal]; }

bool ignored(int signal, const Process& process = current_process()) {
  const uint64_t handler = process.actions[signal].handler;
  return handler == kIgnore || (handler == kDefault && (set_of(signal) & vm::kHarmlessSignals) != 0);
}

// From now on, an exit may be the program's answer to a SIGTERM among these.
void tell_of(SignalSet signals, const Process& process = current_process()) {
  if (process.is_first() && (signals & set_of(SIGTERM)) != 0 && !std::exchange(took_term, true))
    call_runner(vm::KernelCall::takes_term);
}

struct Found {
  Pending* list = nullptr;
  Pending::iterator info;

  explicit operator bool() const { return list != nullptr; }
  siginfo_t take() const {
    const siginfo_t taken = *info;
    list->erase(info);
    tell_of(set_of(taken.si_signo));
    if (taken.si_code == SI_TIMER) note_timer_signal_taken(taken);
    return taken;
  }
};

// The one with the lowest number.
template <class Predicate>
Found find_in(Pending& list, Predicate is_wanted) {
  Found found;
  for (auto info = list.begin(); info != list.end(); ++info) {
    if ((!found || info->si_signo < found.info->si_signo) && is_wanted(info->si_signo)) found = {&list, info};
  }
  return found;
}

// The thread's own come first.
Found find_pending(Thread& thread, SignalSet wanted) {
  const auto is_wanted = [wanted](int signal) { return (set_of(signal) & wanted) != 0; };
  const Found own = find_in(thread.signals.pending, is_wanted);
  return own ? own : find_in(thread.process->pending, is_wanted);
}

bool blocks(const Thread& thread, int signal) { return (thread.signals.blocked & set_of(signal)) != 0; }

bool would_take(const Thread& thread, int signal) {
  return thread.state != Thread::State::exited &&
         (!blocks(thread, signal) || (thread.signals.awaited & set_of(signal)) != 0);
}

// The one thread that a signal to the process is for. Like Linux, this prefers the first, whichever is
// running: Python runs handlers in no other, and that one may be asleep until a signal interrupts it.
Thread* taker_of(const Process& process, int signal) {
  if (Thread* first = find_thread(process.id); first != nullptr && would_take(*first, signal)) return first;
  for (const auto& [id, thread] : all_threads()) {
    if (thread->process.get() == &process && would_take(*thread, signal)) return thread.get();
  }
  return nullptr;
}

Found next_to_take(Thread& thread) {
  const auto is_open = [&](int signal) { return !blocks(thread, signal); };
  const auto is_for_it = [&](int signal) {
    return is_open(signal) && taker_of(*thread.process, signal) == &thread;
  };
  for (;;) {
    Found found = find_in(thread.signals.pending, is_open);
    if (!found) found = find_in(thread.process->pending, is_for_it);
    if (!found || !ignored(found.info->si_signo)) return found;
    found.list->erase(found.info);
  }
}

// A real-time signal is queued each time. Each timer has a place of its own, where its expiries add up.
bool add_pending(Pending& list, const siginfo_t& info) {
  const int signal = info.si_signo;
  if (info.si_code == SI_TIMER) {
    const auto last = std::ranges::find_if(list, [&](const siginfo_t& other) {
      return other.si_signo == signal && other.si_code == SI_TIMER && other.si_timerid == info.si_timerid;
    });
    if (last != list.end()) {
      const int64_t missed = int64_t{last->si_overrun} + 1 + info.si_overrun;
      last->si_overrun = static_cast<int>(std::min<int64_t>(missed, INT32_MAX));
      return true;
    }
  } else if (signal < kFirstRealTime) {
    if (std::ranges::count(list, signal, &siginfo_t::si_signo) > 0) return true;
  } else if (list.size() >= kMostQueued) {
    return false;
  }
  list.push_back(info);
  signal_sent.wake();
  return true;
}

// The process ends at its next turn. Until then, it must not use up a futex's wake.
void doom(Process& process, int signal) {
  if (process.fatal_signal == 0) process.fatal_signal = signal;
  for (const auto& [id, thread] : all_threads()) {
    if (thread->process.get() == &process) stop_futex_wait(*thread);
  }
}

// With no taker, the signal waits on the list until a thread unblocks it.
bool send(const siginfo_t& info, Pending& list, Thread* taker) {
  if (taker == nullptr) return add_pending(list, info);
  const int signal = info.si_signo;
  Process& process = *taker->process;
  const bool acts = !blocks(*taker, signal);
  if (acts && ignored(signal, process)) return true;
  if (acts && process.actions[signal].handler == kDefault) {
    doom(process, signal);
  } else if (!add_pending(list, info)) {
    return false;
  }
  wake(*taker);
  return true;
}

// Its parent may pass over that in silence.
void note_crash(const Thread& thread, int signal) {
  std::array<char, 120> line{};
  std::snprintf(line.data(), line.size(), "process %d crashed: SIG%s at instruction %#lx, address %#lx",
                thread.process->id, sigabbrev_np(signal), thread.turn.registers.rip, thread.turn.address);
  note(line.data());
}

void end_with(Thread& thread, int signal, bool fault) {
  if (!fault) thread.turn.address = 0;
  if (thread.process->is_first()) end_guest(signal);
  if (fault) note_crash(thread, signal);
  end_process(signal);
}

void run_handler(Thread& thread, const siginfo_t& info, bool fault) {
  const int signal = info.si_signo;
  const SignalAction action = action_for(signal);
  if (action.handler == kDefault) return end_with(thread, signal, fault);
  ThreadSignals& signals = thread.signals;
  if (!push_frame(thread, info, action, signals.blocked_before_call.value_or(signals.blocked))) {
    return end_with(thread, SIGSEGV, fault);
  }
  signals.blocked_before_call.reset();
  signals.blocked |= action.mask | ((action.flags & SA_NODEFER) != 0 ? 0 : set_of(signal));
  if ((action.flags & SA_RESETHAND) != 0) action_for(signal).handler = kDefault;
  pass_on_signals();
}

void check_set_size(size_t size) {
  if (size != sizeof(SignalSet)) throw Failure{EINVAL};
}

int64_t sys_rt_sigaction(int signal, User<SignalAction> action, User<SignalAction> old, size_t size) {
  check_set_size(size);
  if (!is_signal(signal) || (action && (set_of(signal) & kUnblockable) != 0)) return -EINVAL;
  const SignalAction before = action_for(signal);
  if (action) {
    action_for(signal) = action.read();
    action_for(signal).mask &= ~kUnblockable;
    const auto dropped = [signal](const siginfo_t& info) {
      return info.si_signo == signal && ignored(signal);
    };
    std::erase_if(current_process().pending, dropped);
    for (const auto& [id, thread] : all_threads()) {
      if (thread->process.get() == &current_process()) std::erase_if(thread->signals.pending, dropped);
    }
  }
  old.write_if_given(before);
  return 0;
}

int64_t sys_rt_sigprocmask(int how, User<SignalSet> set, User<SignalSet> old, size_t size) {
  check_set_size(size);
  SignalSet& blocked = current_thread().signals.blocked;
  const SignalSet before = blocked;
  if (const auto given = set.read_if_given()) {
    const auto changed = vm::change_signal_mask(before, how, *given);
    if (!changed) return -EINVAL;
    blocked = *changed;
    pass_on_signals();
  }
  old.write_if_given(before);
  return 0;
}

int64_t sys_rt_sigpending(User<SignalSet> set) {
  const ThreadSignals& signals = current_thread().signals;
  SignalSet pending = 0;
  for (const Pending* list : {&signals.pending, &std::as_const(current_process().pending)}) {
    for (const siginfo_t& info : *list) pending |= set_of(info.si_signo);
  }
  set.write(pending & signals.blocked);
  tell_of(pending & signals.blocked);
  return 0;
}

int64_t sys_pause() { return block(Restart::never); }

int64_t sys_rt_sigsuspend(User<SignalSet> mask, size_t size) {
  if (!mask) return -EFAULT;
  use_mask(mask, size);
  return block(Restart::never);
}

int64_t sys_rt_sigtimedwait(User<SignalSet> set, User<siginfo_t> info, User<timespec> timeout, size_t size) {
  check_set_size(size);
  Thread& thread = current_thread();
  thread.signals.awaited = 0;
  const SignalSet wanted = set.read() & ~kUnblockable;
  const int64_t deadline = deadline_in(timeout);
  if (const Found found = find_pending(thread, wanted)) {
    const siginfo_t taken = found.take();
    pass_on_signals();
    info.write_if_given(taken);
    return taken.si_signo;
  }
  if (now() >= deadline) return -EAGAIN;
  const int64_t result = block(Restart::never, deadline);
  if (result == kBlocked) thread.signals.awaited = wanted;
  return result;
}

bool may_signal(const Process& target) {
  const Identity& own = current_process().identity;
  const auto is_targets = [&](uint32_t id) {
    return id == target.identity.user.real || id == target.identity.user.saved;
  };
  return own.is_root() || is_targets(own.user.real) || is_targets(own.user.effective);
}

// A thread's id of 0 means the process.
int64_t send_to(int process_id, int thread_id, int signal, siginfo_t info) {
  if (signal != 0 && !is_signal(signal)) return -EINVAL;
  Process* process = find_process(process_id);
  Thread* thread = find_thread(thread_id);
  if (process == nullptr || (thread_id != 0 && (thread == nullptr || thread->process.get() != process)))
    return -ESRCH;
  if (!may_signal(*process)) return -EPERM;
  if (signal == SIGSTOP) return refuse("SIGSTOP", EINVAL);
  info.si_signo = signal;
  if (signal == 0 || process->status) return 0;
  return (thread != nullptr ? send_signal(info, *thread) : send_signal(info, *process)) ? 0 : -EAGAIN;
}

int64_t sys_kill(int named, int signal) {
  if (named > 0) return send_to(named, 0, signal, signal_info(signal));
  const Process& sender = current_process();
  int64_t result = -ESRCH;
  for (const auto& [id, process] : all_processes()) {
    const bool is_meant = named == -1 ? !process->is_first() && id != sender.id
                                      : -process->group == (named == 0 ? -sender.group : named);
    if (!is_meant) continue;
    const int64_t sent = send_to(id, 0, signal, signal_info(signal));
    if (result != 0) result = sent;
  }
  return result;
}

int64_t sys_tgkill(int process, int thread, int signal) {
  return process > 0 && thread > 0 ? send_to(process, thread, signal, signal_info(signal, SI_TKILL))
                                   : -EINVAL;
}

int64_t sys_tkill(int id, int signal) {
  const Thread* thread = find_thread(id);
  return sys_tgkill((thread != nullptr ? *thread->process : current_process()).id, id, signal);
}

int64_t sys_rt_tgsigqueueinfo(int process, int thread, int signal, User<siginfo_t> info) {
  return send_to(process, thread, signal, info.read());
}

int64_t sys_rt_sigqueueinfo(int process, int signal, User<siginfo_t> info) {
  return send_to(process, 0, signal, info.read());
}

int64_t sys_rt_sigreturn() {
  Thread& thread = current_thread();
  if (!pop_frame(thread)) end_with(thread, SIGSEGV, false);
  pass_on_signals();
  return static_cast<int64_t>(thread.turn.registers.rax);
}

// A siginfo_t is a union, whose member follows from the code and the signal.
signalfd_siginfo record_of(const siginfo_t& info) {
  signalfd_siginfo record{.ssi_signo = static_cast<uint32_t>(info.si_signo),
                          .ssi_errno = info.si_errno,
                          .ssi_code = info.si_code};
  if (info.si_code == SI_TIMER) {
    record.ssi_tid = info.si_timerid;
    record.ssi_overrun = info.si_overrun;
  } else {
    record.ssi_pid = info.si_pid;
    record.ssi_uid = info.si_uid;
  }
  if (info.si_code < 0) {
    record.ssi_int = info.si_value.sival_int;
    record.ssi_ptr = as_word(info.si_value.sival_ptr);
  } else if (info.si_signo == SIGCHLD && info.si_code != SI_USER) {
    record.ssi_status = info.si_status;
    record.ssi_utime = info.si_utime;
    record.ssi_stime = info.si_stime;
  }
  return record;
}

class SignalFile final : public File {
 public:
  explicit SignalFile(int flags) : File(O_RDWR | flags) {
    arrivals_.on_change = [this](uint32_t) { changed.wake(POLLIN); };
    signal_sent.add(arrivals_);
  }

  int64_t read(std::span<char> out) override {
    if (out.size() < sizeof(signalfd_siginfo)) return -EINVAL;
    size_t done = 0;
    for (Found found;
         out.size() - done >= sizeof(signalfd_siginfo) && (found = find_pending(current_thread(), wanted));) {
      const signalfd_siginfo record = record_of(found.take());
      std::memcpy(&out[done], &record, sizeof record);
      done += sizeof record;
    }
    return done > 0 ? static_cast<int64_t>(done) : -EAGAIN;
  }

  // epoll may ask when no thread is running, so the signal of any thread that has this file counts.
  std::optional<uint32_t> events() const override {
    const auto has_one = [this](const auto& entry) {
      Thread& thread = *entry.second;
      return find_pending(thread, wanted) && thread.process->descriptors.has(this) && shows_to(thread);
    };
    return std::ranges::any_of(all_threads(), has_one) ? POLLIN : 0;
  }

  std::optional<uint32_t> callers_events() const override { return shows_to(current_thread()) ? POLLIN : 0; }

  SignalSet wanted = 0;

 private:
  bool shows_to(Thread& thread) const {
    if (find_pending(thread, wanted & set_of(SIGTERM))) tell_of(set_of(SIGTERM), *thread.process);
    return static_cast<bool>(find_pending(thread, wanted));
  }

  Watch arrivals_;
};

int64_t sys_signalfd4(int descriptor, User<SignalSet> set, size_t size, int flags) {
  check_set_size(size);
  if ((flags & ~(SFD_CLOEXEC | SFD_NONBLOCK)) != 0) return -EINVAL;
  const SignalSet wanted = set.read() & ~kUnblockable;
  const int64_t result =
      descriptor == -1 ? add_descriptor(std::make_shared<SignalFile>(flags), flags) : descriptor;
  if (result >= 0) file_at<SignalFile>(static_cast<int>(result), EINVAL).wanted = wanted;
  return result;
}

const Calls kCalls{
    {SYS_signalfd4, handler<sys_signalfd4>},
    {SYS_rt_sigaction, handler<sys_rt_sigaction>},
    {SYS_rt_sigprocmask, handler<sys_rt_sigprocmask>},
    {SYS_rt_sigpending, handler<sys_rt_sigpending>},
    {SYS_rt_sigsuspend, handler<sys_rt_sigsuspend>},
    {SYS_rt_sigtimedwait, handler<sys_rt_sigtimedwait>},
    {SYS_rt_sigreturn, handler<sys_rt_sigreturn>},
    {SYS_rt_sigqueueinfo, handler<sys_rt_sigqueueinfo>},
    {SYS_rt_tgsigqueueinfo, handler<sys_rt_tgsigqueueinfo>},
    {SYS_pause, handler<sys_pause>},
    {SYS_kill, handler<sys_kill>},
    {SYS_tkill, handler<sys_tkill>},
    {SYS_tgkill, handler<sys_tgkill>},
};

// An exit may come in the middle of a call that never goes on. So the end must not use the volume.
int64_t on_runners_call(const vm::SystemCall& call) {
  if (call.number == SYS_exit_group && call.arguments[0] != 0) {  // The heap may be half changed.
    abandon_all_robust_futexes();
    call_runner(vm::KernelCall::crash, &current_thread().turn, SIGKILL);
  }
  if (call.number == SYS_exit_group) end_guest(SIGKILL, Ending::no_memory);
  host_has_signalled = true;
  host_has_sent_kill |= call.arguments[1] == SIGKILL;
  send_signal({.si_signo = static_cast<int>(call.arguments[1]), .si_code = SI_USER}, first_process());
  return 0;
}

const AtStart kAtStart([] { call_runner(vm::KernelCall::set_signaller, &on_runners_call); });

}  // namespace

siginfo_t signal_info(int signal, int code) {
  siginfo_t info{.si_signo = signal, .si_code = code};
  if (code != SI_USER && code != SI_TKILL) return info;
  info.si_pid = current_process().id;
  info.si_uid = current_process().identity.user.real;
  return info;
}

bool send_signal(const siginfo_t& info, Thread& thread) {
  return send(info, thread.signals.pending, would_take(thread, info.si_signo) ? &thread : nullptr);
}

bool send_signal(const siginfo_t& info, Process& process) {
  return send(info, process.pending, taker_of(process, info.si_signo));
}

void end_guest(int signal, Ending ending) {
  static bool is_ending = false;  // What this does can itself run out of memory.
  if (!std::exchange(is_ending, true)) prepare_to_end(ending);
  call_runner(vm::KernelCall::crash, &current_thread().turn, signal);
  std::abort();
}

void reset_signals_for_exec() {
  for (SignalAction& action : current_process().actions)
    action = {action.handler == kIgnore ? kIgnore : kDefault};
  current_thread().signals.stack = ThreadSignals().stack;
}

void raise_fault(Thread& thread) {
  const vm::Turn& turn = thread.turn;
  if (turn.signal == SIGKILL) end_guest(SIGKILL, Ending::no_memory);  // The runner has none.
  if (ignored(turn.signal) || (thread.signals.blocked & set_of(turn.signal)) != 0) {
    return end_with(thread, turn.signal, true);
  }
  siginfo_t info = signal_info(turn.signal, turn.code);
  info.si_addr = reinterpret_cast<void*>(turn.address);  // NOLINT(performance-no-int-to-ptr)
  run_handler(thread, info, true);
}

void use_mask(User<SignalSet> mask, size_t size) {
  ThreadSignals& signals = current_thread().signals;
  if (!mask || signals.blocked_before_call) return;
  check_set_size(size);
  signals.blocked_before_call = std::exchange(signals.blocked, mask.read() & ~kUnblockable);
  pass_on_signals();
}

void restore_mask(Thread& thread) {
  const auto before = std::exchange(thread.signals.blocked_before_call, std::nullopt);
  if (!before) return;
  thread.signals.blocked = *before;
  pass_on_signals();
}

bool has_signal_to_take(Thread& thread) { return static_cast<bool>(next_to_take(thread)); }

bool end_if_doomed(Thread& thread) {
  const int signal = thread.process->fatal_signal;
  if (signal == 0) return false;
  tell_of(set_of(signal));
  end_with(thread, signal, false);
  return true;
}

bool next_handler_restarts(Thread& thread) {
  const Found next = next_to_take(thread);
  return !next || (action_for(next.info->si_signo).flags & SA_RESTART) != 0;
}

void deliver_signals(Thread& thread) {
  while (const Found next = next_to_take(thread)) {
    run_handler(thread, next.take(), false);
    if (thread.state == Thread::State::exited) return;
  }
  restore_mask(thread);
}

void pass_on_signals() {
  for (const siginfo_t& info : current_process().pending) {
    if (Thread* taker = taker_of(current_process(), info.si_signo)) wake(*taker);
  }
}

}  // namespace keel::kernel
