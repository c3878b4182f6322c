// keel vm create|restart|grow|stop|start|delete, and the options of keel run
#include <filesystem>
#include <set>
#include <thread>

#include "cli/apply/vm_json.h"
#include "cli/deleting.h"
#include "cli/health.h"
#include "cli/image/image.h"
#include "cli/listeners.h"
#include "cli/network.h"
#include "cli/root_sender.h"
#include "cli/run.h"
#include "cli/text.h"
#include "cli/vm_expose.h"
#include "cli/vm_inputs.h"
#include "cli/wait.h"
#include "config/files.h"
#include "protocol/limits.h"
#include "protocol/ports/program.h"
#include "protocol/program/image_variables.h"

namespace keel::cli {
namespace {

// Longer than a restart takes with the default times, if each runs out.
constexpr double kRestartTimeoutS = 300;
constexpr Duration kFailoverPatience = 15s;

struct Options {
  VmSpec spec{.memory_mib = kDefaultMemoryMib};
  std::string program_file;
  std::optional<std::string> root;
  std::optional<std::string> workdir;
  ImageOptions image;
  RootOptions root_options;
  std::vector<std::string> keep;
  RunOptions run;
  ExposeOptions expose;
  std::optional<Duration> finish_within;
  std::optional<Duration> grace;
  bool kill = false;
  bool back = false;
  bool judges_restart = false;
  bool accept_loss = false;
  std::optional<uint64_t> release;
  WaitOptions wait;

