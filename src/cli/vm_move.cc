// keel vm move
#include "cli/text.h"
#include "cli/wait.h"

namespace keel::cli {
namespace {

struct Options {
  std::string vm;
  std::string to;
  bool cancel = false;
  WaitOptions wait{.timeout_s = 0};
};

Pending follow(const Json& vm, const Json& destination) {
  if (vm.at("goal").is_null()) return "the lease store does not answer";
  if (vm.at("state") == "halted") return fail(Errc::conflict, "{}", describe_state(vm));
  const bool steady =
      vm.at("state") == "running" || vm.at("state") == "stopped" || vm.at("state") == "exited";
  if (vm.at("primary") == destination) return steady ? Pending(kDone) : describe_state(vm);
  if (vm.at("goal").at("primary") != destination) {
    return fail(Errc::conflict,
                "the move to {0} was cancelled, overtaken by a failover, or given up because {0} was out of "
                "reach, full or being drained; {1}",
                word(destination), describe_state(vm));
  }
  for (const Json& replica : vm.at("replicas")) {
    if (replica.at("host") != destination || replica.at("state") == "current") continue;
    if (replica.at("state") != "copying")
      return fmt::format("{} is {}", word(destination), word(replica.at("state")));
    return fmt::format("copying to {} {} pass {}, {} MiB sent", word(destination),
                       Progress::bar(replica.at("copy_share")), word(replica.at("copy_pass")),
                       replica.at("copied_bytes").get<uint64_t>() / MiB);
  }
  return steady ? "handing over to " + word(destination) : describe_state(vm);
}

Result<> move(const Cli& cli, ApiClient& api, const Options& options) {
  const std::string target = vm_target(options.vm) + "/move";
  if (options.cancel) {
    return api.json("DELETE", target).map([&](const Json& vm) {
      cli.print(vm, fmt::format("{} stays on {}\n", options.vm, word(vm.at("primary"))));
    });
  }
  // A repeat that let the cluster choose again could move the VM twice.
  const HttpCall call{.method = "POST",
                      .target = options.to.empty() ? target : target + "?to=" + url_escape(options.to)};
  const auto ask = [&] {
    return (options.to.empty() ? api.call_once(call) : api.call(call)).and_then(body_json);
  };
  Result<Json> recorded = ask();
  // A host refuses by its own view, and may be cut from the primary or the destination.
  if (!recorded && recorded.error().code == Errc::conflict) {
    api.change_host();
    recorded = ask();
  }
  if (!recorded) return pass_on(recorded);
  const Json& goal = recorded->at("goal").at("primary");
  const Json destination = goal.is_null() ? recorded->at("primary") : goal;
  const Result<Json> vm =
      wait_for_vm(api, *recorded, options.wait, [&](const Json& now) { return follow(now, destination); });
  if (!vm && vm.error().code == Errc::unknown) {
    return fail(Errc::unknown, "{}\nTo cancel it: keel vm move {} --cancel", vm.error().message, options.vm);
  }
  if (!vm) return pass_on(vm);
  cli.print(*vm,
            (options.wait.no_wait ? options.vm + " is moving to " + word(destination) : describe_state(*vm)) +
                "\n");
  return {};
}

}  // namespace

void add_vm_move_command(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *cli.api_command(vm, "move", "Move a VM to another host while it runs",
                                       [&cli, options](ApiClient& api) { return move(cli, api, *options); });
  command.add_option("VM", options->vm)->required();
  CLI::Option* to =
      command.add_option("--to", options->to, "Where (default: its least busy backup)")->type_name("HOST");
  command.add_flag("--cancel", options->cancel, "Cancel a move that has not finished")->excludes(to);
  options->wait.add_to(command);
}

}  // namespace keel::cli
