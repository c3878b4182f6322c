// Injects the faults of hosts into a local cluster, records them, and heals each in its time.
#pragma once

#include "bench/operations.h"

namespace keel::bench {

// Copies of servers' disks, for a rollback, a clone or a restore of the lease store.
struct Copies {
  std::map<std::string, cluster::SnapshotId> of;
  Seconds taken = kNever;  // When the last of them was complete.
};

class HostFaults {
 public:
  HostFaults(Stage& stage, Operations& operations)
      : stage_(stage), operations_(operations), random_(load::mix(stage.workload.seed, 5)) {}

  // Fails for one that the cluster cannot suffer.
  static Result<> can_inject(const Site& site, const FaultPlan& plan);

  // `groups` is the resolved target. A rollback or a clone needs `copies` of all of it, and uses them up.
  Result<> inject(const FaultPlan& plan, const std::vector<Names>& groups,
                  const std::shared_ptr<Copies>& copies = {});
  // Empties the lease store, or puts `copies` back. It runs on like that until the fault's end, and is then
  // rebuilt.
  Result<> lose_store(const FaultPlan& plan, const std::shared_ptr<Copies>& copies = {});
  // Each fills its result in from the timeline: the first one server after another, the second all at once.
  std::shared_ptr<Copies> copy_disks(const Names& servers);
  std::shared_ptr<Copies> copy_store();
  void discard(Copies& copies);

  size_t active() const { return active_; }

 private:
  Result<std::vector<Names>> sides(const FaultPlan& plan, const std::vector<Names>& groups);
  Result<> strike(const FaultPlan& plan, const Names& servers, std::vector<Names> sides,
                  const std::shared_ptr<Copies>& copies);
  void probe_after(const FaultRecord& fault);
  Result<> end_clone(const std::string& clone, const std::string& host);
  std::shared_ptr<Copies> copy_groups(std::vector<Names> groups);
  void copy_next(std::vector<Names> groups, const std::shared_ptr<Copies>& copies);

  Stage& stage_;
  Operations& operations_;
  load::Random random_;
  bool reviving_ = false;
  size_t active_ = 0;  // Faults not yet healed, and copies not yet taken.
};

}  // namespace keel::bench
