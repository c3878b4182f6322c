// Deleting one VM, for `vm delete` and for a prune.
#pragma once

#include "cli/cli.h"

namespace keel::cli {

// `vm` is its view, and no later VM of that name is deleted. Unless the loss is accepted, this fails with
// Errc::conflict if any output is pending or owed. `conditions` are more parameters, each after an "&".
Result<> delete_vm(ApiClient& api, const Json& vm, bool accept_loss, const std::string& conditions = "");

}  // namespace keel::cli
