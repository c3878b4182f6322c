#pragma once

#include <map>
#include <thread>

#include "bench/clocks.h"

namespace keel::bench {

// Steps to take at set times, one after another, on the thread that calls `run_until`.
class Timeline {
 public:
  // Anything that can be called, and gives nothing or a Result<>.
  class Step {
   public:
    template <std::invocable Function>
      requires(!std::is_same_v<Function, Step>)
    Step(Function function)
        : function_([function = std::move(function)]() -> Result<> {
            if constexpr (std::is_void_v<decltype(function())>) {
              function();
              return {};
            } else {
              return function();
            }
          }) {}

    Result<> take() const { return function_(); }

   private:
    std::function<Result<>()> function_;
  };

  explicit Timeline(RunClock clock) : clock_(clock) {}

  const RunClock& clock() const { return clock_; }
  void at(Seconds time, Step step) { steps_.emplace(time, std::move(step)); }
  void after(Seconds delay, Step step) { at(clock_.now() + delay, std::move(step)); }

  // From `from` on, for good.
  void every(Seconds from, Seconds period, const Step& step) {
    at(from, [=, this] {
      every(std::max(from + period, clock_.now()), period, step);
      return step.take();
    });
  }

  // As soon as `ready` holds, which is asked after `first` and then every `period`.
  void when(Seconds period, const std::function<bool()>& ready, const Step& step, Seconds first = 0) {
    after(first, [=, this]() -> Result<> {
      if (ready()) return step.take();
      when(period, ready, step, period);
      return {};
    });
  }

  // Ends early at the first step that fails. `done` is asked at least every few milliseconds.
  Result<> run_until(const std::function<bool()>& done) {
    constexpr Seconds kLongestSleep = 0.01;
    for (;;) {
      const Seconds now = clock_.now();
      const Seconds next = steps_.empty() ? now + kLongestSleep : steps_.begin()->first;
      if (next <= now) {
        if (Result<> taken = steps_.extract(steps_.begin()).mapped().take(); !taken) return taken;
      } else if (done()) {
        return {};
      } else {
        std::this_thread::sleep_until(clock_.at(std::min(next, now + kLongestSleep)));
      }
    }
  }

 private:
  RunClock clock_;
  std::multimap<Seconds, Step> steps_;
};

}  // namespace keel::bench
