#include "kernel/clocks.h"

#include <sys/resource.h>
#include <sys/times.h>

#include "kernel/calls.h"
#include "kernel/threads.h"

namespace keel::kernel {
namespace {

// Linux names the CPU clock of a process or thread by its id, inverted and shifted, and this bit.
constexpr clockid_t kOfThread = 4;
constexpr int kIdShift = 3;

// For a call whose deadline is on a clock that counts standstills. Gives where that lies on the monotonic
// one.
int64_t follow_clock(clockid_t clock) {
  wake_on(standstills());
  const int64_t left = *current_call().deadline - read_clock(clock);
  return now() + std::max<int64_t>(left, 0);
}

int64_t deadline_in(clockid_t clock, User<timespec> duration) {
  if (!vm::counts_standstills(clock, false)) return deadline_in(duration);
  if (!current_call().deadline) current_call().deadline = read_clock(clock) + nanoseconds_in(duration.read());
  return follow_clock(clock);
}

int64_t sys_clock_gettime(clockid_t clock, User<timespec> time) {
  time.write(to_timespec(read_clock(clock)));
  return 0;
}

int64_t sys_clock_nanosleep(clockid_t clock, int flags, User<timespec> time, User<timespec> left) {
  if (is_cpu_clock(clock)) return refuse("clock_nanosleep on CPU time", EINVAL);
  if (!time) return -EFAULT;
  const bool absolute = (flags & TIMER_ABSTIME) != 0;
  if (clock != CLOCK_MONOTONIC) read_clock(clock);
  const int64_t deadline = absolute ? deadline_at(clock, time) : deadline_in(clock, time);
  const int64_t remaining = deadline - now();
  if (remaining <= 0) {
    yield_turn();
    return 0;
  }
  const int64_t result = block(Restart::never, deadline);
  if (result == -EINTR && !absolute) left.write_if_given(to_timespec(remaining));
  return result;
}

int64_t sys_nanosleep(User<timespec> time, User<timespec> left) {
  return sys_clock_nanosleep(CLOCK_MONOTONIC, 0, time, left);
}

int64_t sys_getrusage(int who, User<rusage> usage) {
  if (who < RUSAGE_CHILDREN || who > RUSAGE_THREAD) return -EINVAL;
  const int64_t time = who == RUSAGE_SELF     ? current_process().cpu_time
                       : who == RUSAGE_THREAD ? current_thread().cpu_time
                                              : current_process().childrens_cpu_time;
  usage.write({.ru_utime = to_timeval(time)});
  return 0;
}

int64_t sys_times(User<tms> times) {
  times.write_if_given({.tms_utime = current_process().cpu_time / kTick,
                        .tms_cutime = current_process().childrens_cpu_time / kTick});
  return now() / kTick;
}

const Calls kCalls{
    {SYS_clock_gettime, handler<sys_clock_gettime>},
    {SYS_clock_nanosleep, handler<sys_clock_nanosleep>},
    {SYS_nanosleep, handler<sys_nanosleep>},
    {SYS_getrusage, handler<sys_getrusage>},
    {SYS_times, handler<sys_times>},
};

}  // namespace

int64_t nanoseconds_in(const timespec& time) {
  if (time.tv_sec < 0 || time.tv_nsec < 0 || time.tv_nsec >= kSecond) throw Failure{EINVAL};
  return std::min(time.tv_sec, kNever / 2 / kSecond - 1) * kSecond + time.tv_nsec;
}

int64_t nanoseconds_in(const timeval& time) {
  if (time.tv_usec < 0 || time.tv_usec >= kSecond / kMicrosecond) throw Failure{EINVAL};
  return nanoseconds_in(timespec{time.tv_sec, time.tv_usec * kMicrosecond});
}

WaitQueue& standstills() {
  static WaitQueue queue;
  return queue;
}

bool is_cpu_clock(clockid_t clock) {
  return clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
}

int64_t read_clock(clockid_t clock) {
  if (!is_cpu_clock(clock)) {
    timespec time{};
    if (forward(SYS_clock_gettime, clock, &time) < 0) throw Failure{EINVAL};
    return nanoseconds_in(time);
  }
  const int id = clock < 0 ? ~(clock >> kIdShift) : 0;
  const Thread* thread = id == 0 ? &current_thread() : find_thread(id);
  if (thread == nullptr) throw Failure{EINVAL};
  const bool of_thread = clock < 0 ? (clock & kOfThread) != 0 : clock == CLOCK_THREAD_CPUTIME_ID;
  return of_thread ? thread->cpu_time : thread->process->cpu_time;
}

int64_t deadline_in(User<timespec> duration) {
  if (const auto deadline = current_call().deadline) return *deadline;
  return deadline_after(duration ? nanoseconds_in(duration.read()) : -1);
}

int64_t deadline_at(clockid_t clock, User<timespec> time) {
  if (time && vm::counts_standstills(clock, true)) {
    if (!current_call().deadline) current_call().deadline = nanoseconds_in(time.read());
    return follow_clock(clock);
  }
  if (const auto deadline = current_call().deadline) return *deadline;
  return deadline_after(time ? std::max<int64_t>(nanoseconds_in(time.read()) - read_clock(clock), 0) : -1);
}

}  // namespace keel::kernel
