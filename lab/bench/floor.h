// What the machine itself allows, to set beside Keel's figures.
#pragma once

#include <filesystem>

#include "bench/workload.h"

namespace keel::bench {

// The p99, in milliseconds, of a loopback round trip with one 4 KiB durable write in `directory`.
Result<double> measure_floor(const std::filesystem::path& directory);

}  // namespace keel::bench
