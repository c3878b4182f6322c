#include "cli/site.h"

#include "cli/loss.h"
#include "cli/text.h"

namespace keel::cli {
namespace {

struct Options {
  std::string site;
  bool accept_loss = false;
  WaitOptions wait{.timeout_s = 0};
};

Result<> list(const Cli& cli, ApiClient& api) {
  const Result<Json> status = api.get("/v1/status");
  if (!status) return pass_on(status);
  const Json& sites = status->at("sites");
  std::vector<std::vector<std::string>> rows{
      {"NAME", "STATE", "HOSTS UP", "PRIMARIES", "ETCD MEMBERS", "ITS LOSS PAUSES VMS", "STOPS ETCD"}};
  for (const Json& site : sites.at("list")) {
    const auto field = [&](const char* name) { return word(site.at(name)); };
    rows.push_back({field("name"),
                    site.at("lost")            ? "lost"
                    : site.at("hosts_up") == 0 ? "down"
                                               : "up",
                    field("hosts_up") + "/" + field("hosts"), field("primaries"), field("lease_members"),
                    field("would_pause"), field("would_stop_lease_store")});
  }
  std::string text = table(rows);
  for (const Json& warning : sites.at("warnings")) text += fmt::format("warning: {}\n", word(warning));
  cli.print(sites, text);
  return {};
}

}  // namespace

void add_site_commands(Cli& cli) {
  CLI::App& group = cli.group("site", "List sites, and declare one lost");
  cli.api_command(group, "list", "List the sites, and what the loss of each would do",
                  [&cli](ApiClient& api) { return list(cli, api); });
  const auto options = std::make_shared<Options>();
  CLI::App& losing = *cli.api_command(
      group, "lost", "Declare that a site will not return, so that its replicas are made anew in the others",
      [&cli, options](ApiClient& api) {
        return declare_lost(cli, api, fmt::format("/v1/sites/{}/lost", url_escape(options->site)),
                            options->accept_loss, options->wait);
      });
  losing.add_option("SITE", options->site)->required();
  losing.add_flag("--accept-loss", options->accept_loss, "Do it. Without this, it only says what is assumed");
  options->wait.add_to(losing);
}

}  // namespace keel::cli
