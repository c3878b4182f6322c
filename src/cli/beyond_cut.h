// To the hosts on one side of a cut, those on the other look dead, and their VMs paused. A command may reach
// both sides.
#pragma once

#include "cli/cli.h"

namespace keel::cli {

// Each asks the hosts that were silent, and puts right what is said of the VMs that those run.
void correct_listing(const Cli& cli, const ApiClient& api, Json& listing);  // From GET /v1/vms.
void correct_status(const Cli& cli, ApiClient& api, Json& status);          // From GET /v1/status.

}  // namespace keel::cli
