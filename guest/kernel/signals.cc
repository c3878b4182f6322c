#include "kernel/signals.h"

#include <sys/signalfd.h>

#include "kernel/calls.h"
#include "kernel/clocks.h"
#include "kernel/file.h"
#include "kernel/process.h"
#include "kernel/signal_frames.h"
#include "kernel/threads.h"

namespace keel::kernel {
namespace {

using Pending = std::vector<siginfo_t>;

constexpr uint64_t kDefault = 0;
constexpr uint64_t kIgnore = 1;
constexpr int kFirstRealTime = 32;
constexpr size_t kMostQueued = 1024;

std::array<SignalAction, NSIG> actions;
Pending process_pending;
WaitQueue signal_sent;
bool took_term = false;

bool ignored(int signal) {
  const uint64_t handler = actions[signal].handler;
  return handler == kIgnore || (handler == kDefault && (set_of(signal) & vm::kHarmlessSignals) != 0);
}

// From now on, an exit may be the program's answer to a SIGTERM among these.
void tell_of(SignalSet signals) {
  if ((signals & set_of(SIGTERM)) != 0 && !std::exchange(took_term, true))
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
    return taken;
  }
};

// The thread's own come first, and then the lowest number.
Found find_pending(Thread& thread, SignalSet wanted) {
  for (Pending* list : {&thread.signals.pending, &process_pending}) {
    Found found;
    for (auto info = list->begin(); info != list->end(); ++info) {
      if ((set_of(info->si_signo) & wanted) != 0 && (!found || info->si_signo < found.info->si_signo)) {
        found = {list, info};
      }
    }
    if (found) return found;
  }
  return {};
}

Found next_to_take(Thread& thread) {
  for (;;) {
    const Found found = find_pending(thread, ~thread.signals.blocked);
    if (!found || !ignored(found.info->si_signo)) return found;
    found.list->erase(found.info);
  }
}

bool would_take(const Thread& thread, int signal) {
  return thread.state != Thread::State::exited &&
         ((~thread.signals.blocked | thread.signals.awaited) & set_of(signal)) != 0;
}

// Like Linux, this prefers the first thread.
void wake_a_taker(int signal) {
  for (const auto& [id, thread] : all_threads()) {
    if (would_take(*thread, signal)) return wake(*thread);
  }
}

[[noreturn]] void end_with(Thread& thread, int signal, bool fault) {
  if (!fault) thread.turn.address = 0;
  prepare_to_end(Ending::signal);
  call_runner(vm::KernelCall::crash, &thread.turn, signal);
  std::abort();
}

void run_handler(Thread& thread, const siginfo_t& info, bool fault) {
  const int signal = info.si_signo;
  const SignalAction action = actions[signal];
  if (action.handler == kDefault) end_with(thread, signal, fault);
  ThreadSignals& signals = thread.signals;
  if (!push_frame(thread, info, action, signals.blocked_before_call.value_or(signals.blocked))) {
    end_with(thread, SIGSEGV, fault);
  }
  signals.blocked_before_call.reset();
  signals.blocked |= action.mask | ((action.flags & SA_NODEFER) != 0 ? 0 : set_of(signal));
  if ((action.flags & SA_RESETHAND) != 0) actions[signal].handler = kDefault;
  pass_on_signals();
}

void check_set_size(size_t size) {
  if (size != sizeof(SignalSet)) throw Failure{EINVAL};
}

int64_t sys_rt_sigaction(int signal, User<SignalAction> action, User<SignalAction> old, size_t size) {
  check_set_size(size);
  if (!is_signal(signal) || (action && (set_of(signal) & kUnblockable) != 0)) return -EINVAL;
  const SignalAction before = actions[signal];
  if (action) {
    actions[signal] = action.read();
    actions[signal].mask &= ~kUnblockable;
    const auto dropped = [signal](const siginfo_t& info) {
      return info.si_signo == signal && ignored(signal);
    };
    std::erase_if(process_pending, dropped);
    for (const auto& [id, thread] : all_threads()) std::erase_if(thread->signals.pending, dropped);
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
  for (const Pending* list : {&signals.pending, &std::as_const(process_pending)}) {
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
    info.write_if_given(taken);
    return taken.si_signo;
  }
  if (now() >= deadline) return -EAGAIN;
  const int64_t result = block(Restart::never, deadline);
  if (result == kBlocked) thread.signals.awaited = wanted;
  return result;
}

// A thread's id of 0 means the process.
int64_t send_to(int process, int thread_id, int signal, siginfo_t info) {
  if (signal != 0 && !is_signal(signal)) return -EINVAL;
  Thread* thread = find_thread(thread_id);
  if (process != kProcessId || (thread_id != 0 && thread == nullptr)) return -ESRCH;
  info.si_signo = signal;
  return signal == 0 || send_signal(info, thread) ? 0 : -EAGAIN;
}

int64_t sys_kill(int process, int signal) {
  return send_to(process == 0 ? kProcessId : process, 0, signal, signal_info(signal));
}

int64_t sys_tgkill(int process, int thread, int signal) {
  return process > 0 && thread > 0 ? send_to(process, thread, signal, signal_info(signal, SI_TKILL))
                                   : -EINVAL;
}

int64_t sys_tkill(int thread, int signal) { return sys_tgkill(kProcessId, thread, signal); }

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
      const siginfo_t info = found.take();
      const signalfd_siginfo record{
          .ssi_signo = static_cast<uint32_t>(info.si_signo),
          .ssi_code = info.si_code,
          .ssi_pid = info.si_code == SI_TIMER ? 0U : static_cast<uint32_t>(info.si_pid),
          .ssi_int = info.si_value.sival_int,
          .ssi_ptr = as_word(info.si_value.sival_ptr)};
      std::memcpy(&out[done], &record, sizeof record);
      done += sizeof record;
    }
    return done > 0 ? static_cast<int64_t>(done) : -EAGAIN;
  }

  // epoll may ask when no thread is running, so any thread's signal counts.
  std::optional<uint32_t> events() const override {
    const auto has_one = [this](const auto& entry) {
      if (find_pending(*entry.second, wanted & set_of(SIGTERM))) tell_of(set_of(SIGTERM));
      return static_cast<bool>(find_pending(*entry.second, wanted));
    };
    return std::ranges::any_of(all_threads(), has_one) ? POLLIN : 0;
  }

  SignalSet wanted = 0;

 private:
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
  if (call.number == SYS_exit_group) end_with(current_thread(), SIGKILL, false);
  return handler<sys_kill>(call);
}

