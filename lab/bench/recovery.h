// How VMs came through the faults and moves of a run.
#pragma once

#include "bench/checks.h"
#include "bench/placements.h"

namespace keel::bench {

inline constexpr std::array<std::string_view, 6> kPhases{"detect", "claim",  "fence",
                                                         "settle", "resume", "output"};

// What one fault of hosts did.
struct Blow {
  const FaultRecord* fault = nullptr;  // In the history.
  std::vector<Seconds> primary_outages;
  Seconds reprotection = 0;
  Seconds silence = 0;  // The longest, of any VM with a replica on its hosts.
};

struct Recovery {
  std::vector<Blow> blows;
  std::vector<Seconds> outages;          // For each fault, of each VM with a replica on its hosts.
  std::vector<Seconds> primary_outages;  // Those among them whose VM then failed over.
  std::vector<Seconds> backlogs;         // From the end of each of those until all that waited was decided.
  std::vector<Seconds> reprotections;
  std::array<std::vector<Seconds>, kPhases.size()> phases;
  uint64_t failovers = 0;
  uint64_t needless_failovers = 0;
  uint64_t lease_requests = 0;  // After the worst fault.

  std::vector<Seconds> move_gaps;  // Of the moves that no fault hit.
  std::vector<Seconds> drain_gaps;
  std::vector<Seconds> drains;
};

// Adds a violation for each VM that had its quorums and was not back within the 3 s promised.
Recovery measure_recovery(const History& history, const DecisionTimes& decided, const Placements& placements,
                          Findings& findings);

}  // namespace keel::bench
