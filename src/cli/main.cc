#include <span>
#include <sstream>

#include "base/standard_streams.h"
#include "cli/cli.h"
#include "cli/each_vm.h"
#include "cli/terminal.h"

namespace {

// CLI11 reads `--yes=`, as from a variable that is not set, as `--yes`.
void refuse_empty_values(std::span<char*> arguments) {
  for (const std::string argument : arguments) {
    if (argument == "--") return;
    if (argument.starts_with("--") && argument.ends_with('=') &&
        argument.find_first_not_of("-abcdefghijklmnopqrstuvwxyz0123456789") == argument.size() - 1)
      throw CLI::ValidationError(argument, "nothing follows the =");
  }
}

}  // namespace

int main(int argc, char** argv) {
  using namespace keel::cli;
  keel::fill_closed_standard_streams();
  guard_terminal();
  CLI::App app("Runs VMs that survive the loss of their host.", "keel");
  app.set_version_flag("--version", "keel " KEEL_VERSION);
  Cli cli(app);

  add_init_commands(cli);
  add_dev_commands(cli);
  add_run_command(cli);
  add_status_commands(cli);
  add_top_command(cli);
  add_apply_command(cli);
  CLI::App& vm = cli.group("vm", "Create, inspect and move VMs");
  add_vm_lifecycle_commands(cli, vm);
  add_vm_show_commands(cli, vm);
  add_vm_inbox_commands(cli, vm);
  add_vm_move_command(cli, vm);
  add_vm_label_command(cli, vm);
  add_vm_export_command(cli, vm);
  add_vm_import_command(cli, vm);
  add_vm_accept_command(cli, vm);
  add_recovery_commands(cli, vm);
  add_host_commands(cli);
  add_replica_commands(cli);
  add_trace_command(cli);
  add_events_command(cli);
  add_audit_command(cli);
  add_doctor_command(cli);
  add_bench_commands(cli);
  accept_selectors(app);
  read_numbers_strictly(app);

  try {
    refuse_empty_values({argv, argv + argc});
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::ostringstream complaint;  // It can quote an argument, and std::cerr is not guarded.
    const int code = app.exit(error, std::cout, complaint);
    fmt::print(stderr, "{}", complaint.str());
    cli.set_exit(code == 0 ? Exit::ok : Exit::usage);
  } catch (const std::exception& error) {
    fmt::print(stderr, "keel: {}\n", error.what());
    cli.set_exit(output_is_lost() ? Exit::unknown : Exit::failed);
  }
  if (output_is_lost()) {
    std::fputs("keel: cannot write to standard output. What the command did stays done\n", stderr);
    if (cli.exit() == Exit::ok) cli.set_exit(Exit::unknown);
  }
  return static_cast<int>(cli.exit());
}
