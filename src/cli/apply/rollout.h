// Replaces VMs' programs a batch at a time, and puts the old ones back if a new one does not serve.
#pragma once

#include "cli/apply/serving.h"

namespace keel::cli {

struct RolloutOptions {
  size_t batch = 0;  // 0 for a tenth of the VMs.
  double watch_s = 5;
  std::optional<double> finish_within_s;  // Without it, no request is ever abandoned.
};

// It goes on with one that the VMs' marks show to be unfinished. Its VMs stay in `watch` while `then` runs,
// and go back if one of them fails even then.
Result<> roll_out(Crew& crew, const Plan& plan, const RolloutOptions& options, Watch& watch,
                  const std::function<Result<>()>& then);

}  // namespace keel::cli
