// Linux's clocks and time values, in terms of the kernel's nanoseconds.
#pragma once

#include <sys/time.h>

#include <ctime>

#include "kernel/user.h"
#include "kernel/waiting.h"

namespace keel::kernel {

inline constexpr int64_t kSecond = 1'000'000'000;
inline constexpr int64_t kMillisecond = 1'000'000;
inline constexpr int64_t kMicrosecond = 1'000;
inline constexpr int64_t kTick = kSecond / 100;

// These throw EINVAL for a value that is negative or out of form.
int64_t nanoseconds_in(const timespec& time);
int64_t nanoseconds_in(const timeval& time);
inline timespec to_timespec(int64_t time) { return {time / kSecond, time % kSecond}; }
inline timeval to_timeval(int64_t time) { return {time / kSecond, time % kSecond / kMicrosecond}; }

// Throws EINVAL for a clock that does not exist.
int64_t read_clock(clockid_t clock);
bool is_cpu_clock(clockid_t clock);

// Woken when the monotonic clock has left some time out. A deadline on another clock has then come nearer.
WaitQueue& standstills();

// The current call's deadline, given as a duration or as a time on `clock`. A null pointer is kNever.
int64_t deadline_in(User<timespec> duration);
int64_t deadline_at(clockid_t clock, User<timespec> time);

}  // namespace keel::kernel
