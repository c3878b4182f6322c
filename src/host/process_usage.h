// What this process and its children, the runners, cost the machine.
#pragma once

#include <cstdint>

namespace keel::host {

struct ProcessUsage {
  double daemon_cpu_s = 0;
  double guests_cpu_s = 0;     // Those that have ended too.
  uint64_t daemon_memory = 0;  // Resident bytes, without page cache.
  uint64_t guests_memory = 0;
  uint64_t disk_written = 0;
  uint64_t disk_read = 0;
};

// Reads /proc, so it is not for the core thread.
ProcessUsage measure_process_usage();

}  // namespace keel::host
