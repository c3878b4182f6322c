#pragma once

#include "cluster/local_cluster.h"
#include "cluster/process.h"

namespace keel::cluster {

// Adds the time and the writes of a daemon and its runners, from /proc. Runners that have ended count too.
void add_work(const Process& daemon, Usage& usage);

// Their memory beyond the guests'. This is slow, as the kernel walks each runner's page tables.
uint64_t overhead_bytes(const Process& daemon);

}  // namespace keel::cluster