  bool has_image() const { return !image.path.empty(); }
  bool brings_files() const { return root || has_image(); }
};

// CLI11 would turn some arguments, such as {}, into others.
std::vector<std::string> arguments_of(const CLI::App& command) {
  return command.get_option("ARGUMENTS")->results();
}

bool has_dashes(const CLI::App& command) { return std::ranges::count(command.remaining(), "--") > 0; }

Result<> read_environment(const CLI::App& command, Json& environment) {
  if (const CLI::Option* unset = command.get_option_no_throw("--unset-env")) {
    for (const std::string& name : unset->results()) environment[name] = nullptr;
  }
  const Result<Json> given = parse_pairs(command.get_option("--env")->results(), "--env takes NAME=VALUE");
  if (!given) return pass_on(given);
  environment.update(*given);
  if (parse_json(to_text(environment)).value_or(Json()) != environment)
    return fail(Errc::invalid, "variables must be UTF-8");
  return {};
}

// A value on the command line would be in the shell's history, and in the list of processes.
Result<> read_secrets(const CLI::App& command, Json& secrets) {
  const Result<Json> files =
      parse_pairs(command.get_option("--secret")->results(), "--secret takes NAME=FILE");
  if (!files) return pass_on(files);
  for (const auto& [name, file] : files->items()) {
    const Result<std::string> value = read_secret(file.get<std::string>());
    if (!value)
      return fail(Errc::invalid, "--secret takes NAME=FILE, and for {} {}", name, value.error().message);
    secrets[name] = *value;
  }
  return {};
}

Result<std::string> read_body(const Options& options) {
  if (!options.spec.has_root) return read_file(options.program_file, limits::kProgram);
  if (!options.root) return "";
  return read_root(*options.root, limits::kRoot);
}

// `running` is the field `program` of a VM that is to be restarted.
Result<> read_program(const CLI::App& command, Options& options, const Json& running = Json::object()) {
  if (options.workdir && !options.spec.has_root)
    return fail(Errc::invalid, "only a VM with a root has a working folder");
  if (options.workdir && !options.workdir->starts_with('/'))
    return fail(Errc::invalid, "--workdir takes an absolute path");
  if (options.workdir) options.spec.environment[kWorkdirVariable] = *options.workdir;
  Result<std::string> program = read_body(options);
  if (!program) {
    if (program.error().code != Errc::too_large) program.error().code = Errc::invalid;
    return pass_on(program);
  }
  options.spec.program = std::move(*program);
  options.spec.program_name = options.spec.has_root
                                  ? options.program_file
                                  : std::filesystem::path(options.program_file).filename().native();
  options.spec.arguments = arguments_of(command);
  if (const auto& outlets = command.get_option("--outlet")->results(); !outlets.empty())
    options.spec.outlets = fmt::to_string(fmt::join(outlets, ","));
  if (command.count("--program") > 0) options.image.program = options.program_file;
  options.image.confirms_command = has_dashes(command);
  return read_environment(command, options.spec.environment)
      .and_then([&] { return read_secrets(command, options.spec.secrets); })
      .and_then([&] {
        return options.has_image() ? take_image(options.image, options.spec, running) : Result<>();
      });
}

tl::unexpected<Error> guest_has_ended(ApiClient& api, const Json& vm) {
  constexpr size_t kLastWords = 1 * KiB;
  const Result<HttpResponse> console = api.call({.target = vm_target(word(vm.at("name"))) + "/console"});
  std::string words = console ? console->body : "";
  words.erase(0, words.size() - std::min(words.size(), kLastWords));
  if (!words.empty() && !words.ends_with('\n')) words += '\n';
  return fail(Errc::conflict, "{}\n{}See `keel vm logs`; `keel vm restart` runs a program afresh",
              describe_state(vm), printable(words));
}

// Waits until the VM is in the state that was asked for, or in a last one, and prints it.
Result<> settle(const Cli& cli, ApiClient& api, const Result<Json>& recorded, const Options& options,
                std::string_view wanted, bool and_protected = false) {
  if (!recorded) return pass_on(recorded);
  const bool loaded =
      !options.spec.program_name.empty() || options.back;  // A new program may well finish at once.
  const Result<Json> vm = wait_for_vm(api, *recorded, options.wait, [&](const Json& now) -> Pending {
    const std::string state = now.at("state");
    if (state == "halted") return fail(Errc::conflict, "{}", describe_state(now));
    if (const Json why = now.value("restart_failure", Json()); options.judges_restart && !why.is_null())
      return fail(Errc::conflict, "{} was started, but its restart failed: {}", options.spec.name,
                  printable(why.get<std::string>()));
    if (loaded && may_be_unfinished(now)) return fail(Errc::conflict, "{}", describe_state(now));
    if (state == "exited" && (!loaded || now.at("exit") != Json{{"code", 0}, {"signal", 0}}) &&
        wanted == "running") {
      return guest_has_ended(api, now);
    }
    if (wanted == "running" && (now.value("held", false) || now.value("held_for_calls", false)))
      return fail(Errc::conflict, "{}", describe_state(now));
    if (state != wanted && state != "exited") return describe_state(now);
    const Json& program = now.at("program");
    if (state == "running" && !program.is_null() && !program.at("up") && options.spec.up_after != Duration{})
      return program.value("http", Json()).is_null()
                 ? "waiting for the program to come up (see --up-after)"
                 : "waiting for the program to listen on port " + word(program.at("http"));
    if (and_protected && !now.at("protected")) return "waiting for three current replicas";
    return kDone;
  });
  if (!vm) return pass_on(vm);
  if (loaded && !options.wait.no_wait) {
    const Result<> healthy = await_health(api, *vm, options.spec.start_within.value_or(kDefaultStartWithin));
    if (!healthy)
      return fail(healthy.error().code, "{}\nSee `keel vm logs`{}", healthy.error().message,
                  vm->at("program").value("previous", Json()).is_null()
                      ? ""
                      : "; `keel vm restart --back` starts the release before");
  }
  cli.print(*vm, options.wait.no_wait ? options.spec.name + ": recorded\n" : describe_state(*vm) + "\n");
  return {};
}

Result<> read_first_program(const CLI::App& command, Options& options) {
  if (command.count("--program") == 0 && !options.has_image())
    return fail(Errc::invalid, "--program is required, or else --image");
  options.spec.has_root = options.brings_files();
  return read_program(command, options).map([&] {
    if (options.brings_files() && command.count("--disk") == 0)
      options.spec.disk_mib = default_disk_mib(options.spec.program.size());
  });
}

Result<Json> create_and_expose(ApiClient& api, VmSpec& spec, const ExposeOptions& given) {
  if (!given.wanted.hostnames.empty() && spec.http_port.value_or(0) == 0)
    return fail(Errc::invalid, "--expose needs --http");
  if (!given.wanted.hostnames.empty() && spec.key_room_mib == 0)
    spec.key_room_mib = limits::kDefaultKeyRoom / MiB;
  const auto call = [&](Exposing how) {
    return expose(api, spec.name, given.wanted, given.accept_repeats, how);
  };
  Result<Json> vm = call(Exposing::only_check).and_then([&](const Json&) { return api.create_vm(spec); });
  if (const Result<Json> exposed = vm ? call(Exposing::for_real) : Json(); !exposed)
    return reword(exposed.error(), "{} was created, but not exposed: {}", spec.name, exposed.error().message);
  return vm;
}

Result<> create(const Cli& cli, ApiClient& api, const CLI::App& command, Options& options) {
  const Result<Json> labels =
      parse_pairs(command.get_option("--label")->results(), "--label takes KEY=VALUE");
  if (!labels) return pass_on(labels);
  options.spec.labels = *labels;
  return read_first_program(command, options)
      .and_then([&] { return options.expose.finish(); })
      .and_then([&] { return declare_listeners(api, {&options.spec}); })
      .and_then([&] {
        return settle(cli, api, create_and_expose(api, options.spec, options.expose), options, "running",
                      true);
      });
}

// A VM that is between two primaries does not show its program, on which the command's meaning depends.
Result<Json> get_with_program(ApiClient& api, const std::string& name) {
  // In these states, only a guest of 0.1.0 has none.
  const std::set<std::string> held{"running", "stopped", "exited", "halted"};
  const Time deadline = std::chrono::steady_clock::now() + kFailoverPatience;
  for (;; std::this_thread::sleep_for(100ms)) {
    Result<Json> vm = api.get_vm(name);
    if (!vm || !vm->at("program").is_null() || held.contains(word(vm->at("state")))) return vm;
    if (std::chrono::steady_clock::now() >= deadline)
      return fail(Errc::unavailable, "{}", describe_state(*vm));
  }
}

Result<Json> send_restart(ApiClient& api, Options& options, const RestartOptions& restart) {
  if (!options.brings_files()) return api.restart_vm(options.spec, restart);
  if (options.has_image()) options.root_options.whole = true;
  return files::Tree::from_tar(Bytes(std::exchange(options.spec.program, {})), limits::kRoot)
      .and_then([&](const auto& tree) {
        return restart_with_root(api, options.spec, restart, *tree, options.root_options);
      });
}

Result<Json> go_back(ApiClient& api, const Json& vm, const Options& options, RestartOptions manner) {
  manner.keep = options.keep;
  manner.overwrite = options.root_options.overwrite;
  if (options.release) return api.restart_back(options.spec.name, *options.release, manner);
  const Json& program = vm.at("program");
  if (program.is_null()) return fail(Errc::unavailable, "{}", describe_state(vm));
  if (program.value("release", Json()).is_null())
    return fail(Errc::conflict, "VMs keep their releases only after `keel host raise-level`");
  if (program.at("previous").is_null())
    return fail(Errc::conflict, "the cluster keeps no earlier release of {}", options.spec.name);
  return api.restart_back(options.spec.name, program.at("previous"), manner);
}

Result<Json> go_forward(ApiClient& api, const Json& vm, const CLI::App& command, Options& options,
                        RestartOptions manner) {
  if (command.count("--program") == 0 && !options.has_image())
    return fail(Errc::invalid, "give --program, even if it is unchanged, or --image, --back or --release");
  if (!options.root_options.overwrite.empty() && !options.brings_files())
    return fail(Errc::invalid, "--overwrite requires --root, --image, --back or --release");
  if (!options.keep.empty()) return fail(Errc::invalid, "--keep requires --back or --release");
  if (options.has_image() && !has_root(vm))
    return fail(Errc::conflict, "{} was created without a root, so it cannot take an image",
                options.spec.name);
  options.spec.has_root = options.brings_files() || has_root(vm);
  if (Result<> read = read_program(command, options, vm.at("program")); !read) return pass_on(read);
  manner.keep_arguments = options.spec.arguments.empty() && !has_dashes(command) && !options.has_image();
  return send_restart(api, options, manner);
}

Result<> restart(const Cli& cli, ApiClient& api, const CLI::App& command, Options& options) {
  const Result<Json> vm = get_with_program(api, options.spec.name);
  if (!vm) return pass_on(vm);
  if (command.count("--timeout") == 0)
    options.wait.timeout_s =
        kRestartTimeoutS + std::chrono::duration<double>(own_grace(*vm).value_or(Duration{})).count();
  const RestartOptions manner{.finish_within = options.finish_within,
                              .timeout = options.wait.timeout_s > 0 ? seconds(options.wait.timeout_s) : 24h,
                              .grace = options.grace,
                              .kill = options.kill};
  options.back = options.back || options.release;
  const Result<Json> recorded =
      options.back ? go_back(api, *vm, options, manner) : go_forward(api, *vm, command, options, manner);
  if (!recorded && recorded.error().code == Errc::unknown) {
    if (const Result<Json> now = api.get_vm(options.spec.name);
        now && now->value("restarting", Json()) == "stopping")
      return fail(Errc::unknown, "the restart of {} goes on: {}", options.spec.name, word(now->at("reason")));
  }
  // The message may quote the new program's console.
  if (!recorded) return reword(recorded.error(), "{}", printable(recorded.error().message));
  if (const Json tightened = recorded->value("tightened_hostnames", Json()); !tightened.is_null()) {
    fmt::print(stderr, "keel: tightened to suit that release too: {}. See `keel vm hostnames {}`\n",
               some_of(tightened), options.spec.name);
  }
  return settle(cli, api, recorded, options, recorded->at("goal").at("run") ? "running" : "stopped");
}

Result<> grow(const Cli& cli, ApiClient& api, const CLI::App& command, const VmSpec& spec) {
  std::vector<std::string> sizes;
  if (command.count("--memory") > 0) sizes.push_back(fmt::format("memory_mib={}", spec.memory_mib));
  if (command.count("--disk") > 0) sizes.push_back(fmt::format("disk_mib={}", spec.disk_mib));
  const bool for_program = !sizes.empty();
  const CLI::Option& key_room = *command.get_option("--key-room");
  if (!key_room.empty()) sizes.push_back("key_room_mib=" + url_escape(key_room.as<std::string>()));
  if (sizes.empty()) return fail(Errc::invalid, "give --memory, --disk or --key-room");
  return api.json("POST", fmt::format("{}/grow?{}", vm_target(spec.name), fmt::join(sizes, "&")))
      .map([&](const Json& vm) {
        std::string text;
        if (for_program) {
          text = fmt::format("{} has {} MiB of memory and {} MiB of disk, for its program's next restart\n",
                             spec.name, word(vm.at("memory_mib")), word(vm.at("disk_mib")));
        }
        if (!key_room.empty())
          text += fmt::format("{} has {} MiB of room for keys\n", spec.name, word(vm.at("key_room_mib")));
        cli.print(vm, text);
      });
}

Result<> remove(const Cli& cli, ApiClient& api, const std::string& name, bool accept_loss) {
  // The id keeps a late repeat from deleting a newer VM of this name.
  Result<Json> vm = api.get_vm(name);
  if (!vm && vm.error().code == Errc::not_found) {
    // This deletes no VM, but ends any create that is under way. One may have landed just before it.
    const Result<Json> ended = api.json("DELETE", vm_target(name) + "?id=none");
    if (!ended && ended.error().code != Errc::conflict) return pass_on(ended);
    vm = api.get_vm(name);
  }
  if (!vm) return pass_on(vm);
  if (Result<> deleted = delete_vm(api, *vm, accept_loss); !deleted) return deleted;
  cli.print({{"deleted", name}, {"id", vm->at("id")}}, name + " is deleted\n");
  return {};
}

CLI::Validator mebibytes() {
  const auto convert = [](std::string& text) -> std::string {
    const Result<uint64_t> mib = parse_mebibytes(text);
    if (mib) text = std::to_string(*mib);
    return mib ? "" : "it " + mib.error().message;
  };
  return {convert, ""};
}

void add_wait_option(CLI::App& command, const std::string& name, std::optional<Duration>& wait,
                     std::string_view summary, Duration fallback) {
  command
      .add_option_function<double>(
          name, [&wait](double given) { wait = seconds(given); },
          fmt::format("{} (default: {})", summary, fallback / 1s))
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 3600.0).description(""));
}

