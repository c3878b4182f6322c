// Replaces VMs' programs a batch at a time, and puts the old ones back if a new one does not serve.
#pragma once

#include "cli/apply/going_back.h"
#include "cli/apply/serving.h"

namespace keel::cli {

struct RolloutOptions {
  size_t batch = 0;  // 0 for a tenth of the VMs.
  double watch_s = 5;
  std::optional<double> finish_within_s;  // Without it, no request is ever abandoned.
  bool kill = false;                      // As in RestartOptions.

  RestartOptions manner() const;
  WayBack way_back(const std::vector<Declaration>& declarations) const;
};

// `claim` has been taken, and is left committed or closed unless the rollout is unfinished. The VMs stay in
// `watch` while `then` runs, and go back if one of them fails even then.
Result<> roll_out(Crew& crew, Claim& claim, const Plan& plan, const RolloutOptions& options, Watch& watch,
                  const std::function<Result<>()>& then);
// Ends a rollout that has failed, and gives the command's error. The claim is aborting.
Error take_back(Crew& crew, Claim& claim, const WayBack& way);

}  // namespace keel::cli
