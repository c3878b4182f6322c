// keel trace --key
#pragma once

#include "cli/cli.h"

namespace keel::cli {

// `vms` is a name or a selector, or empty for all.
Result<> trace_key(const Cli& cli, ApiClient& api, const std::string& key, const std::string& vms);

}  // namespace keel::cli
