// What commands share about VMs' connections.
#pragma once

#include "cli/cli.h"
#include "protocol/network/rules.h"

namespace keel::cli {

// --listen, --connect and --address.
void add_network_options(CLI::App& command, NetworkSpec& network);

// From a VM's field `network`, which may be null.
Result<network::Rules> rules_in(const Json& network);
// What gives a VM exactly these rules, less their address. Nothing for no rules, which any host understands.
NetworkSpec spec_of(const network::Rules& rules);
std::string rules_text(const Json& network);

void add_network_commands(Cli& cli);
void add_vm_connections_command(Cli& cli, CLI::App& vm);
void add_connect_command(Cli& cli);

}  // namespace keel::cli
