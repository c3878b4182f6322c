// keel vm set
#include "cli/network.h"
#include "protocol/limits.h"
#include "protocol/program/declarations.h"

namespace keel::cli {
namespace {

struct Options {
  std::string vm;
  uint32_t concurrency = 0;
  Declarations declarations;
  std::optional<std::string> prefer_site;
  NetworkSpec network;
};

Result<> set(const Cli& cli, ApiClient& api, const Options& options, bool sets_concurrency) {
  const auto& [kind, run, reconciles, grace, safe_to_end] = options.declarations;
  const bool declares = kind || run || reconciles || safe_to_end;
  if (!declares && !sets_concurrency && !options.prefer_site && options.network.empty())
    return fail(Errc::invalid,
                "give --concurrency, --prefer-site, --listen, --connect, --address, --safe-to-end, --kind, "
                "--run or --reconciles");
  Result<Json> answer;
  std::string text;  // What has been done.
  if (declares) {
    answer = api.declare_vm(options.vm, options.declarations);
    if (answer) text = fmt::format("{} has its new declarations\n", options.vm);
  }
  if (answer && sets_concurrency) {
    answer = api.set_concurrency(options.vm, options.concurrency);
    if (answer)
      text += options.concurrency == 0
                  ? fmt::format("{} has the default concurrency\n", options.vm)
                  : fmt::format("{} has a concurrency of {}\n", options.vm, options.concurrency);
  }
  if (const std::optional<std::string>& site = options.prefer_site; answer && site) {
    answer = api.prefer_site(options.vm, *site);
    if (answer)
      text += site->empty()
                  ? fmt::format("{} prefers no site\n", options.vm)
                  : fmt::format("{} prefers {}, and runs there once the cluster has been calm for a minute\n",
                                options.vm, *site);
  }
  if (answer && !options.network.empty()) {
    answer = api.set_network(options.vm, options.network);
    if (answer) text += fmt::format("{} has {}\n", options.vm, rules_text(answer->at("network")));
  }
  // The exit codes of a refusal say that nothing was done.
  if (!answer && !text.empty()) {
    const Errc code = answer.error().code;
    const bool may_pass = code == Errc::unknown || code == Errc::unavailable || code == Errc::busy;
    return fail(may_pass ? Errc::unknown : Errc::io, "{}The next change failed: {}", text,
                answer.error().message);
  }
  return answer.map([&](const Json& last) { cli.print(last, text); });
}

}  // namespace

CLI::Option* add_concurrency_option(CLI::App& command, uint32_t& concurrency) {
  return command
      .add_option("--concurrency", concurrency,
                  "How many requests a service is given at once (0, the default: one for each 4 MiB, and at "
                  "least 8)")
      ->type_name("NUMBER")
      ->check(CLI::Range(size_t{0}, limits::kOpenRequests).description(""));
}

void add_declaration_options(CLI::App& command, Declarations& declarations) {
  command
      .add_option_function<std::string>(
          "--safe-to-end",
          [&declarations](const std::string& when) { declarations.safe_to_end = when == "none" ? "" : when; },
          "When a program that has paid may be ended: between-requests if it pays only while it serves one, "
          "on-exit if it finishes its work at SIGTERM and then exits with 0, or none")
      ->type_name("WHEN")
      ->check(CLI::IsMember(std::vector<std::string>{std::string(declared::kBetweenRequests),
                                                     std::string(declared::kOnExit), "none"})
                  .description(""));
  command
      .add_option_function<std::string>(
          "--kind",
          [&declarations](const std::string& kind) { declarations.kind = kind == "none" ? "" : kind; },
          "Without a port: a job, whose runs start at most once, or a worker, which can always run again. "
          "With none, it is a job unless it has --restart or --safe-to-end")
      ->type_name("KIND");
  command
      .add_option(
          "--run", declarations.run,
          "A name for the run, which makes the program a job with no restart policy. No name starts twice")
      ->type_name("NAME");
  command.add_flag_function(
      "--reconciles", [&declarations](int64_t count) { declarations.reconciles = count > 0; },
      "The program finds out what became of earlier programs' swaps, so a restart needs no operator");
}

void add_vm_set_command(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.api_command(vm, "set", "Change a VM's concurrency, site, network or declarations, with no restart",
                       [&cli, &vm, options](ApiClient& api) {
                         return set(cli, api, *options, vm.get_subcommand("set")->count("--concurrency") > 0);
                       });
  command.add_option("VM", options->vm)->required();
  add_concurrency_option(command, options->concurrency);
  command
      .add_option_function<std::string>(
          "--prefer-site", [options](const std::string& site) { options->prefer_site = site; },
          "Keep its primary in this site while that is possible, or with '' in any")
      ->type_name("SITE");
  add_network_options(command, options->network);
  add_declaration_options(command, options->declarations);
}

}  // namespace keel::cli
