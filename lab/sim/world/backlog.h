// Work that takes simulated time. A fault that slows it is not over while some of it is still waiting.
#pragma once

#include <map>

#include "sim/simulation.h"

namespace keel::sim {

class Backlog {
 public:
  void add(Simulation& sim, Duration delay, Action work) {
    const Key key{sim.now() + delay, ++added_};
    waiting_.emplace(key, std::move(work));
    sim.after(delay, [this, key] { finish(key); });
  }

  // Does all of it at once, in the order in which it was due.
  void hurry(Simulation& sim) {
    for (const auto& [key, work] : waiting_) sim.after(0ns, [this, due = key] { finish(due); });
  }

 private:
  using Key = std::pair<Duration, uint64_t>;

  void finish(const Key& key) {
    if (const auto work = waiting_.extract(key)) work.mapped()();
  }

  std::map<Key, Action> waiting_;
  uint64_t added_ = 0;
};

}  // namespace keel::sim
