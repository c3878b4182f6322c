// Scenarios of what the signals of timers and children say.
#include <sys/signalfd.h>

#include <csignal>
#include <ctime>

#include "native_processes.h"

namespace {

constexpr int64_t kPeriod = 2'000'000;

sigset_t blocked(int signal) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, signal);
  sigprocmask(SIG_BLOCK, &set, nullptr);
  return set;
}

timer_t start_timer(int signal, int value, int64_t period) {
  sigevent event{.sigev_value{.sival_int = value}, .sigev_signo = signal, .sigev_notify = SIGEV_SIGNAL};
  timer_t timer{};
  timer_create(CLOCK_MONOTONIC, &event, &timer);
  const itimerspec setting{{0, period}, {0, kPeriod}};
  timer_settime(timer, 0, &setting, nullptr);
  return timer;
}

void sleep_periods(int count) {
  const timespec period{0, kPeriod};
  for (int i = 0; i < count; ++i) nanosleep(&period, nullptr);
}

bool comes(const sigset_t& set, int value) {
  const timespec limit{5, 0};
  for (siginfo_t info; sigtimedwait(&set, &info, &limit) > 0;) {
    if (info.si_value.sival_int == value) return true;
  }
  return false;
}

void timer_signals(uint64_t) {
  for (const int signal : {SIGRTMIN, SIGUSR1}) {
    const sigset_t set = blocked(signal);
    const timer_t deleted = start_timer(signal, 1, 0);
    sleep_periods(5);
    timer_delete(deleted);
    const timer_t next = start_timer(signal, 2, 0);
    sleep_periods(5);
    SHOW(comes(set, 2));
    timer_delete(next);
  }

  const sigset_t set = blocked(SIGUSR2);
  const timer_t periodic = start_timer(SIGUSR2, 3, kPeriod);
  sleep_periods(30);
  siginfo_t info;
  sigwaitinfo(&set, &info);
  SHOW(info.si_overrun >= 28);
  sleep_periods(5);
  SHOW(timer_getoverrun(periodic) == info.si_overrun);
  signalfd_siginfo record;
  read(signalfd(-1, &set, 0), &record, sizeof record);
  SHOW(record.ssi_overrun >= 3 && record.ssi_int == 3 && record.ssi_pid == 0);
  timer_delete(periodic);
}

// Only for a VM, since older releases of Linux keep such a signal.
void deleted_timers(uint64_t) {
  const sigset_t set = blocked(SIGUSR1);
  for (int value = 1; value <= 5; ++value) {
    const timer_t timer = start_timer(SIGUSR1, value, 0);
    sleep_periods(2);
    if (value != 3) timer_delete(timer);
  }
  const timespec no_time{};
  for (siginfo_t info; sigtimedwait(&set, &info, &no_time) > 0;) show("from", info.si_value.sival_int);
}

void childs_signal(uint64_t) {
  const sigset_t set = blocked(SIGCHLD);
  const int signals = signalfd(-1, &set, 0);
  for (const bool killed : {false, true}) {
    const pid_t child = start_child([&] { killed ? static_cast<void>(raise(SIGKILL)) : _exit(3); });
    signalfd_siginfo record;
    read(signals, &record, sizeof record);
    SHOW(record.ssi_pid == static_cast<uint32_t>(child) && record.ssi_uid == getuid());
    SHOW(record.ssi_code);
    SHOW(record.ssi_status);
    SHOW(record.ssi_int);
    SHOW(status_of(child));
  }
}

const Scenarios kScenarios{
    {"timer-signals", timer_signals}, {"deleted-timers", deleted_timers}, {"childs-signal", childs_signal}};

}  // namespace
