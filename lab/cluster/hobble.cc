#include "cluster/hobble.h"

#include <sys/ptrace.h>

#include <condition_variable>
#include <csignal>
#include <cstring>
#include <future>

namespace keel::cluster {
namespace {

constexpr Duration kPeriod = 100ms;  // That of a cgroup's CPU limit.

void sleep_until_stopped(const std::stop_token& stop, Duration most) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, most, [] { return false; });
}

void starve(const std::stop_token& stop, const Process& process, double awake) {
  const auto running = std::chrono::round<Duration>(kPeriod * awake);
  while (!stop.stop_requested()) {
    process.signal_daemon(SIGSTOP);
    sleep_until_stopped(stop, kPeriod - running);
    process.signal_daemon(SIGCONT);
    sleep_until_stopped(stop, running);
  }
}

// A signal stops all of a process's threads, and only a tracer can stop one. The kernel lets it go when the
// tracing thread ends.
void hang(const std::stop_token& stop, pid_t thread, std::promise<Result<>> held) {
  if (ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) != 0 ||
      ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr) != 0)
    return held.set_value(fail(Errc::io, "cannot stop the daemon's main thread: {}", std::strerror(errno)));
  held.set_value({});
  while (!stop.stop_requested()) sleep_until_stopped(stop, 1h);
}

}  // namespace

Result<std::unique_ptr<Hobble>> Hobble::start(const Process& process, Hindrance hindrance) {
  std::unique_ptr<Hobble> hobble(new Hobble(hindrance));
  const pid_t daemon = process.pid();  // From here on, Process only reads what it knows of the daemon.
  if (!hindrance.hangs) {
    hobble->thread_ = std::jthread(starve, std::cref(process), hindrance.awake);
    return hobble;
  }
  std::promise<Result<>> held;
  std::future<Result<>> outcome = held.get_future();
  hobble->thread_ = std::jthread(hang, daemon, std::move(held));
  KEEL_TRY(outcome.get());
  return hobble;
}

}  // namespace keel::cluster
