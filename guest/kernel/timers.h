// The program's own timers: alarm, setitimer, timer_create and timerfd.
#pragma once

namespace keel::kernel {

// For exec, which keeps only the alarm.
void delete_created_timers();

}  // namespace keel::kernel