void add_repeatable_option(CLI::App& command, const std::string& name, const std::string& form,
                           const std::string& summary) {
  command.add_option(name)->description(summary)->type_name(form)->multi_option_policy(
      CLI::MultiOptionPolicy::TakeAll);
}

void add_program_options(CLI::App& command, Options& options) {
  command
      .add_option("--program", options.program_file,
                  "A static x86-64 executable, or in a VM with a root, a path among its files")
      ->type_name("FILE");
  command.add_option("--root", options.root, "A folder or a tar archive of files for the VM")
      ->type_name("FILES");
  command
      .add_option("--image", options.image.path,
                  "An OCI layout or a `docker save` archive, for the VM's files and its program's settings")
      ->type_name("FILE")
      ->excludes("--root");
  command.add_option("--image-name", options.image.name, "Which image, if the file has several")
      ->type_name("NAME")
      ->needs("--image");
  command.add_option("--user", options.image.user, "USER or USER:GROUP, in place of the image's")
      ->type_name("USER")
      ->needs("--image");
  command.add_option("--workdir", options.workdir, "The folder in which a program with a root starts")
      ->type_name("PATH");
  // As an ordinary list it would split an argument such as [1,2].
  constexpr int kEndless = CLI::detail::expected_max_vector_size;
  command.add_option("ARGUMENTS")
      ->description("For the guest, after --")
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeAll)
      ->expected(kEndless - 1, kEndless)
      ->allow_extra_args(false)
      ->option_text("TEXT ...");
  add_repeatable_option(command, "--env", "NAME=VALUE",
                        "Sets a variable for the program; repeat it for more");
  add_repeatable_option(command, "--secret", "NAME=FILE",
                        "Sets a variable to the file's text, and never shows it; repeat it for more");
  command
      .add_option("--http", options.spec.http_port,
                  "Gives the program its requests as HTTP on this port (0: do not)")
      ->type_name("PORT");
  add_repeatable_option(command, "--outlet", "NAME",
                        "An outlet for the program's swaps or calls; repeat it for more (default: default)");
}

