#pragma once

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "net/timer.h"

namespace keel::vm {

// Lets a busy host wake its sleeping guests together. Each then takes several inputs for one wake-up and
// one checkpoint, and their checkpoints share messages and syncs. See
// journal/decisions/cost/waking-guests-together.md.
class WakeUps {
 public:
  // `load` gives the share of the time in which the executor has lately had work.
  WakeUps(const Executor& executor, std::function<double()> load)
      : load_(std::move(load)), timer_(executor) {}

  static constexpr Duration delay_at(double load) {
    constexpr double kBusy = 0.5;
    constexpr double kFull = 0.9;
    constexpr Duration kLongest = 8ms;
    return std::chrono::round<Duration>(kLongest * std::clamp((load - kBusy) / (kFull - kBusy), 0.0, 1.0));
  }

  bool are_gathered() const { return delay_at(load_()) > Duration{}; }

  // How long an output waits for those of the other inputs, unless its guest is done with them sooner.
  Duration linger() const { return delay_at(load_()) / 2; }

  void add(std::function<void()> wake) {
    gathered_.push_back(std::move(wake));
    if (gathered_.size() > 1) return;
    timer_.after(delay_at(load_()), [this] {
      for (const auto& each : std::exchange(gathered_, {})) each();
    });
  }

 private:
  const std::function<double()> load_;
  std::vector<std::function<void()>> gathered_;
  Timer timer_;
};

}  // namespace keel::vm
