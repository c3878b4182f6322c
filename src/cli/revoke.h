#pragma once

#include "cli/cli.h"

namespace keel::cli {

// Puts those of these revocations in force that the cluster lacks. `lines` are as in host/revocation_file.h.
Result<> restore_revocations(const Cli& cli, ApiClient& api, const std::string& lines);

}  // namespace keel::cli
