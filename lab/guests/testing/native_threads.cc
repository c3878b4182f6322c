// Scenarios about threads, futexes and signals.
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cfenv>
#include <condition_variable>
#include <csignal>
#include <cstdio>
#include <deque>
#include <future>
#include <thread>
#include <vector>

#include "native.h"

namespace {

using namespace std::chrono_literals;

void handle(int signal, void (*handler)(int, siginfo_t*, void*), int flags = 0) {
  struct sigaction action {};
  action.sa_sigaction = handler;
  action.sa_flags = SA_SIGINFO | flags;
  sigaction(signal, &action, nullptr);
}

sigset_t only(int signal) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, signal);
  return set;
}

std::atomic<int> handled;
void count_signal(int, siginfo_t*, void*) { ++handled; }

// Workers with their own rounding modes and thread-local sums, fed through a short queue.
void workers(uint64_t count) {
  std::mutex mutex;
  std::condition_variable changed;
  std::deque<int> queue;
  bool closed = false;
  const auto work = [&](int mode) {
    thread_local int64_t sum = 0;
    std::fesetround(mode);
    for (std::unique_lock lock(mutex);; queue.pop_front(), changed.notify_all()) {
      changed.wait(lock, [&] { return closed || !queue.empty(); });
      if (queue.empty()) return std::fegetround() == mode ? sum : -1;
      sum += queue.front();
    }
  };
  std::vector<std::future<int64_t>> sums;
  for (uint64_t i = 0; i < count; ++i) sums.push_back(std::async(work, i % 2 == 0 ? FE_UPWARD : FE_DOWNWARD));
  for (int item = 1; item <= 2000; ++item) {
    if (item % 500 == 0) rest();
    std::unique_lock lock(mutex);
    changed.wait(lock, [&] { return queue.size() < 8; });
    queue.push_back(item);
    closed = item == 2000;
    changed.notify_all();
  }
  int64_t total = 0;
  for (auto& sum : sums) total += sum.get();
  SHOW(total);
}

// Neither thread makes a system call, so each gets on only when the other is preempted.
void spinning(uint64_t) {
  std::atomic<int> turn = 0;
  const auto play = [&](int side) {
    for (int round = side; round < 200; round += 2) {
      while (turn != round) {
      }
      ++turn;
    }
  };
  const std::jthread other(play, 1);
  ask_for_move();
  play(0);
}

void many_threads(uint64_t count) {
  std::atomic<uint64_t> sum = 0;
  for (uint64_t i = 0; i < count; i += 50) {
    std::vector<std::jthread> threads;
    for (uint64_t j = i; j < i + 50; ++j)
      threads.emplace_back([&sum, j] { sum += std::vector(1000, j).back(); });
  }
  SHOW(sum);
}

void first_thread_exits(uint64_t) {
  std::thread([first = pthread_self()] {
    SHOW(pthread_join(first, nullptr));
    rest();
  }).detach();
  pthread_exit(nullptr);
}

// Only for a VM: it ends once its clock has leapt.
void two_spin(uint64_t) {
  const auto spin = [end = std::chrono::steady_clock::now() + 1h] {
    while (std::chrono::steady_clock::now() < end) continue;
  };
  const std::jthread other(spin);
  spin();
}

void robust_mutexes(uint64_t) {
  static std::array<pthread_mutex_t, 3> mutexes;
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  for (pthread_mutex_t& mutex : mutexes) SHOW(pthread_mutex_init(&mutex, &kind));
  std::thread([] { pthread_mutex_lock(&mutexes[0]), pthread_mutex_lock(&mutexes[1]); }).join();
  SHOW(pthread_mutex_trylock(&mutexes[0]));
  SHOW(pthread_mutex_trylock(&mutexes[1]));
  pthread_mutex_lock(&mutexes[2]);
  std::thread([] {
    const timespec limit{time(nullptr) + 20, 0};
    SHOW(pthread_mutex_timedlock(&mutexes[2], &limit));
  }).detach();
  rest();
  pthread_exit(nullptr);
}

