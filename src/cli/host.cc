// keel host list|cordon|uncordon|drain|ok-to-stop|lost|remove
#include "cli/loss.h"
#include "cli/text.h"
#include "cli/vm_expose.h"
#include "cli/wait.h"
#include "protocol/wire/reasons.h"

namespace keel::cli {
namespace {

struct Options {
  std::string host;
  std::vector<std::string> hosts;
  bool replicas = false;
  bool accept_loss = false;
  WaitOptions wait{.timeout_s = 0};
};

std::string host_target(std::string_view host) { return "/v1/hosts/" + url_escape(host); }

std::string hosts_target(const std::vector<std::string>& hosts, std::string_view route) {
  const std::string others = fmt::to_string(fmt::join(hosts.begin() + 1, hosts.end(), ","));
  return fmt::format("{}/{}?also={}", host_target(hosts.front()), route, url_escape(others));
}

Result<> list(const Cli& cli, ApiClient& api) {
  const Result<Json> listed = api.get("/v1/hosts");
  if (!listed) return pass_on(listed);
  warn_if_partial(*listed);
  std::vector<std::vector<std::string>> rows{{"NAME", "RACK", "STATE", "MODE", "PRIMARIES", "REPLICAS",
                                              "MEMORY MiB", "DISK MiB", "API", "WIRE", "TROUBLE"}};
  for (const Json& host : listed->at("hosts")) {
    const auto field = [&](const char* name) { return word(host.at(name)); };
    rows.push_back({field("name"), rack_text(host),
                    host.at("leaving") ? "leaving"
                    : host.at("up")    ? "up"
                    : host.at("lost")  ? "lost"
                                       : "down",
                    field("mode"), field("primaries"), field("replicas"),
                    field("memory_used_mib") + "/" + field("memory_mib"),
                    field("disk_used_mib") + "/" + field("disk_mib"), field("api_address"),
                    field("wire_version"), field("trouble")});
  }
  cli.print(*listed, table(rows));
  return {};
}

Result<> drain(const Cli& cli, ApiClient& api, const Options& options) {
  const std::string target =
      host_target(options.host) + (options.replicas ? "/drain?replicas=true" : "/drain");
  Result<Json> progress = api.json("POST", target);
  if (!progress) return pass_on(progress);
  const auto left = [&] {
    std::string text =
        fmt::format("{} still has {} primaries", options.host, word(progress->at("primaries")));
    if (options.replicas) text += fmt::format(" and {} replicas", word(progress->at("replicas")));
    return progress->at("stuck").empty() ? text : text + "; " + word(progress->at("stuck").front());
  };
  if (!options.wait.no_wait && !progress->at("finished")) {
    const HttpCall follow{.method = "POST", .target = target, .headers = {{kFollowsHeader, "true"}}};
    Result<> waited = wait_for(options.wait, [&] {
      return api.call(follow).and_then(body_json).and_then([&](Json now) -> Pending {
        progress = std::move(now);
        return progress->at("finished") ? Pending(kDone) : left();
      });
    });
    if (!waited) return waited;
  }
  cli.print(*progress, (progress->at("finished") ? options.host + " is drained" : left()) + "\n");
  return {};
}

// A host that has just been upgraded has yet to say which kernels its guests have.
Result<Json> raise_level(ApiClient& api) {
  Result<Json> raised = fail(Errc::unavailable, "interrupted");
  // The cluster does not go on with this by itself, so the last refusal is the answer if the wait ends early.
  std::ignore = wait_for({}, [&]() -> Pending {
    raised = api.json("POST", "/v1/level");
    const bool is_early =
        !raised && raised.error().code == Errc::unavailable && raised.error().is(reason::kOldKernel);
    return is_early ? raised.error().message : Pending(kDone);
  });
  return raised;
}

Result<> ok_to_stop(Cli& cli, ApiClient& api, const std::vector<std::string>& hosts) {
  return api.get(hosts_target(hosts, "ok-to-stop")).map([&](const Json& verdict) {
    cli.print(verdict,
              verdict.at("ok") ? "ok to stop\n" : "not ok to stop: " + word(verdict.at("reason")) + "\n");
    if (!verdict.at("ok")) cli.set_exit(Exit::refused);
  });
}

}  // namespace

void add_host_commands(Cli& cli) {
  CLI::App& group = cli.group("host", "List hosts, and take them in and out of service");
  const auto options = std::make_shared<Options>();
  const auto on_host = [&](const char* name, const char* summary,
                           std::function<Result<>(ApiClient&)> run) -> auto& {
    CLI::App& command = *cli.api_command(group, name, summary, std::move(run));
    command.add_option("HOST", options->host)->required();
    return command;
  };
  const auto set_mode = [&cli, options](const char* route) {
    return [&cli, options, route](ApiClient& api) {
      return api.json("POST", host_target(options->host) + route).map([&](const Json& host) {
        cli.print(host, fmt::format("{} is {}\n", options->host, word(host.at("mode"))));
      });
    };
  };

  cli.api_command(group, "list", "List the hosts", [&cli](ApiClient& api) { return list(cli, api); });
  on_host("cordon", "Give a host nothing new", set_mode("/cordon"));
  on_host("uncordon", "End a cordon or a drain", set_mode("/uncordon"));

  CLI::App& draining = on_host("drain", "Hand over a host's primaries, as before a reboot",
                               [&cli, options](ApiClient& api) { return drain(cli, api, *options); });
  draining.add_flag("--replicas", options->replicas, "Move its replicas too, as before removing it");
  options->wait.add_to(draining);

  cli.api_command(group, "ok-to-stop", "Check that every VM keeps its majority without these hosts",
                  [&cli, options](ApiClient& api) { return ok_to_stop(cli, api, options->hosts); })
      ->add_option("HOST", options->hosts)
      ->required();

  CLI::App& losing =
      *cli.api_command(group, "lost", "Declare that hosts will never return, so that no VM waits for them",
                       [&cli, options](ApiClient& api) {
                         return declare_lost(cli, api, hosts_target(options->hosts, "lost"),
                                             options->accept_loss, options->wait);
                       });
  losing.add_option("HOST", options->hosts)->required();
  losing.add_flag("--accept-loss", options->accept_loss, "Do it. Without this, it only says what is assumed");
  options->wait.add_to(losing);

  cli.api_command(
      group, "raise-level", "End an upgrade: use the new formats, and refuse older hosts",
      [&cli](ApiClient& api) {
        return raise_level(api).map([&](const Json& raised) {
          cli.print(raised, fmt::format("the cluster is at level {}\n{}", word(raised.at("level")),
                                        old_default_notices(list_hostnames(api).value_or(Json::array()))));
        });
      });

  on_host("remove", "Forget a host that holds no replica", [&cli, options](ApiClient& api) {
    return api.json("DELETE", host_target(options->host)).map([&](const Json& removed) {
      cli.print(removed, options->host + " is removed\n");
    });
  });
}

}  // namespace keel::cli
