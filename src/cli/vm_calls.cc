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

Result<> run(const Cli& cli, ApiClient& api, const Options& options) {
  const std::string target = vm_target(options.vm) + "/calls";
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
}

}  // namespace keel::cli
