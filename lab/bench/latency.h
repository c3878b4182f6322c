// Times from an instruction's scheduled arrival to the bank's decision, sorted into the report's groups.
// Each step of a chain counts by itself. Probes and warm-up count in none.
#pragma once

#include <map>

#include "bench/checks.h"
#include "bench/placements.h"

namespace keel::bench {

// The least value that `share` of them do not exceed; nothing if there are none.
std::optional<double> percentile(std::vector<double> values, double share);

inline constexpr Seconds kSeriesStep = 0.1;

struct Latencies {
  uint64_t instructions = 0;
  std::vector<Seconds> all;
  std::vector<Seconds> undisturbed;
  std::map<std::string, std::vector<Seconds>> undisturbed_by_class;
  std::vector<Seconds> undisturbed_replies;  // Until the client has its answer.
  std::vector<Seconds> bursting;
  std::vector<Seconds> neighbours;
  std::vector<Seconds> send_lags;
  uint64_t held_back = 0;
  // By the kSeriesStep in which they were due.
  std::map<int64_t, std::vector<Seconds>> series;
  std::map<int64_t, std::vector<Seconds>> undisturbed_series;
};

Latencies measure_latencies(const History& history, const DecisionTimes& decided,
                            const Placements& placements);

}  // namespace keel::bench
