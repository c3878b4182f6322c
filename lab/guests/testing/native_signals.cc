// Scenarios for which thread gets a signal, and for what a killed process may still do.
#include <linux/futex.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "native_processes.h"

namespace {

std::atomic<int> taker;

// The first thread sleeps, as Python's does in `join`, while another is running when the signal comes.
void busy_taker(uint64_t) {
  for (const int signal : {SIGTERM, SIGALRM}) std::signal(signal, [](int) { taker = gettid(); });
  for (const int signal : {SIGTERM, SIGALRM}) {
    taker = 0;
    std::atomic<bool> started = false;  // Until then, libc has all signals blocked in the first thread.
    std::thread busy([&] {
      while (!started) continue;
      const itimerval soon{.it_value = {.tv_usec = 20'000}};
      signal == SIGTERM ? kill(getpid(), signal) : setitimer(ITIMER_REAL, &soon, nullptr);
      while (taker == 0) continue;
    });
    started = true;
    busy.join();
    SHOW(taker == gettid());
  }
}

// A worker is killed while one of its threads waits for a job, and the job comes at once.
void killed_reader(uint64_t) {
  for (const int signal : {SIGKILL, SIGTERM}) {
    for (const bool in_thread : {false, true}) {
      std::array<int, 2> queue{};
      socketpair(AF_UNIX, SOCK_STREAM, 0, queue.data());
      char job = 0;
      const Gate started;
      const auto take = [&] {
        started.open();
        recv(queue[0], &job, 1, 0);
      };
      const pid_t worker = start_child([&] { in_thread ? std::thread(take).join() : take(); });
      started.pass();
      poll(nullptr, 0, 50);  // Unlike a sleep, this begins a whole turn in a VM.
      kill(worker, signal);
      // Linux only nearly always ends the worker first, since that runs on another processor.
      siginfo_t end{};
      if (!in_vm) waitid(P_PID, worker, &end, WEXITED | WNOWAIT);
      SHOW(send(queue[1], "j", 1, 0));
      SHOW(status_of(worker));
      SHOW(recv(queue[0], &job, 1, MSG_DONTWAIT));
    }
  }
}

// Only in a VM, for the same reason. The one wake must go to the waiter that lives.
void killed_waiter(uint64_t) {
  auto* words =
      static_cast<int*>(mmap(nullptr, 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::array<pid_t, 2> waiters{};
  for (pid_t& waiter : waiters) {
    const timespec patience{.tv_sec = 10};
    waiter = start_child([&] { _exit(error_of(syscall(SYS_futex, words, FUTEX_WAIT, 0, &patience))); });
    while (syscall(SYS_futex, words, FUTEX_REQUEUE, 0, 1, words + 1) == 0) poll(nullptr, 0, 1);
  }
  kill(waiters[0], SIGKILL);
  syscall(SYS_futex, words + 1, FUTEX_WAKE, 1);
  for (const pid_t waiter : waiters) show("status", status_of(waiter));
}

const Scenarios kScenarios{
    {"busy-taker", busy_taker}, {"killed-reader", killed_reader}, {"killed-waiter", killed_waiter}};

}  // namespace
