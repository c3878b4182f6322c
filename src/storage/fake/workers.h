// Workers with no threads and a clock of their own, for the store's own tests.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <utility>
#include <vector>

#include "storage/workers.h"

namespace keel::storage {

// Runs tasks and callbacks one at a time, in a seeded order that keeps just what Workers promises.
class FakeWorkers final : public Workers {
 public:
  explicit FakeWorkers(uint64_t seed) : random_(seed) {}

  void run(Crew crew, Task task, Task then) override {
    if (crew == hung_crew_) return hung_.push_back({std::move(task), std::move(then)});
    const uint64_t line = crew != Crew::background ? kCrews + lines_made_++ : static_cast<uint64_t>(crew);
    lines_[2 * line].emplace_back([this, line, task = std::move(task), then = std::move(then)] {
      task();
      lines_[2 * line + 1].push_back(then);
    });
  }

  // The crew's tasks wait from now until `release`, which says how many there were.
  void hang(Crew crew) { hung_crew_ = crew; }
  size_t release() {
    const Crew crew = std::exchange(hung_crew_, std::nullopt).value();
    for (const auto& [task, then] : hung_) run(crew, task, then);
    return std::exchange(hung_, {}).size();
  }

  // Adds to what `now` says, so that writes can seem to take time. It makes no timer due.
  std::function<Duration()> time_in_tasks = [] { return Duration(); };

  Time now() override { return Time(now_ + time_in_tasks()); }
  void after(Duration delay, Task then) override { timers_.emplace(now_ + delay, std::move(then)); }

  // Runs one task or callback, or else a timer that is due within `patience`. False if there is none.
  bool step(Duration patience = 10ms) {
    const bool timer_due = !timers_.empty() && timers_.begin()->first <= now_ + patience;
    if (timer_due && (lines_.empty() || random_() % 8 == 0)) {
      auto timer = timers_.extract(timers_.begin());
      now_ = timer.key();
      timer.mapped()();
      return true;
    }
    if (lines_.empty()) return false;
    const auto line = std::next(lines_.begin(), static_cast<ptrdiff_t>(random_() % lines_.size()));
    const Task next = std::move(line->second.front());
    line->second.pop_front();
    if (line->second.empty()) lines_.erase(line);
    next();
    return true;
  }

 private:
  std::mt19937_64 random_;
  std::map<uint64_t, std::deque<Task>> lines_;  // Each keeps its order: a crew's tasks, or its callbacks.
  uint64_t lines_made_ = 0;
  std::multimap<Duration, Task> timers_;
  Duration now_{};
  std::optional<Crew> hung_crew_;
  std::vector<std::array<Task, 2>> hung_;
};

}  // namespace keel::storage
