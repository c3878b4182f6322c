// Puts a workload's bursts and faults on the timeline.
#pragma once

#include "bench/host_faults.h"
#include "bench/operations.h"

namespace keel::bench {

class Script {
 public:
  explicit Script(Stage& stage);

  // Fails for a fault that this cluster cannot suffer.
  static Result<> can_run(const Site& site, const Workload& workload);
  // How long before the end of warm-up it must start.
  static Seconds lead_time(const Workload& workload);

  HostFaults& host_faults() { return host_faults_; }
  Operations& operations() { return operations_; }
  // Whether every fault that has begun has also healed, and every operation has ended.
  bool calm() const { return host_faults_.active() + operations_.active() == 0; }

  size_t open_bursts() const { return open_bursts_; }
  // Once the generator has stopped.
  std::vector<BurstRecord> bursts() const { return {bursts_.begin(), bursts_.end()}; }

 private:
  void burst(const BurstPlan& plan, Seconds at);
  void schedule_with_copy(const FaultPlan& plan);
  void schedule_store_restore(const FaultPlan& plan);
  void when_copied(const FaultPlan& plan, const std::shared_ptr<Copies>& copies, const Timeline::Step& step);
  Result<> fire(const FaultPlan& plan);
  Result<std::vector<Names>> resolve(const Target& target);

  Stage& stage_;
  Operations operations_;
  HostFaults host_faults_;
  std::deque<BurstRecord> bursts_;
  std::atomic<size_t> open_bursts_ = 0;
};

}  // namespace keel::bench
