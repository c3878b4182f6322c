#pragma once

#include "cluster/local_cluster.h"
#include "cluster/process.h"

namespace keel::cluster {

// Adds what a daemon and its runners have used, from /proc. Runners that have ended count too.
void add_usage(const Process& daemon, Usage& usage);

}  // namespace keel::cluster
