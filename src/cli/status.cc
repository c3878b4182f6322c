#include "cli/cli.h"

namespace keel::cli {

void add_status_commands(Cli& cli) {
  cli.api_command(cli.root(), "status", "Show the cluster's health", [&cli](ApiClient& api) {
    return api.get("/v1/status").map([&](const Json& status) { cli.print(status, to_text(status, 2) + "\n"); });
  });
}

}  // namespace keel::cli
