#include "cli/backup/commands.h"
#include "cli/network.h"
#include "cli/program.h"
#include "cli/site.h"
#include "cli/vm_cp.h"
#include "cli/vm_expose.h"
#include "cli/vm_logs.h"

namespace keel::cli {
namespace {

void add_commands(Cli& cli, char** argv) {
  add_init_commands(cli);
  leave_to_lab(cli, kDev, argv);
  add_run_command(cli);
  add_status_commands(cli);
  add_top_command(cli);
  add_apply_command(cli);
  CLI::App& vm = cli.group("vm", "Create, inspect and move VMs");
  add_vm_lifecycle_commands(cli, vm);
  add_vm_show_commands(cli, vm);
  add_vm_logs_command(cli, vm);
  add_vm_cp_command(cli, vm);
  add_vm_inbox_commands(cli, vm);
  add_vm_swaps_command(cli, vm);
  add_vm_calls_command(cli, vm);
  add_vm_connections_command(cli, vm);
  add_vm_move_command(cli, vm);
  add_vm_label_command(cli, vm);
  add_vm_set_command(cli, vm);
  add_vm_expose_commands(cli, vm);
  add_vm_export_command(cli, vm);
  add_vm_import_command(cli, vm);
  add_vm_accept_command(cli, vm);
  add_recovery_commands(cli, vm);
  add_connect_command(cli);
  add_network_commands(cli);
  add_backup_commands(cli);
  add_host_commands(cli);
  add_site_commands(cli);
  add_replica_commands(cli);
  add_trace_command(cli);
  add_events_command(cli);
  add_audit_command(cli);
  add_doctor_command(cli);
  leave_to_lab(cli, kBench, argv);
  leave_to_lab(cli, kCheck, argv);
}

}  // namespace
}  // namespace keel::cli

int main(int argc, char** argv) {
  using namespace keel::cli;
  return run_program(argc, argv, [argv](Cli& cli) { add_commands(cli, argv); });
}
