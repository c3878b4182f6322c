#include "sim/sweep.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <map>
#include <memory>
#include <span>

namespace keel::sim {
namespace {

// Of processor time, so that a busy machine fails no seed. A seed needs a thousandth of it.
constexpr itimerval kHangLimit{.it_value = {.tv_sec = 60}};

struct Tally {
  std::atomic<uint64_t> started;
  std::atomic<uint64_t> finished;
  std::atomic<uint64_t> failures;
};

struct Desk {
  uint64_t seed = 0;  // The one that its worker is running.
  Counters counters;
};

// Zeroed memory that a fork does not copy.
template <class T>
std::shared_ptr<T[]> shared_array(size_t count) {
  const size_t size = count * sizeof(T);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  KEEL_ASSERT(memory != MAP_FAILED);
  return {static_cast<T*>(memory), [size](T* array) { munmap(array, size); }};
}

void report(Tally& tally, uint64_t seed, std::string_view failure) {
  ++tally.finished;
  if (failure.empty()) return;
  ++tally.failures;
  fmt::print("seed {}: {}\n", seed, failure);
  std::fflush(stdout);
}

pid_t start_worker(const Sweep& sweep, Tally& tally, Desk& desk) {
  std::fflush(stdout);
  const pid_t worker = fork();
  KEEL_ASSERT(worker >= 0);
  if (worker != 0) return worker;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (uint64_t index = 0; tally.failures < sweep.max_failures && (index = tally.started++) < sweep.count;) {
    desk.seed = sweep.first + index * sweep.step;
    setitimer(ITIMER_VIRTUAL, &kHangLimit, nullptr);
    const Verdict verdict = sweep.trial(desk.seed);
    desk.counters.add(verdict.counters);
    report(tally, desk.seed, verdict.failure);
  }
  _exit(0);
}

std::string cause_of_death(int status) {
  if (!WIFSIGNALED(status)) return fmt::format("the process exited with status {}", WEXITSTATUS(status));
  if (WTERMSIG(status) == SIGVTALRM) return "the process hung";
  return fmt::format("the process died: {}", strsignal(WTERMSIG(status)));
}

}  // namespace

SweepResult run_sweep(const Sweep& sweep) {
  const auto tally = shared_array<Tally>(1);
  const auto desks = shared_array<Desk>(sweep.jobs);
  std::map<pid_t, Desk*> workers;
  for (Desk& desk : std::span(desks.get(), sweep.jobs)) workers[start_worker(sweep, tally[0], desk)] = &desk;
  while (!workers.empty()) {
    int status = 0;
    const auto ended = workers.extract(wait(&status));
    if (!ended || status == 0) continue;
    report(tally[0], ended.mapped()->seed, cause_of_death(status));
    workers[start_worker(sweep, tally[0], *ended.mapped())] = ended.mapped();
  }
  SweepResult result{tally[0].finished, tally[0].failures};
  for (const Desk& desk : std::span(desks.get(), sweep.jobs)) result.counters.add(desk.counters);
  return result;
}

}  // namespace keel::sim