void futexes(uint64_t) {
  static std::array<uint32_t, 2> words;
  const auto futex = [](int word, int operation, int value, const void* timeout = nullptr, int last = 0) {
    return syscall(SYS_futex, &words.at(word), operation | FUTEX_PRIVATE_FLAG, value, timeout, &words[1],
                   last);
  };
  const timespec soon{0, 30'000'000};
  const auto before = std::chrono::steady_clock::now();
  ask_for_move();
  SHOW(futex(0, FUTEX_WAIT, 0, &soon));
  SHOW(std::chrono::steady_clock::now() - before >= 30ms);
  SHOW(futex(0, FUTEX_WAIT, 1));
  SHOW(futex(0, FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME, 0, &soon, 1));
  SHOW(futex(0, FUTEX_WAIT_BITSET, 0, &soon, 0));

  // Linux may wake a waiter for no reason, which undoes its requeueing. A VM gets no second try.
  int64_t left_behind = 0, other_bits = 0, same_bits = 0, waited = 0;
  for (bool first = true; first || (!in_vm && same_bits == 0); first = false) {
    words[0] = 0;
    auto waiter = std::async([&] { return futex(0, FUTEX_WAIT_BITSET, 0, nullptr, 2); });
    while (futex(0, FUTEX_CMP_REQUEUE, 0, reinterpret_cast<void*>(1)) == 0) sched_yield();
    std::atomic_ref{words[0]}.store(1);  // So that it cannot wait there again after the first wake below.
    if (first) rest();
    left_behind = futex(0, FUTEX_WAKE, 1);
    other_bits = futex(1, FUTEX_WAKE_BITSET, 1, nullptr, 1);
    same_bits = futex(1, FUTEX_WAKE_BITSET, 1, nullptr, 2);
    waited = waiter.get();
  }
  SHOW(left_behind);
  SHOW(other_bits);
  SHOW(same_bits);
  SHOW(waited);
}

