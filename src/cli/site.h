// keel site list|lost
#pragma once

#include "cli/cli.h"

namespace keel::cli {

void add_site_commands(Cli& cli);

}  // namespace keel::cli
