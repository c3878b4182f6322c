// keel replica show|stale-write: checking the promises from outside.
#include "cli/cli.h"
#include "cli/text.h"

namespace keel::cli {
namespace {

struct Options {
  std::string vm;
  std::string host;
  uint64_t generation = UINT64_MAX;  // The default: one below the replica's promise.
};

// Asks the chosen host, or each that has a replica. One that fails is listed with its error.
Result<Json> ask_replicas(ApiClient& api, const Options& options, const std::string& route,
                          const char* method) {
  std::vector<std::string> hosts{options.host};
  if (options.host.empty()) {
    const Result<Json> vm = api.get(vm_target(options.vm));
    if (!vm) return pass_on(vm);
    hosts.clear();
    for (const Json& replica : vm->at("replicas")) {
      hosts.push_back(replica.at("host"));
    }
  }
  Json answers = Json::array();
  for (const std::string& host : hosts) {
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
      {"HOST", "ID", "PROMISED", "STAMP", "LAST", "DIGESTS AT", "MEMORY", "DISK", "STATE"}};
  std::string failures;
  for (const Json& replica : *replicas) {
    if (replica.contains("error")) {
      failures += word(replica.at("error")) + "\n";
      continue;
    }
    const Json& last = replica.at("last");
    rows.push_back({word(replica.at("host")), word(replica.at("id")), word(replica.at("promised")),
                    word(replica.at("stamp")),
                    fmt::format("{} (g{})", word(last.at("number")), word(last.at("generation")))});
    for (const char* part : {"checkpoint", "memory", "disk", "state"}) {
      rows.back().push_back(replica.at("digests").is_null() ? "-" : word(replica.at("digests").at(part)));
    }
  }
  cli.print({{"replicas", *replicas}}, table(rows) + failures);
  return {};
}

Result<> offer_stale_write(Cli& cli, ApiClient& api, const Options& options) {
  const std::string query =
      options.generation == UINT64_MAX ? "" : fmt::format("?generation={}", options.generation);
  const Result<Json> answers = ask_replicas(api, options, "/stale-write" + query, "POST");
  if (!answers) return pass_on(answers);
  std::string text;
  for (const Json& answer : *answers) {
    const bool refused = answer.value("refused", false) && answer.value("unchanged", false);
    if (!refused) cli.set_exit(Exit::failed);
    text += answer.contains("error")
                ? word(answer.at("error")) + "\n"
                : fmt::format("{} {} a write under generation {}; it has promised {}\n",
                              word(answer.at("host")), refused ? "refused" : "DID NOT REFUSE",
                              word(answer.at("offered")), word(answer.at("promised")));
  }
  cli.print({{"replicas", *answers}}, text);
  return {};
}

}  // namespace

void add_replica_commands(Cli& cli) {
  CLI::App& group = cli.group("replica", "Inspect a VM's replicas");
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
}

}  // namespace keel::cli