void add_size_options(CLI::App& command, VmSpec& spec) {
  command.add_option("--memory", spec.memory_mib, "In MiB, or such as 2G (default: 64)")
      ->transform(mebibytes())
      ->type_name("SIZE");
  command
      .add_option("--disk", spec.disk_mib,
                  "In MiB, or such as 2G (default: none, or with files four times their size, in whole GiB)")
      ->transform(mebibytes())
      ->type_name("SIZE");
}

using ProgramCommand = Result<>(const Cli&, ApiClient&, const CLI::App&, Options&);

CLI::App& add_program_command(Cli& cli, CLI::App& vm, const std::string& name, const std::string& summary,
                              const std::shared_ptr<Options>& options, ProgramCommand* run) {
  CLI::App& command = *cli.api_command(vm, name, summary, [&cli, &vm, name, options, run](ApiClient& api) {
    return run(cli, api, *vm.get_subcommand(name), *options);
  });
  command.add_option("VM", options->spec.name)->required();
  add_program_options(command, *options);
  command
      .add_option("--restart", options->spec.restart,
                  "When to start the program again by itself: never (the default), on-failure or always")
      ->type_name("POLICY");
  command
      .add_option("--health", options->spec.health,
                  "A path that must answer a GET with 2xx before the program counts as serving")
      ->type_name("PATH");
  add_declaration_options(command, options->spec.declarations);
  add_wait_option(command, "--up-after", options->spec.up_after,
                  "A program without a port that does not ask for input counts as up after this long. "
                  "0 skips a restart's rehearsal",
                  kDefaultUpAfter);
  add_wait_option(command, "--start-within", options->spec.start_within,
                  "A restart fails unless a program with a port listens within this long",
                  kDefaultStartWithin);
  options->wait.add_to(command);
  return command;
}

}  // namespace

