// Replaces VMs' programs a batch at a time, and puts the old ones back if a new one does not serve.
#pragma once

#include "cli/apply/plan.h"

namespace keel::cli {

struct RolloutOptions {
  size_t batch = 0;  // 0 for a tenth of the VMs.
  double watch_s = 5;
  std::optional<double> finish_within_s;  // Without it, no request is ever abandoned.
};

// It goes on with one that the VMs' marks show to be unfinished.
Result<> roll_out(Crew& crew, const Plan& plan, const RolloutOptions& options);

}  // namespace keel::cli