const AtStart kAtStart([] { call_runner(vm::KernelCall::set_signaller, &on_runners_call); });

}  // namespace

siginfo_t signal_info(int signal, int code) {
  siginfo_t info{.si_signo = signal, .si_code = code};
  if (code == SI_USER || code == SI_TKILL) info.si_pid = kProcessId;
  return info;
}

bool send_signal(const siginfo_t& info, Thread* thread) {
  const int signal = info.si_signo;
  Pending& list = thread != nullptr ? thread->signals.pending : process_pending;
  // A real-time signal is queued each time, unless it is from a timer whose last one is still waiting.
  const auto same = [&](const siginfo_t& other) {
    return other.si_signo == signal &&
           (signal < kFirstRealTime ||
            (info.si_code == SI_TIMER && other.si_code == SI_TIMER && other.si_timerid == info.si_timerid));
  };
  if (std::ranges::any_of(list, same)) return true;
  if (signal >= kFirstRealTime && list.size() >= kMostQueued) return false;
  list.push_back(info);
  signal_sent.wake();
  if (thread == nullptr) {
    wake_a_taker(signal);
  } else if (would_take(*thread, signal)) {
    wake(*thread);
  }
  return true;
}

void raise_fault(Thread& thread) {
  const vm::Turn& turn = thread.turn;
  if (ignored(turn.signal) || (thread.signals.blocked & set_of(turn.signal)) != 0) {
    end_with(thread, turn.signal, true);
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

bool next_handler_restarts(Thread& thread) {
  const Found next = next_to_take(thread);
  return !next || (actions[next.info->si_signo].flags & SA_RESTART) != 0;
}

void deliver_signals(Thread& thread) {
  while (const Found next = next_to_take(thread)) run_handler(thread, next.take(), false);
  restore_mask(thread);
}

bool has_taken_term() { return took_term; }

void pass_on_signals() {
  for (const siginfo_t& info : process_pending) wake_a_taker(info.si_signo);
}

}  // namespace keel::kernel
