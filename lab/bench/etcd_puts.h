// A yardstick: the same instructions, as plain puts to the leader of a three-member etcd on this machine.
#pragma once

#include "bench/fleet.h"
#include "bench/report.h"

namespace keel::bench {

// Each latency runs from a put's scheduled time to its answer.
Result<Report> measure_etcd_puts(const Workload& workload, cluster::LocalOptions where,
                                 const Cancelled& cancelled);

}  // namespace keel::bench
