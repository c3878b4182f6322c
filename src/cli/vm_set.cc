// keel vm set
#include "cli/cli.h"
#include "protocol/limits.h"

namespace keel::cli {
namespace {

struct Options {
  std::string vm;
  uint32_t concurrency = 0;
};

Result<> set(const Cli& cli, ApiClient& api, const Options& options) {
  return api.set_concurrency(options.vm, options.concurrency).map([&](const Json& answer) {
    cli.print(answer, options.concurrency == 0
                          ? fmt::format("{} has the default concurrency\n", options.vm)
                          : fmt::format("{} has a concurrency of {}\n", options.vm, options.concurrency));
  });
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

void add_vm_set_command(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *cli.api_command(vm, "set", "Change a VM's concurrency, with no restart",
                                       [&cli, options](ApiClient& api) { return set(cli, api, *options); });
  command.add_option("VM", options->vm)->required();
  add_concurrency_option(command, options->concurrency)->required();
}

}  // namespace keel::cli