void faults(uint64_t) {
  static std::array<char, 65'536> stack;
  static char* page = static_cast<char*>(mmap(nullptr, 8192, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const stack_t alternate{stack.data(), 0, stack.size()};
  sigaltstack(&alternate, nullptr);
  handle(
      SIGSEGV,
      [](int, siginfo_t* info, void*) {
        stack_t now{};
        sigaltstack(nullptr, &now);
        std::printf("%d at %ld, %d\n", info->si_code, static_cast<char*>(info->si_addr) - page, now.ss_flags);
        std::fesetround(FE_UPWARD);
        rest();
        std::ignore = mmap(page, 4096, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
      },
      SA_ONSTACK);
  handle(SIGILL, [](int, siginfo_t*, void* context) {
    greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
    registers[REG_RIP] += 2;
    registers[REG_RAX] = -4096;
    asm volatile("vzeroall");
  });
  *static_cast<volatile char*>(page + 5) = 1;
  munmap(page, 4096);
  *static_cast<volatile char*>(page + 6) = 1;
  SHOW(std::fegetround());

  int64_t changed = 0;
  int kept = 0;
  asm volatile("vpcmpeqb %%ymm9, %%ymm9, %%ymm9; ud2; vpmovmskb %%ymm9, %1"
               : "=a"(changed), "=d"(kept)
               :
               : "xmm9");
  std::printf("%ld %x\n", changed, kept);
  const sigset_t segv = only(SIGSEGV);
  sigprocmask(SIG_BLOCK, &segv, nullptr);
  *static_cast<volatile char*>(page + 4096) = 1;
}

// The processor traps after each instruction, also on the way into a device call and out of it.
void stepping(uint64_t) {
  handle(SIGTRAP, count_signal);
  ask_for_move();
  __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() | 1 << 8);
  wait_for_move();
  const int before = handled;
  asm volatile("nop; nop; nop");
  const int after = handled;
  __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() & ~(1 << 8));
  SHOW(after - before >= 3);
}

void masks(uint64_t) {
  handle(SIGUSR1, count_signal);
  handle(SIGRTMIN, [](int, siginfo_t* info, void*) { SHOW(info->si_value.sival_int); });
  sigset_t set = only(SIGUSR1);
  sigaddset(&set, SIGRTMIN);
  sigaddset(&set, SIGUSR2);
  sigprocmask(SIG_BLOCK, &set, nullptr);
  for (int i = 1; i <= 3; ++i) {
    kill(getpid(), SIGUSR1);
    sigqueue(getpid(), SIGRTMIN, {i});
  }
  rest();
  sigset_t seen;
  sigpending(&seen);
  SHOW(sigismember(&seen, SIGUSR1));
  sigemptyset(&seen);
  sigaddset(&seen, SIGRTMIN);
  SHOW(sigsuspend(&seen));
  SHOW(handled);
  sigprocmask(SIG_BLOCK, nullptr, &seen);
  SHOW(sigismember(&seen, SIGUSR1));

  const sigset_t second = only(SIGUSR2);
  const timespec soon{0, 1'000'000};
  SHOW(sigtimedwait(&second, nullptr, &soon));
  auto taker = std::async([&] { return sigwaitinfo(&second, nullptr); });
  kill(getpid(), SIGUSR2);
  SHOW(taker.get());
  sigprocmask(SIG_UNBLOCK, &set, nullptr);
  handle(SIGTERM, count_signal, SA_RESETHAND);
  raise(SIGTERM);
  SHOW(handled);
  raise(SIGTERM);
}

void signal_file(uint64_t) {
  const sigset_t set = only(SIGALRM);
  sigprocmask(SIG_BLOCK, &set, nullptr);
  pollfd entry{signalfd(-1, &set, SFD_NONBLOCK), POLLIN, 0};
  signalfd_siginfo info{};
  SHOW(read(entry.fd, &info, sizeof info));
  ask_for_move();
  ualarm(100'000, 0);
  SHOW(poll(&entry, 1, -1));
  SHOW(read(entry.fd, &info, sizeof info));
  SHOW(info.ssi_signo);
  SHOW(poll(&entry, 1, 0));
}

void interrupted(uint64_t) {
  static std::array<int, 2> ends;
  SHOW(pipe(ends.data()));
  const itimerval often{{0, 5000}, {0, 5000}};
  handle(SIGALRM, count_signal);
  setitimer(ITIMER_REAL, &often, nullptr);
  char byte = 0;
  SHOW(read(ends[0], &byte, 1));
  timespec time{100, 0};
  SHOW(nanosleep(&time, &time));
  SHOW(time.tv_sec > 50);
  SHOW(pause());
  ask_for_move();
  handle(
      SIGALRM, [](int, siginfo_t*, void*) { std::ignore = ++handled == 20 && write(ends[1], "!", 1) == 1; },
      SA_RESTART);
  handled = 0;
  SHOW(read(ends[0], &byte, 1));
  SHOW(nanosleep(&time, &time));
  for (handled = 100; handled < 103;) {  // A handler also interrupts a loop with no system call.
  }
  alarm(100);
  SHOW(alarm(0) > 50);
}

void cancelled(uint64_t) {
  pthread_t thread{};
  pthread_create(
      &thread, nullptr,
      [](void*) -> void* {
        for (;;) pause();
      },
      nullptr);
  rest();
  pthread_cancel(thread);
  void* result = nullptr;
  pthread_join(thread, &result);
  SHOW(result == PTHREAD_CANCELED);
}

void timer_thread(uint64_t) {
  static std::promise<int> fired;
  sigevent event{.sigev_value = {7}, .sigev_notify = SIGEV_THREAD};
  event.sigev_notify_function = [](sigval value) { fired.set_value(value.sival_int); };
  timer_t timer{};
  SHOW(timer_create(CLOCK_MONOTONIC, &event, &timer));
  itimerspec setting{{}, {0, 50'000'000}};
  SHOW(timer_settime(timer, 0, &setting, nullptr));
  rest();
  SHOW(fired.get_future().get());
  SHOW(timer_gettime(timer, &setting) + setting.it_value.tv_nsec);
  SHOW(timer_delete(timer));
}

[[gnu::noinline]] void crash_in_a_thread(volatile int* nowhere) { *nowhere = 1; }

void thread_crash(uint64_t) { std::thread(crash_in_a_thread, nullptr).join(); }

const Scenarios kScenarios{{"thread-crash", thread_crash},
                           {"workers", workers},
                           {"spinning", spinning},
                           {"many-threads", many_threads},
                           {"first-thread-exits", first_thread_exits},
                           {"two-spin", two_spin},
                           {"robust-mutexes", robust_mutexes},
                           {"futexes", futexes},
                           {"faults", faults},
                           {"stepping", stepping},
                           {"masks", masks},
                           {"signal-file", signal_file},
                           {"interrupted", interrupted},
                           {"cancelled", cancelled},
                           {"timer-thread", timer_thread}};

}  // namespace
