// The five checks of docs/bench.md.
#pragma once

#include "bench/history.h"

namespace keel::bench {

struct Findings {
  static constexpr size_t kMostDescribed = 50;

  uint64_t duplicated = 0;
  uint64_t lost = 0;
  uint64_t violations = 0;
  std::vector<std::string> descriptions;

  void describe(std::string_view check, std::string_view subject, std::string_view what);
  void violation(std::string_view check, std::string_view subject, std::string_view what);
};

// When the bank decided the first and the last swap of an instruction.
struct Decided {
  Seconds first = kNever;
  Seconds last = kNever;
};

// By VM, then by instruction.
using DecisionTimes = std::vector<std::vector<Decided>>;

DecisionTimes check(const History& history, Findings& findings);

}  // namespace keel::bench
