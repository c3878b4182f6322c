// Draws faults from the seed for the whole of a run, about 800 in half an hour, several at a time.
//
// It stays within what Keel promises to survive: one thing at a time is emptied, put back or cloned, a disk
// or the lease store, until every VM has been repaired.
#pragma once

#include "bench/script.h"

namespace keel::bench {

class Chaos {
 public:
  Chaos(Stage& stage, Script& script);

  // workloads/chaos.toml, which is built in.
  static Result<Workload> default_workload();
  static Result<> can_run(const Site& site);

 private:
  Result<> step();
  FaultKind draw_kind();
  FaultPlan draw(FaultKind kind);
  Target draw_target();
  Result<> inject(const FaultPlan& plan);
  Result<> lose_data(FaultPlan plan);
  Result<> use_copy(FaultPlan plan, const std::string& host, const std::shared_ptr<Copies>& copies);
  Result<> lose_store(FaultPlan plan, const std::shared_ptr<Copies>& copies);
  bool repaired() const;

  Stage& stage_;
  Script& script_;
  load::Random random_;
  bool copying_ = false;  // A copy has been begun, and not yet used.
};

}  // namespace keel::bench
