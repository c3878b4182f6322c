// keel vm calls
#include "cli/cli.h"
#include "cli/text.h"

namespace keel::cli {
namespace {

constexpr size_t kWidestCell = 120;

struct Options {
  std::string vm;
  std::string resolve;
  std::string as;
  std::optional<std::string> give_up;
  bool without_proof = false;
};

std::string cell(const Json& value) {
  const std::string text = word(value);
  return printable(text.size() > kWidestCell ? text.substr(0, kWidestCell) + "..." : text);
}

std::string list_text(const Json& list) {
  const std::string vm = word(list.at("vm"));
  std::vector<std::vector<std::string>> rows{{"ID", "OUTLET", "STATE", "KEY", "REQUEST", "BODY"}};
  std::string notes;
  bool any_in_doubt = false;
  for (const Json& call : list.at("calls")) {
    const bool in_doubt = call.at("state") == "in_doubt";
    any_in_doubt = any_in_doubt || in_doubt;
    rows.push_back({cell(call.at("id")), cell(call.at("outlet")), in_doubt ? "in doubt" : "open",
                    printable(word(call.at("key"))), cell(call.at("method")) + ' ' + cell(call.at("path")),
                    cell(call.at("body"))});
    if (!is_blank(call.at("why")))
      notes += fmt::format("{}: {}\n", cell(call.at("id")), printable(word(call.at("why"))));
  }
  if (any_in_doubt) {
    notes += fmt::format(
        "\nAsk the service what became of each call in doubt, and see to the program's books. Then run "
        "`keel vm calls {} --resolve ID --as sent`, or `--as not-sent`\n",
        vm);
  }
  if (list.at("held"))
    notes += fmt::format(
        "The VM is held, and may have made calls that are not listed: see `keel vm accept {}`\n", vm);
  if (rows.size() == 1) return fmt::format("{} has no call that is open or in doubt\n{}", vm, notes);
  return table(rows) + (notes.empty() ? "" : '\n' + notes);
}

std::string given_up_text(const Json& end) {
  const std::string id = word(end.at("id"));
  const std::string vm = word(end.at("vm"));
  if (end.at("state") == "in_doubt") {
    return fmt::format(
        "Call {0} is sent no more, and is in doubt. Ask the service what became of it, and then run "
        "`keel vm calls {1} --resolve {0} --as sent`, or `--as not-sent`\n",
        id, vm);
  }
  if (end.at("state") == "answered")
    return fmt::format("Call {} was not given up: it got the status {}, which stands\n", id,
                       word(end.at("status")));
  if (end.at("state") == "not_sent")
    return fmt::format("Call {} was never sent, and its program gets 503. A retry is a new call\n", id);
  return fmt::format("Call {} was no payment, and its program gets 504\n", id);
}

Result<> run(const Cli& cli, ApiClient& api, const Options& options) {
  const std::string target = vm_target(options.vm) + "/calls";
  if (options.give_up) {
    return api
        .call({.method = "POST",
               .target = target + "?give_up=" + url_escape(*options.give_up),
               .timeout = 11min})
        .and_then(body_json)
        .map([&](const Json& end) { cli.print(end, given_up_text(end)); });
  }
  if (options.as.empty())
    return api.get(target).map([&](const Json& list) { cli.print(list, list_text(list)); });
  return api
      .json("POST", fmt::format("{}?resolve={}&as={}{}", target, url_escape(options.resolve), options.as,
                                options.without_proof ? "&without_proof=true" : ""))
      .map([&](const Json& result) {
        cli.print(result,
                  fmt::format("Call {} is resolved as {}. An equal call without a key is now a new one\n",
                              word(result.at("id")), options.as));
      });
}

}  // namespace

void add_vm_calls_command(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.api_command(vm, "calls", "List a VM's calls to HTTP outlets that are open or in doubt",
                       [&cli, options](ApiClient& api) { return run(cli, api, *options); });
  command.add_option("VM", options->vm)->required();
  CLI::Option* resolve =
      command.add_option("--resolve", options->resolve, "Takes this call in doubt off the list")
          ->type_name("ID");
  resolve->needs(command.add_option("--as", options->as, "Whether it has taken effect at the service")
                     ->check(CLI::IsMember({"sent", "not-sent"}))
                     ->needs(resolve));
  command
      .add_flag("--without-proof", options->without_proof,
                "Takes your word for `not-sent`, although Keel cannot tell how an attempt ended")
      ->needs(resolve);
  command
      .add_option("--give-up", options->give_up,
                  "Sends this open call no more, and waits for its running attempt to end")
      ->type_name("ID")
      ->excludes(resolve);
}

}  // namespace keel::cli
