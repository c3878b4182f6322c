#pragma once

#include "cli/cli.h"

namespace keel::cli {

void add_vm_cp_command(Cli& cli, CLI::App& vm);

}  // namespace keel::cli
