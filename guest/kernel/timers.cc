#include "kernel/timers.h"

#include <sys/timerfd.h>

#include "kernel/calls.h"
#include "kernel/clocks.h"
#include "kernel/file.h"
#include "kernel/threads.h"

namespace keel::kernel {
namespace {

// Expires at a time, and then perhaps at an interval. It reports how many expiries have passed, which is more
// than one if the VM was stopped or busy.
class IntervalTimer {
 public:
  IntervalTimer(clockid_t clock, std::function<void(int64_t)> on_expiry)
      : clock_(clock), on_expiry_(std::move(on_expiry)) {
    standstill_.on_change = [this](uint32_t) {
      if (timer_.deadline() != kNever) arm();
    };
  }

  itimerspec setting() const {
    return {to_timespec(interval_),
            to_timespec(timer_.deadline() == kNever ? 0 : std::max(due_ - time(), kMicrosecond))};
  }

  // Returns the setting before.
  itimerspec set(const itimerspec& wanted, int flags = 0) {
    const int64_t value = nanoseconds_in(wanted.it_value);
    const int64_t interval = nanoseconds_in(wanted.it_interval);
    const itimerspec before = setting();
    const bool until_a_time = (flags & TIMER_ABSTIME) != 0;
    standstill_.unlink();
    if (vm::counts_standstills(clock_, until_a_time)) standstills().add(standstill_);
    interval_ = interval;
    due_ = until_a_time ? value : time() + value;
    value == 0 ? timer_.set(kNever) : arm();
    return before;
  }

 private:
  int64_t time() const { return standstill_.is_linked() ? read_clock(clock_) : now(); }

  void arm() {
    const int64_t left = due_ - time();
    timer_.set(standstill_.is_linked() ? now() + left : due_);
  }

  void expire() {
    const int64_t late = time() - due_;
    if (late < 0) return arm();  // The wall clock has gone back since this was armed.
    const int64_t count = interval_ == 0 ? 1 : 1 + late / interval_;
    on_expiry_(count);
    due_ += count * interval_;
    if (interval_ != 0) arm();
  }

  clockid_t clock_;
  std::function<void(int64_t)> on_expiry_;
  Watch standstill_;  // Linked if the timer counts those.
  int64_t due_ = 0;   // By `time`.
  int64_t interval_ = 0;
  Timer timer_{[this] { expire(); }};
};

void check_clock(clockid_t clock) {
  if (is_cpu_clock(clock)) throw Failure{static_cast<int>(-refuse("a timer on CPU time", EINVAL))};
  read_clock(clock);
}

class SignalTimer {
 public:
  SignalTimer(int id, clockid_t clock, const sigevent& event)
      : timer(clock, [this](int64_t count) { expire(count); }), id_(id), event_(event) {}

  IntervalTimer timer;
  int overruns = 0;  // Of its last signal that the program has taken.

 private:
  void expire(int64_t count) {
    siginfo_t info = signal_info(event_.sigev_signo, SI_TIMER);
    info.si_timerid = id_;
    info.si_overrun = static_cast<int>(std::min<int64_t>(count - 1, INT32_MAX));
    info.si_value = event_.sigev_value;
    if (event_.sigev_notify == SIGEV_THREAD_ID) {
      if (Thread* thread = find_thread(event_._sigev_un._tid)) send_signal(info, *thread);
    } else if (event_.sigev_notify != SIGEV_NONE) {
      send_signal(info, process_);
    }
  }

