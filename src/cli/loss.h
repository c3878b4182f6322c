// Declaring hosts lost, for `keel host lost` and `keel site lost`.
#pragma once

#include "cli/wait.h"

namespace keel::cli {

// Shows the plan that a GET of `target` gives. If that is `accepted`, it carries it out, and waits for the
// VMs.
Result<> declare_lost(Cli& cli, ApiClient& api, const std::string& target, bool accepted,
                      const WaitOptions& wait);

}  // namespace keel::cli
