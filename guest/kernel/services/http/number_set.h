// A set of numbers, kept as runs of consecutive ones.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <set>

namespace keel::kernel {

// It never loses a number. Past its limit it gains some: it fills the narrowest gaps between runs. Those lie
// among the numbers that a counter has passed, while the gaps ahead of counters are wide.
class NumberSet {
 public:
  explicit NumberSet(size_t most_bytes) : most_runs_(most_bytes / sizeof(Run)) {}

  void add(uint64_t number);
  bool contains(uint64_t number) const;

 private:
  struct Run {
    uint64_t first = 0;
    uint64_t last = 0;
  };

  // Joins each run to the one before it if `fills` is true of the gap between them, which it sees in order.
  template <class Predicate>
  void join(Predicate fills);
  void fill_narrowest(size_t gaps);

  size_t most_runs_;
  std::deque<Run> runs_;  // In order, with a gap after each.
  // Numbers enter `runs_` in batches, since one insertion changes all the pages after it.
  std::set<uint64_t> batch_;
};

}  // namespace keel::kernel
