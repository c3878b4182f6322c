// Scenarios in which a wait must end for the right process, and for it alone.
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <csignal>

#include "native_processes.h"

namespace {

bool polls_readable(int file) {
  pollfd entry{file, POLLIN};
  return poll(&entry, 1, 0) == 1;
}

bool selects_readable(int file) {
  fd_set set{};
  FD_SET(file, &set);
  timeval no_time{};
  return select(file + 1, &set, nullptr, nullptr, &no_time) == 1;
}

void workers_signal(uint64_t) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGUSR1);
  sigprocmask(SIG_BLOCK, &set, nullptr);
  const int signals = signalfd(-1, &set, 0);
  const int epoll = epoll_create1(0);
  epoll_event event{EPOLLIN | EPOLLET};
  epoll_ctl(epoll, EPOLL_CTL_ADD, signals, &event);
  const auto look = [&] {
    SHOW(polls_readable(signals));
    SHOW(selects_readable(signals));
    SHOW(polls_readable(epoll));
    SHOW(epoll_wait(epoll, &event, 1, 0));
  };
  const Gate up;
  const Gate down;
  const pid_t worker = start_child([&] {
    raise(SIGUSR1);
    up.open();
    down.pass();
    SHOW(polls_readable(signals));
  });
  up.pass();
  look();
  raise(SIGUSR1);
  look();
  down.open();
  SHOW(status_of(worker));
}

// It moves them all to where they are.
int64_t waiters_at(void* word) { return syscall(SYS_futex, word, FUTEX_REQUEUE, 0, INT32_MAX, word); }

// The first worker is woken for the mutex, and killed before it can run.
void killed_at_mutex(uint64_t) {
  auto* mutex = static_cast<pthread_mutex_t*>(
      mmap(nullptr, sizeof(pthread_mutex_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  for (int round = 0; round < 12; ++round) {
    pthread_mutex_init(mutex, &kind);
    pthread_mutex_lock(mutex);
    std::array<pid_t, 2> workers{};
    for (int started = 0; started < 2; ++started) {
      workers[started] = start_child([&] {
        alarm(20);
        if (pthread_mutex_lock(mutex) == EOWNERDEAD) pthread_mutex_consistent(mutex);
        pthread_mutex_unlock(mutex);
      });
      while (waiters_at(mutex) <= started) usleep(1000);
    }
    pthread_mutex_unlock(mutex);
    kill(workers[0], SIGKILL);
    status_of(workers[0]);
    if (const int status = status_of(workers[1])) return show("second", status);
  }
}

// They are due again before the last has been served.
void unread_timers(uint64_t) {
  const itimerspec often{{0, 10'000}, {0, 10'000}};
  int last = -1;
  for (int i = 0; i < 900; ++i)
    timerfd_settime(last = timerfd_create(CLOCK_MONOTONIC, 0), 0, &often, nullptr);
  for (volatile int64_t count = 0; count < 20'000'000;) count = count + 1;
  for (int i = 0; i < 1000; ++i) getppid();
  uint64_t expiries = 0;
  SHOW(read(last, &expiries, sizeof expiries));
  SHOW(expiries > 1);
}

void select_by_limit(uint64_t) {
  struct {
    fd_set set;
    std::array<char, 8192> neighbour;
  } memory{};
  memory.neighbour.fill(-1);
  std::array<int, 2> ends{};
  pipe(ends.data());
  write(ends[1], "", 1);
  FD_SET(ends[0], &memory.set);
  SHOW(select(65'536, &memory.set, nullptr, nullptr, nullptr));
  SHOW(memory.neighbour[0]);
  FD_SET(60, &memory.set);
  SHOW(select(65'536, &memory.set, nullptr, nullptr, nullptr));
}

const Scenarios kScenarios{{"workers-signal", workers_signal},
                           {"killed-at-mutex", killed_at_mutex},
                           {"unread-timers", unread_timers},
                           {"select-by-limit", select_by_limit}};

}  // namespace
