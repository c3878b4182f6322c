// Times here are seconds on the run's clock, which reads 0 at the end of warm-up.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <vector>

namespace keel::load {

inline constexpr double kNever = std::numeric_limits<double>::infinity();

// A rate that changes in steps. It is 0 before the first step and from the last one on.
struct Rate {
  struct Step {
    double from = 0;
    double per_s = 0;
  };
  std::vector<Step> steps;

  // The first time by which `amount` has accrued since `time`.
  double after(double time, double amount) const {
    auto next = std::ranges::upper_bound(steps, time, {}, &Step::from);
    for (; next != steps.end(); time = next++->from) {
      const double per_s = next == steps.begin() ? 0 : std::prev(next)->per_s;
      const double room = per_s * (next->from - time);
      if (amount < room) return time + amount / per_s;
      if (per_s > 0) amount -= room;
    }
    return kNever;
  }

  double total() const {
    double sum = 0;
    for (size_t i = 1; i < steps.size(); ++i) sum += steps[i - 1].per_s * (steps[i].from - steps[i - 1].from);
    return sum;
  }
};

// How much of the work that was scheduled after warm-up got done.
struct Work {
  uint64_t scheduled = 0;
  uint64_t done = 0;
};

// Spaces pieces of work evenly along a rate, and keeps count of them.
class Pacer {
 public:
  // `phase`, from 0 to 1, keeps VMs with equal rates from all waking together.
  Pacer(Rate rate, double phase) : rate_(std::move(rate)), due_(rate_.after(-kNever, phase)) {}

  double due() const { return due_; }

  void did(uint32_t amount) {
    if (due_ >= 0) done_ += amount;
    due_ = rate_.after(due_, amount);
  }

  Work work() const {
    Work work{done_, done_};
    for (double due = due_; due != kNever; due = rate_.after(due, 1)) work.scheduled += due >= 0 ? 1 : 0;
    return work;
  }

 private:
  Rate rate_;
  double due_;
  uint64_t done_ = 0;
};

}  // namespace keel::load
