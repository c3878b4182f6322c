// The commands of `keel-lab`.
#pragma once

#include "cli/program.h"

namespace keel::cli {

void add_dev_commands(Cli& cli);
void add_bench_commands(Cli& cli);

}  // namespace keel::cli
