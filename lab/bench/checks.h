// The five checks of docs/internals/bench.md.
#pragma once

#include "bench/history.h"

namespace keel::bench {

struct Findings {
  static constexpr size_t kMostDescribed = 50;

  // Each of these is a proof of a broken promise.
  uint64_t duplicated = 0;
  uint64_t lost = 0;
  uint64_t violations = 0;
  // These only show that the time ran out, as it does when a cluster is overloaded.
  uint64_t undecided = 0;
  uint64_t unanswered = 0;
  uint64_t unsettled = 0;
  std::vector<std::string> descriptions;

  void describe(std::string_view check, std::string_view subject, std::string_view what);
  void violation(std::string_view check, std::string_view subject, std::string_view what);
  bool any() const { return duplicated + lost + violations + undecided + unanswered + unsettled > 0; }
};

// When the bank decided the first and the last swap of an instruction.
struct Decided {
  Seconds first = kNever;
  Seconds last = kNever;
  std::vector<Seconds> steps;  // Those decided so far, if the VM runs chains.
};

// By VM, then by instruction.
using DecisionTimes = std::vector<std::vector<Decided>>;

DecisionTimes check(const History& history, Findings& findings);

}  // namespace keel::bench
