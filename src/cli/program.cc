#include "cli/program.h"

#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <span>
#include <sstream>

#include "cli/each_vm.h"
#include "cli/terminal.h"
#include "os/standard_streams.h"

namespace keel::cli {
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

// Only the one beside this program will do: the lab starts the servers that are beside it.
Result<> become_lab(LabCommand command, char** argv) {
  const auto lab = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "keel-lab";
  execv(lab.c_str(), argv);
  if (errno != ENOENT) return fail(Errc::io, "cannot run {}: {}", lab.native(), std::strerror(errno));
  return fail(Errc::io,
              "`keel {}` needs {}, which is missing. Install the package keel-lab, or in a checkout run "
              "`scripts/build keel-lab`",
              command.name, lab.native());
}

}  // namespace

int run_program(int argc, char** argv, const std::function<void(Cli&)>& add_commands) {
  fill_closed_standard_streams();
  guard_terminal();
  CLI::App app("Runs VMs that survive the loss of their host.", "keel");
  app.set_version_flag("--version", "keel " KEEL_VERSION);
  Cli cli(app);
  add_commands(cli);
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

void leave_to_lab(Cli& cli, LabCommand command, char** argv) {
  // The lab parses the rest, help included. Only a failure to run it gets as far as the command.
  const auto failure = std::make_shared<Result<>>();
  cli.command(cli.root(), command.name, command.summary, [failure] { return *failure; })
      ->preparse_callback([=](size_t) { *failure = become_lab(command, argv); })
      ->prefix_command()
      ->fallthrough(false)
      ->set_help_flag();
}

}  // namespace keel::cli
