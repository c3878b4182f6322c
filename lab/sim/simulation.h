// The core of one run: true time, the queue of what happens next, the only source of randomness, and the
// verdict. Everything in the simulator runs on one thread.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <queue>
#include <string>
#include <vector>

#include "sim/counters.h"
#include "sim/random.h"

namespace keel::sim {

using Action = std::function<void()>;
using Tracer = std::function<void(std::string_view line)>;

class Simulation {
 public:
  Simulation(uint64_t seed, Tracer tracer) : random(seed), tracer_(std::move(tracer)) {}

  Duration now() const { return now_; }  // Since the run began. No host can read this.
  void after(Duration delay, Action action);

  // Both stop early at a failure. `run_until` returns whether `reached` came true in time.
  void run_for(Duration span);
  bool run_until(const std::function<bool()>& reached, Duration limit);

  // Only the first failure is kept: the later ones are its echoes.
  template <class... Args>
  void fail(fmt::format_string<Args...> format, Args&&... args) {
    record_failure(fmt::format(format, std::forward<Args>(args)...));
  }
  bool failed() const { return !failure_.empty(); }
  const std::string& failure() const { return failure_; }

  bool tracing() const { return static_cast<bool>(tracer_); }
  template <class... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) {
    if (tracer_) tracer_(stamped(fmt::format(format, std::forward<Args>(args)...)));
  }

  Random random;
  Counters counters;

 private:
  struct Due {
    Duration at;
    uint64_t order;
    size_t slot;

    auto operator<=>(const Due&) const = default;
  };

  bool step(Duration end);
  void record_failure(const std::string& what);
  std::string stamped(std::string_view text) const;

  Tracer tracer_;
  Duration now_{};
  uint64_t scheduled_ = 0;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> queue_;
  std::vector<Action> actions_;  // Apart from the queue, so that sifting moves no closures.
  std::vector<size_t> free_slots_;
  std::string failure_;
};

}  // namespace keel::sim