  int id_;
  sigevent event_;
  Process& process_ = current_process();
};

}  // namespace

struct ProcessTimers {
  IntervalTimer alarm{CLOCK_MONOTONIC, [&process = current_process()](int64_t) {
                        send_signal(signal_info(SIGALRM, SI_KERNEL), process);
                      }};
  std::map<int, SignalTimer> created;
  int last_id = -1;  // As in Linux, an id is not soon used again.
};

namespace {

ProcessTimers& timers() {
  std::shared_ptr<ProcessTimers>& own = current_process().timers;
  if (!own) own = std::make_shared<ProcessTimers>();
  return *own;
}

IntervalTimer& interval_timer(int which) {
  if (which == ITIMER_VIRTUAL || which == ITIMER_PROF) check_clock(CLOCK_PROCESS_CPUTIME_ID);
  if (which != ITIMER_REAL) throw Failure{EINVAL};
  return timers().alarm;
}

itimerval to_itimerval(const itimerspec& setting) {
  return {to_timeval(nanoseconds_in(setting.it_interval)), to_timeval(nanoseconds_in(setting.it_value))};
}

int64_t sys_getitimer(int which, User<itimerval> setting) {
  setting.write(to_itimerval(interval_timer(which).setting()));
  return 0;
}

int64_t sys_setitimer(int which, User<itimerval> given, User<itimerval> old) {
  const auto [interval, value] = given.read_if_given().value_or(itimerval{});
  const itimerspec wanted{to_timespec(nanoseconds_in(interval)), to_timespec(nanoseconds_in(value))};
  old.write_if_given(to_itimerval(interval_timer(which).set(wanted)));
  return 0;
}

int64_t sys_alarm(unsigned seconds) {
  const int64_t left = nanoseconds_in(interval_timer(ITIMER_REAL).set({.it_value = {seconds}}).it_value);
  return left == 0 ? 0 : std::max<int64_t>((left + kSecond / 2) / kSecond, 1);
}

SignalTimer& signal_timer(int id) {
  const auto found = timers().created.find(id);
  if (found == timers().created.end()) throw Failure{EINVAL};
  return found->second;
}

int64_t sys_timer_create(clockid_t clock, User<sigevent> given, User<int> out) {
  check_clock(clock);
  int& id = timers().last_id;
  do id = id == INT32_MAX ? 0 : id + 1;
  while (timers().created.contains(id));
  const sigevent event = given.read_if_given().value_or(sigevent{{id}, SIGALRM, SIGEV_SIGNAL});
  if ((event.sigev_notify != SIGEV_NONE && !is_signal(event.sigev_signo)) ||
      (event.sigev_notify == SIGEV_THREAD_ID && find_thread(event._sigev_un._tid) == nullptr)) {
    return -EINVAL;
  }
  out.write(id);
  timers().created.try_emplace(id, id, clock, event);
  return 0;
}

int64_t sys_timer_settime(int id, int flags, User<itimerspec> setting, User<itimerspec> old) {
  old.write_if_given(signal_timer(id).timer.set(setting.read(), flags));
  signal_timer(id).overruns = 0;
  return 0;
}

int64_t sys_timer_gettime(int id, User<itimerspec> setting) {
  setting.write(signal_timer(id).timer.setting());
  return 0;
}

int64_t sys_timer_getoverrun(int id) { return signal_timer(id).overruns; }

// Each timer has a place of its own among the pending signals, so deleted ones would add up without a bound.
void drop_signal_of(int id) {
  const auto is_its = [id](const siginfo_t& info) {
    return info.si_code == SI_TIMER && info.si_timerid == id;
  };
  std::erase_if(current_process().pending, is_its);
  for (const auto& [number, thread] : all_threads()) {
    if (thread->process.get() == &current_process()) std::erase_if(thread->signals.pending, is_its);
  }
}

int64_t sys_timer_delete(int id) {
  if (timers().created.erase(id) == 0) return -EINVAL;
  drop_signal_of(id);
  return 0;
}

class TimerFile final : public File {
 public:
  TimerFile(clockid_t clock, int flags)
      : File(O_RDWR | flags), timer(clock, [this](int64_t count) {
          expiries += count;
          changed.wake(POLLIN);
        }) {}

  int64_t read(std::span<char> out) override {
    if (out.size() < sizeof expiries) return -EINVAL;
    if (expiries == 0) return -EAGAIN;
    std::memcpy(out.data(), &expiries, sizeof expiries);
    expiries = 0;
    return sizeof expiries;
  }

  std::optional<uint32_t> events() const override { return expiries > 0 ? POLLIN : 0; }

  IntervalTimer timer;
  uint64_t expiries = 0;
};

int64_t sys_timerfd_create(clockid_t clock, int flags) {
  check_clock(clock);
  if ((flags & ~(TFD_CLOEXEC | TFD_NONBLOCK)) != 0) return -EINVAL;
  return add_descriptor(std::make_shared<TimerFile>(clock, flags), flags);
}

int64_t sys_timerfd_settime(int descriptor, int flags, User<itimerspec> setting, User<itimerspec> old) {
  auto& file = file_at<TimerFile>(descriptor, EINVAL);
  const itimerspec before = file.timer.set(setting.read(), flags);
  file.expiries = 0;
  old.write_if_given(before);
  return 0;
}

int64_t sys_timerfd_gettime(int descriptor, User<itimerspec> setting) {
  setting.write(file_at<TimerFile>(descriptor, EINVAL).timer.setting());
  return 0;
}

const Calls kCalls{
    {SYS_alarm, handler<sys_alarm>},
    {SYS_getitimer, handler<sys_getitimer>},
    {SYS_setitimer, handler<sys_setitimer>},
    {SYS_timer_create, handler<sys_timer_create>},
    {SYS_timer_settime, handler<sys_timer_settime>},
    {SYS_timer_gettime, handler<sys_timer_gettime>},
    {SYS_timer_getoverrun, handler<sys_timer_getoverrun>},
    {SYS_timer_delete, handler<sys_timer_delete>},
    {SYS_timerfd_create, handler<sys_timerfd_create>},
    {SYS_timerfd_settime, handler<sys_timerfd_settime>},
    {SYS_timerfd_gettime, handler<sys_timerfd_gettime>},
};

}  // namespace

void note_timer_signal_taken(const siginfo_t& info) {
  if (!current_process().timers) return;
  const auto found = timers().created.find(info.si_timerid);
  if (found != timers().created.end()) found->second.overruns = info.si_overrun;
}

void delete_created_timers() {
  if (!current_process().timers) return;
  while (!timers().created.empty()) sys_timer_delete(timers().created.begin()->first);
}

}  // namespace keel::kernel
