// keel vm swaps
#include "cli/cli.h"
#include "cli/text.h"
#include "protocol/ports/owed.h"

namespace keel::cli {
namespace {

struct Options {
  std::string vm;
  std::optional<uint64_t> acknowledge;
  std::vector<uint64_t> only;
};

std::vector<std::string> row_of(const Json& swap) {
  const auto field = [&](const char* name) { return printable(word(swap.at(name))); };
  if (swap.contains("tcp"))
    return {field("id"), field("program"), "-", "-", "unknown", "-", '(' + field("tcp") + ')'};
  if (swap.contains("unlisted")) {
    return {field("id"),
            field("program"),
            "-",
            "-",
            "unknown",
            "-",
            fmt::format(swap.at("unreported")
                            ? fmt::runtime("(any of {} swaps: Keel cannot say which)")
                            : fmt::runtime("(up to {} more swaps, for which the list has no room)"),
                        field("unlisted"))};
  }
  const bool is_cut = swap.at("value_size") > kOwedValueBytes;
  return {field("id"),
          field("program"),
          field("outlet"),
          field("number"),
          field("outcome"),
          field("key"),
          field("value") + (is_cut ? "..." : "")};
}

std::string list_text(const Json& list, bool acknowledged) {
  const std::string vm = word(list.at("vm"));
  // `through` also covers what the running program has read, which no row shows.
  const Json& last = list.at("swaps").empty() ? list.at("through") : list.at("swaps").back().at("id");
  const std::string hint = fmt::format("`keel vm swaps {} --acknowledge {}`", vm, word(last));
  if (list.at("swaps").empty()) {
    return fmt::format("{} has no swap that waits to be acknowledged{}\n", vm,
                       acknowledged || list.at("through") == 0
                           ? ""
                           : fmt::format(". {} answers for all its swaps so far", hint));
  }
  std::vector<std::vector<std::string>> rows{
      {"ID", "PROGRAM", "OUTLET", "NUMBER", "OUTCOME", "KEY", "VALUE"}};
  for (const Json& swap : list.at("swaps")) rows.push_back(row_of(swap));
  const auto is_read = [](const Json& swap) { return swap.at("program") == "read"; };
  std::string text = table(rows) + '\n';
  if (std::ranges::any_of(list.at("swaps"), is_read)) {
    text +=
        "Those marked `read` were given to a program that has ended, and Keel cannot see whether it recorded "
        "them. Nothing waits for them\n";
  }
  if (list.at("swaps").back().at("program") == "present")
    text += "The id of one marked `present` also answers for all that the running program paid before it\n";
  if (std::ranges::all_of(list.at("swaps"), is_read))
    return fmt::format("{}{} takes them off the list\n", text, hint);
  return fmt::format(
      "{}The program's books may lack these swaps, and an open one will still be sent. Once you have "
      "seen to them, run {}, or `--acknowledge-only ID` for each{}\n",
      text, hint, list.at("held") ? ". The new program waits for that" : "");
}

Result<> show_swaps(const Cli& cli, ApiClient& api, const Options& options) {
  const std::string target = vm_target(options.vm) + "/swaps";
  const Result<Json> list =
      options.acknowledge ? api.json("POST", fmt::format("{}?acknowledge={}", target, *options.acknowledge))
      : options.only.empty()
          ? api.get(target)
          : api.json("POST", fmt::format("{}?acknowledge_only={}", target, fmt::join(options.only, ",")));
  return list.map([&](const Json& all) { cli.print(all, list_text(all, options.acknowledge.has_value())); });
}

}  // namespace

void add_vm_swaps_command(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.api_command(vm, "swaps", "List the swaps whose outcomes a VM's programs have not had",
                       [&cli, options](ApiClient& api) { return show_swaps(cli, api, *options); });
  command.add_option("VM", options->vm)->required();
  CLI::Option* through =
      command.add_option("--acknowledge", options->acknowledge, "Takes those up to this id off the list")
          ->type_name("ID")
          ->check(CLI::NonNegativeNumber.description(""));
  command
      .add_option("--acknowledge-only", options->only, "Takes only these off the list, with commas between")
      ->type_name("ID,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::NonNegativeNumber.description(""))
      ->excludes(through);
}

}  // namespace keel::cli
