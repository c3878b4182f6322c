// The verdict on a history, and its figures. docs/internals/bench.md describes each key.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/history.h"

namespace keel::bench {

using Report = nlohmann::ordered_json;

// `passed` is true if no promise was broken and every limit held. A figure with nothing behind it is null.
Report judge(const History& history, bool with_series = false);

// Null if there are no values.
Report percentile_ms(const std::vector<Seconds>& values, double share);

std::string report_text(const Report& report);

// The faults, bursts and events of a run in order of time: those of one VM and its hosts, or all.
Result<std::string> timeline_text(const History& history, std::string_view label);

}  // namespace keel::bench
