// keel vm recover, and keel lease-store
#include "cli/text.h"
#include "cli/wait.h"
#include "protocol/devices/inquiry.h"
#include "protocol/holder/import.h"
#include "protocol/records/salvage.h"

namespace keel::cli {
namespace {

struct Options {
  std::string vm;
  bool accept_loss = false;
  std::string plan;
  WaitOptions wait{.timeout_s = 0};
  std::vector<std::string> lost;
  bool stopped = false;
  bool start_found = false;
};

std::string describe_loss(const Json& plan) {
  std::string text = fmt::format("{} can go on from checkpoint {} on {}, giving up:\n", word(plan.at("name")),
                                 word(plan.at("checkpoint")), word(plan.at("survivor")));
  for (const Json& member : plan.at("given_up"))
    text += fmt::format("  {}: {}\n", word(member.at("host")), word(member.at("why")));
  text +=
      "Any later checkpoint is lost for good, with its disk writes and the replies that clients got from "
      "it.\n"
      "If the external service has applied a swap from one, the VM halts instead of running.\n";
  if (plan.at("in_doubt")) {
    text +=
        "This replica missed the VM's latest generation, so much may be lost. The VM also halts if the\n"
        "service has applied any swap whose outcome the guest had not taken.\n";
  }
  return text;
}

Result<> recover(Cli& cli, ApiClient& api, const Options& options) {
  const std::string target = vm_target(options.vm) + "/recover";
  api.prefer_newest_hosts();  // An older one cannot read all that newer ones report of their replicas.
  const Result<Json> plan = api.get(target);
  if (!plan) return pass_on(plan);
  if (options.plan.empty()) {
    cli.print(*plan, fmt::format("{}Nothing was done. If those replicas are gone for good, run\n"
                                 "  keel vm recover {} --accept-loss --plan {}\n",
                                 describe_loss(*plan), options.vm, word(plan->at("plan"))));
    cli.set_exit(Exit::refused);
    return {};
  }
  const Result<Json> recorded =
      api.json("POST", fmt::format("{}?generation={}&plan={}", target, word(plan->at("generation")),
                                   url_escape(options.plan)));
  if (!recorded) return pass_on(recorded);
  fmt::print(stderr, "{}", describe_loss(*plan));
  const Result<Json> vm = wait_for_vm(api, *recorded, options.wait, [](const Json& now) -> Pending {
    if (now.at("state") == "halted") {
      return fail(Errc::conflict, "{}\nExport it and import it: the import lists the swaps that it lacks",
                  describe_state(now));
    }
    if (word(now.at("reason")).find(kOnlyReplicaDamaged) != std::string::npos)
      return fail(Errc::conflict, "{}", describe_state(now));
    const bool starting = now.at("state") == "starting" && now.at("reason") != kImportUnfinished;
    if (starting || !now.at("protected")) return describe_state(now);
    for (const Json& stream : now.at("streams")) {
      if (word(stream.at("trouble")).ends_with(kReplaced))
        return fail(Errc::io, "{} is recovered, but can make no swap: {}", word(now.at("name")), kReplaced);
    }
    return now.at("stream_checked") ? Pending(kDone)
                                    : "waiting for the external service to confirm the checkpoint";
  });
  if (!vm) return pass_on(vm);
  cli.print(*vm, options.wait.no_wait ? options.vm + ": recorded\n" : describe_state(*vm) + "\n");
  return {};
}

Result<> rebuild(const Cli& cli, ApiClient& api, const Options& options) {
  // The snapshot does not know hosts that were added after it.
  const Result<Profile> profile = load_profile(cli.profile_option());
  if (!profile) return pass_on(profile);
  std::vector<HostId> hosts;
  for (const auto& [host, address] : profile->hosts) hosts.push_back(host);
  const auto list = [](const auto& names) { return url_escape(fmt::format("{}", fmt::join(names, ","))); };
  const Result<Json> rebuilt =
      api.call({.method = "POST",
                .target = fmt::format("/v1/lease-store/rebuild?stopped={}&start_found={}&hosts={}&lost={}",
                                      options.stopped, options.start_found, list(hosts), list(options.lost)),
                .timeout = 60s})
          .and_then(body_json);
  if (!rebuilt) return pass_on(rebuilt);
  std::string text =
      fmt::format("The lease store is in service. VMs restored: {}\n", rebuilt->at("restored").size());
  for (const auto& [field, meaning] :
       {std::pair("found", options.start_found ? "Had no record" : "Had no record, and left stopped"),
        std::pair("gone", "On no host, so dropped"),
        std::pair("no_majority", "Paused until `keel vm recover`")}) {
    if (!rebuilt->at(field).empty())
      text += fmt::format("{}: {}\n", meaning,
                          fmt::join(rebuilt->at(field).get<std::vector<std::string>>(), " "));
  }
  fmt::print(stderr,
             "The names of deleted VMs may be forgotten, so requests to new VMs need Keel-Vm-Id.\n"
             "Once no client repeats a request to a deleted VM, run `keel lease-store trust-names`.\n");
  cli.print(*rebuilt, text);
  return {};
}

Result<> trust_names(const Cli& cli, ApiClient& api) {
  const Result<Json> trusted = api.json("POST", "/v1/lease-store/trust-names");
  if (!trusted) return pass_on(trusted);
  cli.print(*trusted,
            "A VM that is created from now on needs Keel-Vm-Id only if its name is known to be used.\n");
  return {};
}

}  // namespace

void add_recovery_commands(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  CLI::App& recovering =
      *cli.api_command(vm, "recover", "Go on from one replica, when the other two are destroyed",
                       [&cli, options](ApiClient& api) { return recover(cli, api, *options); });
  recovering.add_option("VM", options->vm)->required();
  CLI::Option* accept = recovering.add_flag("--accept-loss", options->accept_loss,
                                            "Do it, with --plan. Otherwise it only says what may be lost");
  recovering.add_option("--plan", options->plan, "The id that was shown with the loss that you accept")
      ->type_name("ID")
      ->needs(accept);
  options->wait.add_to(recovering);

  CLI::App& store = cli.group("lease-store", "Repair the lease store");
  CLI::App& rebuilding = *cli.api_command(
      store, "rebuild",
      "After the lease store was restored or emptied, write the VMs' records anew from their replicas",
      [&cli, options](ApiClient& api) { return rebuild(cli, api, *options); });
  rebuilding.add_option("--lost", options->lost, "Hosts to go on without")->delimiter(',')->type_name("A,B");
  rebuilding.add_flag("--start-found", options->start_found, "Start even the VMs that have no record")
      ->excludes(rebuilding.add_flag("--stopped", options->stopped, "Leave every VM stopped"));
  cli.api_command(store, "trust-names",
                  "After a rebuild, declare that no client still repeats a request to a deleted VM",
                  [&cli](ApiClient& api) { return trust_names(cli, api); });
}

}  // namespace keel::cli
