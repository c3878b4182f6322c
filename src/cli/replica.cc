// keel replica show|stale-write|discard
#include "cli/text.h"
#include "cli/wait.h"

namespace keel::cli {
namespace {

struct Options {
  std::string vm;
  std::string host;
  uint64_t generation = UINT64_MAX;  // The default: one below the replica's promise.
  std::string id;
  bool accept_loss = false;
  WaitOptions wait;
};

// A VM whose record is missing can still have replicas.
Result<std::vector<std::string>> hosts_of(ApiClient& api, const std::string& name) {
  std::vector<std::string> hosts;
  const Result<Json> vm = api.get(vm_target(name));
  if (vm) {
    for (const Json& replica : vm->at("replicas")) hosts.push_back(replica.at("host"));
    return hosts;
  }
  if (vm.error().code == Errc::not_found) hosts = unexplained_hosts(api, name);
  if (hosts.empty()) return pass_on(vm);
  return hosts;
}

// Asks the chosen host, or each that has a replica. One that fails is listed with its error.
Result<Json> ask_replicas(ApiClient& api, const Options& options, const std::string& route,
                          const char* method) {
  const auto hosts = options.host.empty() ? hosts_of(api, options.vm) : std::vector{options.host};
  if (!hosts) return pass_on(hosts);
  Json answers = Json::array();
  for (const std::string& host : *hosts) {
    const Result<Json> answer = api.call_host({host}, "/replicas/" + url_escape(options.vm) + route,
                                              {.method = method, .timeout = 600s})
                                    .and_then(body_json);
    if (!answer && (!options.host.empty() || answer.error().code == Errc::invalid)) return pass_on(answer);
    answers.push_back(answer ? *answer : Json{{"error", answer.error().message}});
    answers.back()["host"] = host;
  }
  return answers;
}

Result<> show(const Cli& cli, ApiClient& api, const Options& options) {
  const Result<Json> replicas = ask_replicas(api, options, "", "GET");
  if (!replicas) return pass_on(replicas);
  std::vector<std::vector<std::string>> rows{
      {"HOST", "ID", "PROMISED", "STAMP", "LAST", "DIGESTS AT", "MEMORY", "DISK", "STATE", "SUSPECT", "OUT"}};
  std::string notes;
  for (const Json& replica : *replicas) {
    if (replica.contains("error")) {
      notes += word(replica.at("error")) + "\n";
      continue;
    }
    const Json& last = replica.at("last");
    rows.push_back({word(replica.at("host")), word(replica.at("id")), word(replica.at("promised")),
                    word(replica.at("stamp")),
                    fmt::format("{} (g{})", word(last.at("number")), word(last.at("generation")))});
    for (const char* part : {"checkpoint", "memory", "disk", "state"}) {
      rows.back().push_back(replica.at("digests").is_null() ? "-" : word(replica.at("digests").at(part)));
    }
    rows.back().insert(rows.back().end(), {word(replica.at("suspect")), word(replica.at("out"))});
    if (!is_blank(replica.at("waiting")))
      notes += fmt::format("{}: {}\n", word(replica.at("host")), word(replica.at("waiting")));
  }
  cli.print({{"replicas", *replicas}}, table(rows) + notes);
  return {};
}

Result<> offer_stale_write(Cli& cli, ApiClient& api, const Options& options) {
  const std::string query =
      options.generation == UINT64_MAX ? "" : fmt::format("?generation={}", options.generation);
  const Result<Json> answers = ask_replicas(api, options, "/stale-write" + query, "POST");
  if (!answers) return pass_on(answers);
  std::string text;
  bool accepted = false;
  bool unasked = false;
  for (const Json& answer : *answers) {
    const bool refused = answer.value("refused", false) && answer.value("unchanged", false);
    unasked = unasked || answer.contains("error");
    accepted = accepted || (!refused && !answer.contains("error"));
    text += answer.contains("error")
                ? word(answer.at("error")) + "\n"
                : fmt::format("{} {} a write under generation {}; it has promised {}\n",
                              word(answer.at("host")), refused ? "refused" : "DID NOT REFUSE",
                              word(answer.at("offered")), word(answer.at("promised")));
  }
  if (accepted || unasked) cli.set_exit(accepted ? Exit::failed : Exit::no_quorum);
  cli.print({{"replicas", *answers}}, text);
  return {};
}

std::string describe_discard(const Json& plan) {
  std::string text = fmt::format(
      "No record explains the replicas of {} (id {}) on {}. Their last checkpoint is {}.\n",
      word(plan.at("vm")), word(plan.at("id")), some_of(plan.at("hosts")), word(plan.at("checkpoint")));
  if (!plan.at("running_on").is_null())
    text +=
        fmt::format("Its guest is STILL RUNNING on {}, and will be ended.\n", word(plan.at("running_on")));
  return text +
         "Discarding them deletes that VM's memory and disk for good, also on hosts that do not answer "
         "now.\n";
}

Result<> discard(Cli& cli, ApiClient& api, const Options& options) {
  const std::string target = vm_target(options.vm) + "/discard?id=" + url_escape(options.id);
  Result<Json> now = api.get(target);
  if (!now) return pass_on(now);
  if (!now->at("discarded")) {
    if (!options.accept_loss) {
      cli.print(*now, describe_discard(*now) +
                          "Nothing was done. `keel lease-store rebuild` brings the VM back. To delete it, "
                          "add --accept-loss.\n");
      cli.set_exit(Exit::refused);
      return {};
    }
    fmt::print(stderr, "{}", describe_discard(*now));
    now = api.json("POST", target);
    if (!now) return pass_on(now);
  }
  if (!options.wait.no_wait) {
    Result<> waited = wait_for(options.wait, [&] {
      return api.get(target).and_then([&](Json left) -> Pending {
        now = std::move(left);
        return now->at("hosts").empty() ? Pending(kDone)
                                        : "replicas are left on " + some_of(now->at("hosts"));
      });
    });
    if (!waited) return waited;
  }
  cli.print(*now, fmt::format("The replicas of {} (id {}) are discarded\n", options.vm, options.id));
  return {};
}

}  // namespace

void add_replica_commands(Cli& cli) {
  CLI::App& group = cli.group("replica", "Inspect a VM's replicas, or discard those that no record explains");
  const auto options = std::make_shared<Options>();
  CLI::App* showing =
      cli.api_command(group, "show", "Show each replica's promise, log position and image digests",
                      [&cli, options](ApiClient& api) { return show(cli, api, *options); });
  CLI::App* offering =
      cli.api_command(group, "stale-write", "Offer a write under an old generation, to see it refused",
                      [&cli, options](ApiClient& api) { return offer_stale_write(cli, api, *options); });
  for (CLI::App* command : {showing, offering}) {
    command->add_option("VM", options->vm)->required();
    command->add_option("--host", options->host, "Only the replica there")->type_name("HOST");
  }
  offering->add_option("--generation", options->generation, "Default: the one before the replica's promise");

  CLI::App& discarding =
      *cli.api_command(group, "discard", "Delete replicas that no record explains",
                       [&cli, options](ApiClient& api) { return discard(cli, api, *options); });
  discarding.add_option("VM", options->vm)->required();
  discarding.add_option("--id", options->id, "The VM's id, as `keel status` gives it")
      ->type_name("ID")
      ->required();
  discarding.add_flag("--accept-loss", options->accept_loss,
                      "Do it. Without this, it only says what would be deleted");
  options->wait.add_to(discarding);
}

}  // namespace keel::cli
