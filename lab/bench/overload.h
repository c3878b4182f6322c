// How the cluster bore more instructions than it could decide.
#pragma once

#include "bench/checks.h"

namespace keel::bench {

// All but the first are of the seconds in which clearly more were due than it ever decided in one.
struct Overload {
  uint64_t best_per_s = 0;
  std::optional<double> times;         // The most that were due, over the best.
  std::optional<double> goodput_kept;  // The fewest that were decided, over the best.
  // The waits of the instructions that were due from 3 s after the last of those was decided.
  std::vector<Seconds> after_backlog;
};

Overload measure_overload(const History& history, const DecisionTimes& decided);

}  // namespace keel::bench
