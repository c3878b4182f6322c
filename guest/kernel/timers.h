// The program's own timers: alarm, setitimer, timer_create and timerfd.
#pragma once

#include <csignal>

namespace keel::kernel {

// By the current process. From then on timer_getoverrun gives that signal's count.
void note_timer_signal_taken(const siginfo_t& info);

// For exec, which keeps only the alarm.
void delete_created_timers();

}  // namespace keel::kernel
