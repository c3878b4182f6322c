// keel vm create|restart|stop|start|delete
#include "api/number.h"
#include "cli/text.h"
#include "cli/wait.h"
#include "config/files.h"
#include "protocol/limits.h"

namespace keel::cli {
namespace {

struct Options {
  VmSpec spec{.memory_mib = 64};
  std::string program_file;
  WaitOptions wait;
};

Result<std::string> read_program(const std::string& file) {
  return read_file(file, limits::kProgram).map_error([](const Error& error) {
    return Error{error.code == Errc::too_large ? error.code : Errc::invalid, error.message};
  });
}

// Waits until the VM is in the state that was asked for, or in a last one, and prints it.
Result<> settle(const Cli& cli, ApiClient& api, const Result<Json>& recorded, const Options& options,
                std::string_view wanted, bool and_protected = false) {
  if (!recorded) return pass_on(recorded);
  const bool loaded = !options.program_file.empty();  // A new program may well finish at once.
  const Result<Json> vm = wait_for_vm(api, *recorded, options.wait, [&](const Json& now) -> Pending {
    const std::string state = now.at("state");
    if (state == "halted") return fail(Errc::conflict, "{}", describe_state(now));
    if (state == "exited" && (!loaded || now.at("exit") != Json{{"code", 0}, {"signal", 0}}) &&
        wanted == "running") {
      return fail(Errc::conflict, "{}\nSee `keel vm logs`; `keel vm restart` runs a program afresh",
                  describe_state(now));
    }
    if (state != wanted && state != "exited") return describe_state(now);
    if (and_protected && !now.at("protected")) return "waiting for three current replicas";
    return kDone;
  });
  if (!vm) return pass_on(vm);
  cli.print(*vm, options.wait.no_wait ? options.spec.name + ": recorded\n" : describe_state(*vm) + "\n");
  return {};
}

Result<> create(const Cli& cli, ApiClient& api, Options& options) {
  Result<std::string> program = read_program(options.program_file);
  if (!program) return pass_on(program);
  options.spec.program = std::move(*program);
  return settle(cli, api, api.create_vm(options.spec), options, "running", true);
}

Result<> restart(const Cli& cli, ApiClient& api, const Options& options) {
  Result<std::string> program = read_program(options.program_file);
  if (!program) return pass_on(program);
  const Result<Json> recorded = api.call_once({.method = "POST",
                                               .target = vm_target(options.spec.name) + "/restart?args=" +
                                                         arguments_parameter(options.spec.arguments),
                                               .body = std::move(*program),
                                               .content_type = "application/octet-stream",
                                               .timeout = 60s})
                                    .and_then(body_json);
  return settle(cli, api, recorded, options,
                recorded && !recorded->at("goal").at("run") ? "stopped" : "running");
}

Result<> remove(const Cli& cli, ApiClient& api, const std::string& name) {
  // The id keeps a late repeat from deleting a newer VM of this name.
  const Result<Json> vm = api.get(vm_target(name));
  if (!vm) return pass_on(vm);
  const Result<Json> deleted = api.json("DELETE", vm_target(name) + "?id=" + word(vm->at("id")));
  if (!deleted && deleted.error().code != Errc::not_found) return pass_on(deleted);
  cli.print({{"deleted", name}, {"id", vm->at("id")}}, name + " is deleted\n");
  return {};
}

// Takes "2048", "2048M" or "2GiB".
CLI::Validator mebibytes() {
  const auto convert = [](std::string& text) -> std::string {
    const std::map<std::string, uint64_t> units{{"", 1}, {"m", 1}, {"mib", 1}, {"g", 1024}, {"gib", 1024}};
    const size_t digits = std::min(text.find_first_not_of("0123456789"), text.size());
    const Result<uint64_t> number = parse_number(text.substr(0, digits), "");
    const auto unit = units.find(CLI::detail::to_lower(text.substr(digits)));
    if (!number || *number > UINT32_MAX || unit == units.end())
      return "it must be a size such as 512, 512M or 2G";
    text = std::to_string(*number * unit->second);
    return "";
  };
  return {convert, ""};
}

void add_program_options(CLI::App& command, Options& options) {
  command.add_option("VM", options.spec.name)->required();
  command.add_option("--program", options.program_file, "A static x86-64 executable")
      ->required()
      ->type_name("FILE");
  command.add_option("ARGUMENTS", options.spec.arguments, "For the guest, after --");
  options.wait.add_to(command);
}

}  // namespace

void add_vm_lifecycle_commands(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  VmSpec& spec = options->spec;

  CLI::App& creating =
      *cli.api_command(vm, "create", "Create a VM, and wait until it is protected",
                       [&cli, options](ApiClient& api) { return create(cli, api, *options); });
  add_program_options(creating, *options);
  creating.add_option("--memory", spec.memory_mib, "In MiB, or such as 2G (default: 64)")
      ->transform(mebibytes())
      ->type_name("SIZE");
  creating.add_option("--disk", spec.disk_mib, "In MiB, or such as 2G (default: none)")
      ->transform(mebibytes())
      ->type_name("SIZE");
  add_hosts_option(creating, spec.hosts);

  for (const bool run : {false, true}) {
    const std::string verb = run ? "start" : "stop";
    CLI::App& command = *cli.api_command(
        vm, verb, run ? "Resume a stopped guest" : "Suspend a guest, keeping its state",
        [&cli, options, verb, run](ApiClient& api) {
          const Result<Json> recorded = api.json("POST", vm_target(options->spec.name) + "/" + verb);
          return settle(cli, api, recorded, *options, run ? "running" : "stopped");
        });
    command.add_option("VM", spec.name)->required();
    options->wait.add_to(command);
  }

  add_program_options(
      *cli.api_command(vm, "restart", "Start a program afresh, keeping the disk, stream and inbox",
                       [&cli, options](ApiClient& api) { return restart(cli, api, *options); }),
      *options);

  cli.api_command(vm, "delete", "Delete a VM and its replicas",
                  [&cli, options](ApiClient& api) { return remove(cli, api, options->spec.name); })
      ->add_option("VM", spec.name)
      ->required();
}

}  // namespace keel::cli
