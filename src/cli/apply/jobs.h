// What a file may do to a VM whose program is a job, or has paid. The VM decides that again at its restart,
// and the plan asks first, so that the command can refuse before anything has changed.
#pragma once

#include "cli/apply/plan.h"

namespace keel::cli {

// These are for a step that has been compared with its VM.

// Why the file's job cannot be given to the VM, or an empty text.
std::string obstacle_to_job(const Step& step);
// What the file adds to the release that it replaces, if that runs the same program in the same way.
Declarations for_running_release(const Step& step);

// These are for a whole plan.

Result<> check_jobs_have_ended(const Plan& plan);
// Both the running program and, in case the rollout goes back, the new one.
Result<> check_payers_can_be_ended(const Plan& plan);

}  // namespace keel::cli
