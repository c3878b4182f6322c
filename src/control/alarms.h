#pragma once

#include <map>

#include "protocol/ports/ports.h"

namespace keel {

// Runs functions from a later tick. Destroying it drops those still waiting.
class Alarms {
 public:
  explicit Alarms(Clock& clock) : clock_(clock) {}

  void after(Duration wait, std::function<void()> function) {
    waiting_.emplace(clock_.now() + wait, std::move(function));
  }

  void tick() {
    std::vector<std::function<void()>> due;
    for (const Time now = clock_.now(); !waiting_.empty() && waiting_.begin()->first <= now;) {
      due.push_back(std::move(waiting_.extract(waiting_.begin()).mapped()));
    }
    for (const auto& function : due) function();
  }

 private:
  Clock& clock_;
  std::multimap<Time, std::function<void()>> waiting_;
};

}  // namespace keel