void add_run_command(Cli& cli) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.command(cli.root(), "run", "Run a program on this machine, with a stand-in bank", [&cli, options] {
        return read_first_program(*cli.root().get_subcommand("run"), *options).and_then([&] {
          return run_locally(options->spec, options->run);
        });
      });
  add_program_options(command, *options);
  add_size_options(command, options->spec);
  command
      .add_option("--listen", options->run.listen,
                  "This machine's port for requests (default: that of --http)")
      ->type_name("PORT")
      ->check(CLI::Range(1, 65535).description(""));
  command.add_option("--core", options->run.core, "A new file to write for gdb if the program crashes")
      ->type_name("FILE");
}

void add_vm_lifecycle_commands(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  VmSpec& spec = options->spec;

  CLI::App& creating = add_program_command(
      cli, vm, "create", "Create a VM, and wait until it is up and protected", options, create);
  add_size_options(creating, spec);
  creating
      .add_option("--prefer-site", spec.prefer_site, "Keep its primary in this site while that is possible")
      ->type_name("SITE");
  add_concurrency_option(creating, spec.concurrency);
  add_network_options(creating, spec.network);
  add_hosts_option(creating, spec.hosts);
  add_repeatable_option(creating, "--label", "KEY=VALUE", "A label, for selectors; repeat it for more");
  creating
      .add_option("--key-room", spec.key_room_mib,
                  "For idempotency keys and their responses (default with --expose: 1G)")
      ->transform(mebibytes())
      ->type_name("SIZE");
  options->expose.add_to(creating,
                         creating
                             .add_option("--expose", options->expose.wanted.hostnames,
                                         "Route this hostname at the gateway to it; repeat it for more")
                             ->type_name("HOSTNAME")
                             ->allow_extra_args(false));

  for (const bool run : {false, true}) {
    const std::string verb = run ? "start" : "stop";
    CLI::App& command = *cli.api_command(
        vm, verb, run ? "Resume a stopped guest" : "Suspend a guest, keeping its state",
        [&cli, options, verb, run](ApiClient& api) {
          const std::string target = vm_target(options->spec.name);
          // A restart that came while it was stopped may be judged only now.
          const Json before = run ? api.get(target).value_or(Json::object()) : Json::object();
          options->judges_restart =
              before.value("state", "") == "stopped" && before.value("restart_failure", Json("")).is_null();
          return settle(cli, api, api.json("POST", fmt::format("{}/{}", target, verb)), *options,
                        run ? "running" : "stopped");
        });
    command.add_option("VM", spec.name)->required();
    options->wait.add_to(command);
  }

  CLI::App& restarting = add_program_command(
      cli, vm, "restart", "Start a program afresh, keeping its settings, disk, stream and inbox", options,
      restart);
  add_repeatable_option(restarting, "--unset-env", "NAME",
                        "Removes a variable or a secret; repeat it for more");
  restarting
      .add_flag("--whole-root", options->root_options.whole,
                "Removes the old release's files that the root lacks")
      ->needs("--root");
  restarting
      .add_option("--overwrite", options->root_options.overwrite,
                  "Lets the root or the earlier release replace this file although the guest has written it; "
                  "repeat it for more")
      ->type_name("PATH")
      ->allow_extra_args(false);
  restarting
      .add_option(
          "--keep", options->keep,
          "On going back, leaves what the guest has written at this path or below; repeat it for more")
      ->type_name("PATH")
      ->allow_extra_args(false);
  add_wait_option(restarting, "--finish-within", options->finish_within,
                  "How long the old program has for its open requests. With this option, it is then stopped "
                  "even if it may be in the middle of a transfer",
                  kDefaultFinishWithin);
  add_wait_option(restarting, "--grace", options->grace,
                  "How long the old program has after SIGTERM, before it is killed if that is safe",
                  kDefaultGrace);
  restarting.add_flag(
      "--kill", options->kill,
      "Even if it is an unfinished job, may be in the middle of a transfer, or is stopped and "
      "cannot end by itself");
  restarting.get_option("--timeout")->default_str(fmt::to_string(kRestartTimeoutS));
  CLI::Option* back =
      restarting.add_flag("--back", options->back, "Starts the previous release, exactly as it was");
  CLI::Option* release = restarting
                             .add_option("--release", options->release,
                                         "The same for the release with this number; safe to repeat")
                             ->type_name("NUMBER")
                             ->excludes(back);
  const std::set<std::string> manners{"VM",         "--help", "--back",    "--release", "--finish-within",
                                      "--grace",    "--kill", "--timeout", "--no-wait", "--keep",
                                      "--overwrite"};
  for (CLI::Option* option : restarting.get_options()) {
    if (!manners.contains(option->get_name())) option->excludes(back)->excludes(release);
  }

  CLI::App& growing = *cli.api_command(vm, "grow", "Give a VM more memory or disk, from its next restart on",
                                       [&cli, &vm, options](ApiClient& api) {
                                         return grow(cli, api, *vm.get_subcommand("grow"), options->spec);
                                       });
  growing.add_option("VM", spec.name)->required();
  add_size_options(growing, spec);
  for (const char* size : {"--memory", "--disk"})
    growing.get_option(size)->description("The new size, in MiB or such as 2G");
  growing.add_option("--key-room")
      ->description("The new room for idempotency keys and their replies, which needs no restart")
      ->transform(mebibytes())
      ->type_name("SIZE");

  CLI::App& deleting = *cli.api_command(
      vm, "delete", "Delete a VM and its replicas",
      [&cli, options](ApiClient& api) { return remove(cli, api, options->spec.name, options->accept_loss); });
  deleting.add_option("VM", spec.name)->required();
  deleting.add_flag("--accept-loss", options->accept_loss,
                    "Even if it has swaps or calls that are unanswered, owed or in doubt");
}

}  // namespace keel::cli
