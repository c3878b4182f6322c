#pragma once

#include "bench/generator.h"
#include "bench/meter.h"
#include "bench/targets.h"
#include "bench/timeline.h"

namespace keel::bench {

// The parts of a run that whatever disturbs it works with, on the timeline's thread.
struct Stage {
  const Workload& workload;
  const Site& site;
  const Names& vm_names;
  Timeline& timeline;
  Generator& generator;
  Watcher& watcher;
  Meter& meter;
  Targets targets;
  std::deque<FaultRecord> faults;  // Each stays where it is.

  Seconds now() const { return timeline.clock().now(); }
  void tell(std::string_view what) const { progress(fmt::format("{:8.2f} s  {}", now(), what)); }
  // A fault without an end lasts until arrivals stop.
  Seconds end_of(const FaultPlan& plan, Seconds start) const {
    return plan.length == kNever ? std::max(workload.duration, start) : start + plan.length;
  }
};

}  // namespace keel::bench
