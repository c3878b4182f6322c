// Runs a range of seeds in worker processes, so that a crash or a hang fails one seed and no more.
#pragma once

#include "sim/trial.h"

namespace keel::sim {

struct Sweep {
  uint64_t first = 1;
  uint64_t count = 0;
  uint64_t step = 1;
  size_t jobs = 1;
  uint64_t max_failures = UINT64_MAX;  // No seed starts after this many have failed.
  std::function<Verdict(uint64_t seed)> trial;
};

struct SweepResult {
  uint64_t seeds = 0;
  uint64_t failures = 0;
  Counters counters;
};

// Prints a line for each failure as it is found. The caller must have only one thread.
SweepResult run_sweep(const Sweep& sweep);

}  // namespace keel::sim
