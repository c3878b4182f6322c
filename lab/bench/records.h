// A history as lines of JSON, for questions that the report does not answer.
#pragma once

#include <ostream>

#include "bench/history.h"

namespace keel::bench {

// The run comes first, and then its faults, events and instructions. Times are seconds from the run's origin.
void write_records(const History& history, std::ostream& out);

}  // namespace keel::bench
