// Injects the faults of hosts into a local cluster, records them, and heals each in its time.
#pragma once

#include "bench/stage.h"

namespace keel::bench {

// Copies of hosts' disks, for a rollback.
struct Copies {
  std::map<std::string, cluster::SnapshotId> of;
  Seconds taken = kNever;  // When the last of them was complete.
};

class HostFaults {
 public:
  explicit HostFaults(Stage& stage) : stage_(stage), random_(load::mix(stage.workload.seed, 5)) {}

  // Fails for one that the cluster cannot suffer.
  static Result<> can_inject(const Site& site, const FaultPlan& plan);

  // `groups` is the resolved target. A rollback needs `copies` of all of it, and uses them up.
  Result<> inject(const FaultPlan& plan, const std::vector<Names>& groups,
                  const std::shared_ptr<Copies>& copies = {});
  // Fills the result in from the timeline, one server after another.
  std::shared_ptr<Copies> copy_disks(Names servers);
  void discard(Copies& copies);

  size_t active() const { return active_; }

 private:
  Result<std::vector<Names>> sides(const FaultPlan& plan, const std::vector<Names>& groups);
  Result<> strike(const FaultPlan& plan, const Names& servers, std::vector<Names> sides,
                  const std::shared_ptr<Copies>& copies);
  void probe_after(const FaultRecord& fault);
  void copy_next(Names servers, const std::shared_ptr<Copies>& copies);

  Stage& stage_;
  load::Random random_;
  size_t active_ = 0;  // Faults not yet healed, and copies not yet taken.
};

}  // namespace keel::bench
