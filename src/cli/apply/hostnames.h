// The hostnames of declared VMs: what must change, and the changing.
#pragma once

#include "cli/apply/plan.h"

namespace keel::cli {

Result<> plan_hostnames(ApiClient& api, Plan& plan);
// Fails if the plan would find a hostname taken, or would let another VM's keys run again.
Result<> check_hostnames(ApiClient& api, const Plan& plan, bool accept_repeats);
Result<> change_hostnames(ApiClient& api, const Plan& plan, bool accept_repeats);

}  // namespace keel::cli
