// keel trace
#include "cli/cli.h"
#include "cli/text.h"
#include "cli/trace_key.h"

namespace keel::cli {
namespace {

struct Options {
  std::string vm;
  std::string client;
  std::optional<uint64_t> number;
  std::string owner;
  std::optional<std::string> key;
};

std::string meaning_of(const Json& trace) {
  const Json& state = trace.at("state");
  if (state == "replied") return "the guest ran it once, and its reply is committed";
  if (state == "taken") return "the guest has taken it, and has not replied yet";
  if (state == "queued") return "it waits for the guest to take it";
  if (state == "abandoned")
    return "it may have run: the guest ended without replying, or an operator ended it";
  if (state == "too_old") return "the VM no longer remembers whether it ran, and will never run it";
  if (state == "not_run")
    return "it has not run so far. It will if a try is on its way, or its client sends it";
  return "it may have run. " + trace.value("doubt", "");
}

std::string name_of(const Json& swap) {
  return fmt::format("swap {}{}", swap.at("outlet") == "default" ? "" : word(swap.at("outlet")) + ":",
                     word(swap.at("number")));
}

std::string key_of(const Json& swap) {
  return fmt::format("the key {:?}{}", swap.value("key", ""), swap.at("alone") ? "" : " (tied by order)");
}

// What one primary saw, by time.
std::multimap<int64_t, std::string> happenings(const Json& seen) {
  std::multimap<int64_t, std::string> all;
  std::map<uint64_t, std::pair<int64_t, std::vector<std::string>>> commits;
  const auto add_step = [&](const Json& step, std::string text, std::string released) {
    if (step.is_null()) return;
    all.emplace(step.at("time_ns"), std::move(text));
    auto& [time, outputs] = commits[step.at("checkpoint")];
    time = step.at("committed_ns");
    if (!released.empty()) outputs.push_back(std::move(released));
  };
  if (!seen.at("arrived_ns").is_null()) all.emplace(seen.at("arrived_ns"), "arrived");
  add_step(seen.at("taken"), "the guest took it", "");
  for (const Json& swap : seen.at("swaps")) {
    const std::string name = name_of(swap);
    add_step(swap.at("issued"), fmt::format("the guest issued {} of {}", name, key_of(swap)), name);
    if (!swap.at("answered_ns").is_null())
      all.emplace(swap.at("answered_ns"),
                  fmt::format("the service {} {}", swap.at("swapped") ? "applied" : "refused", name));
  }
  add_step(seen.at("replied"), "the guest replied", "the reply");
  for (const auto& [checkpoint, commit] : commits) {
    const auto& [time, outputs] = commit;
    all.emplace(time, fmt::format("checkpoint {} committed{}{}", checkpoint,
                                  outputs.empty() ? "" : ", releasing ", fmt::join(outputs, " and ")));
  }
  return all;
}

std::string timeline(const Json& trace) {
  std::vector<std::vector<std::string>> rows{{"TIME", "AFTER ms", "HOST", "WHAT"}};
  std::optional<int64_t> first;
  std::string notes;
  for (const Json& seen : trace.at("sightings")) {
    for (const auto& [time, what] : happenings(seen)) {
      first = first.value_or(time);
      rows.push_back({time_text(time), fmt::format("{:.2f}", to_ms(Duration(time - *first))),
                      word(seen.at("host")), what});
    }
    if (seen.at("more_swaps") > 0)
      notes += fmt::format("It led to {} more swaps.\n", word(seen.at("more_swaps")));
  }
  if (!trace.at("silent_hosts").empty())
    notes += fmt::format("No answer from {}, which may have seen more.\n", some_of(trace.at("silent_hosts")));
  if (first) return "\n" + table(rows) + notes;
  return trace.at("state") == "not_run" || trace.at("state") == "unknown"
             ? notes
             : "\nNo host remembers its times.\n" + notes;
}

Result<> trace(const Cli& cli, ApiClient& api, const Options& options) {
  if (options.key) return trace_key(cli, api, *options.key, options.vm);
  if (!options.number) return fail(Errc::invalid, "give a VM, a client and a number, or --key");
  const std::string owner = options.owner.empty() ? "" : "?owner=" + url_escape(options.owner);
  return api.get(inbox_target(options.vm, options.client, *options.number) + "/trace" + owner)
      .map([&](const Json& found) {
        std::vector<std::vector<std::string>> rows{
            {"instruction",
             fmt::format("{} of client {} to {}", *options.number, options.client, options.vm)},
            {"owner", word(found.at("owner"))},
            {"state", fmt::format("{}: {}", word(found.at("state")), meaning_of(found))}};
        if (!found.at("reply").is_null())
          rows.push_back({"reply", fmt::format("{:?}", found.value("reply", ""))});
        for (const Json& swap : found.value("swaps", Json::array())) {
          const Json& swapped = swap.at("swapped");
          const char* outcome = swapped.is_null() ? "open" : swapped ? "applied" : "refused";
          rows.push_back({name_of(swap), fmt::format("{}: {}", outcome, key_of(swap))});
        }
        cli.print(found, table(rows) + timeline(found));
      });
}

}  // namespace

void add_trace_command(Cli& cli) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.api_command(cli.root(), "trace", "Say what became of one instruction or key, without running it",
                       [&cli, options](ApiClient& api) { return trace(cli, api, *options); });
  CLI::Option* key =
      command.add_option("--key", options->key,
                         "Find the requests and calls with this idempotency key, in all VMs or those given");
  command.add_option("VM", options->vm);
  command.add_option("CLIENT", options->client, "The name under which it was sent")->excludes(key);
  command.add_option("NUMBER", options->number);
  command
      .add_option("--owner", options->owner,
                  "For the client keel: whose it was, such as client:branch-7 (default: yours)")
      ->type_name("HOLDER")
      ->excludes(key);
}

}  // namespace keel::cli
