// What the bench can do to any cluster through its APIs: moves, drains, stalls of the bank and rebuilds.
#pragma once

#include "bench/stage.h"

namespace keel::bench {

class Operations {
 public:
  explicit Operations(Stage& stage) : stage_(stage) {}
  // Uncordons what a run that ended early has left drained.
  ~Operations();

  // A refusal is tried again until arrivals stop, and then ends the run; unless `optional`, when it is let
  // be.
  Result<> move(VmIndex vm, bool other_host, bool optional);
  void drain(const FaultPlan& plan, const std::string& host, bool replicas_too);
  Result<> stall(const FaultPlan& plan);
  // What an operator does about a restored or emptied lease store. `fault` heals when that has succeeded.
  void rebuild_store(FaultRecord& fault, const std::string& last_refusal = {});

  size_t active() const { return active_; }
  bool moving(VmIndex vm) const { return std::ranges::count(moving_, vm) > 0; }

 private:
  // Asks on another thread, as an answer can take seconds, and goes on from the timeline.
  void ask(std::string method, std::string target, std::function<Result<>(const Result<Json>&)> then);
  void ask_until_done(const std::string& target, const std::function<void()>& then);
  Result<> retry_move(VmIndex vm, bool other_host, bool optional, const Error& why);
  void follow_move(FaultRecord& record);
  void end_move(const FaultRecord& record);
  void set_probes(const FaultRecord& record, Seconds period, bool on);

  Stage& stage_;
  size_t active_ = 0;
  std::vector<VmIndex> moving_;
  Seconds stalled_until_ = -kNever;
  std::vector<std::shared_ptr<ApiClient>> idle_clients_;
  size_t clients_ = 0;
};

}  // namespace keel::bench
