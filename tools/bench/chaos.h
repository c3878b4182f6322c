// Draws faults from the seed for the whole of a run, about 800 in half an hour, several at a time.
//
// It stays within what Keel promises to survive: one emptied or rolled-back disk at a time, until every
// VM has been repaired, and a rollback only to before a position that the host has had time to record.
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
  Result<> lose_disk(FaultPlan plan);
  bool repaired() const;
  bool has_recorded_position(const std::string& host, Seconds since) const;

  Stage& stage_;
  Script& script_;
  load::Random random_;
  std::shared_ptr<Copies> copy_;  // For the next rollback.
};

}  // namespace keel::bench
