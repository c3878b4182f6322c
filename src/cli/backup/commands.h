#pragma once

#include "cli/cli.h"

namespace keel::cli {

void add_backup_commands(Cli& cli);

// Parts of that.
void add_backup_list_command(Cli& cli, CLI::App& group);
void add_backup_restore_command(Cli& cli, CLI::App& group);
void add_backup_upkeep_commands(Cli& cli, CLI::App& group);

}  // namespace keel::cli
