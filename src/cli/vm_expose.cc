// keel vm expose|unexpose|hostnames
#include "cli/vm_expose.h"

#include <ranges>

#include "cli/text.h"
#include "config/files.h"
#include "gateway/client_authority.h"
#include "protocol/limits.h"

namespace keel::cli {
namespace {

constexpr size_t kLargestCaFile = 1 * MiB;

struct Options {
  std::string vm;
  std::string hostname;
  ExposeOptions expose;
};

// A word that is no number stays a word, for the check of the settings to refuse.
Json statuses_in(std::string_view list) {
  Json statuses = Json::array();
  for (const auto part : std::views::split(list == "none" ? "" : list, ','))
    statuses.push_back(parse_json({part.begin(), part.end()}).value_or(Json("")));
  return statuses;
}

std::string words(const Json& list) {
  std::string text;
  for (const Json& each : list) text += (text.empty() ? "" : ",") + word(each);
  return word(text);
}

std::string hostnames_table(const Json& exposures) {
  std::vector<std::vector<std::string>> rows{
      {"HOSTNAME", "VM", "KEYS KEPT", "NO EFFECT", "CREDENTIAL HEADERS", "CERTIFICATE"}};
  for (const Json& each : exposures) {
    const Json& settings = each.at("settings");
    rows.push_back({word(each.at("hostname")), word(each.at("vm")),
                    word(settings.at("key_lifetime_s")) + " s", words(settings.at("no_effect_statuses")),
                    words(settings.at("credential_headers")),
                    is_blank(settings.at("client_ca")) ? "-" : "required"});
  }
  return table(rows) + old_default_notices(exposures);
}

Result<> check_has_port(const Json& vm) {
  const Json& program = vm.at("program");
  if (program.is_null() || !program.value("http", Json()).is_null()) return {};
  return fail(Errc::conflict, "the program of {} has no HTTP port", word(vm.at("name")));
}

Result<> run_expose(const Cli& cli, ApiClient& api, Options& options) {
  ExposeOptions& given = options.expose;
  const auto call = [&](Exposing how) {
    return expose(api, options.vm, given.wanted, given.accept_repeats, how);
  };
  return given.finish()
      .and_then([&] { return api.get_vm(options.vm); })
      .and_then(check_has_port)
      .and_then([&] { return call(Exposing::only_check); })
      .and_then([&](const Json&) { return give_key_room(api, options.vm); })
      .and_then([&](const Json&) { return call(Exposing::for_real); })
      .map([&](const Json& all) {
        cli.print({{"hostnames", all}}, hostnames_table(all));
      });
}

Result<> run_list(const Cli& cli, ApiClient& api, const std::string& vm) {
  return list_hostnames(api).map([&](const Json& all) {
    Json shown = Json::array();
    for (const Json& each : all) {
      if (vm.empty() || each.at("vm") == vm) shown.push_back(each);
    }
    cli.print({{"hostnames", shown}}, hostnames_table(shown));
  });
}

}  // namespace

Result<> WantedHostnames::normalise() {
  for (std::string& hostname : hostnames) {
    const Result<std::string> parsed = gateway::parse_hostname(hostname);
    if (!parsed) return pass_on(parsed);
    hostname = *parsed;
  }
  return gateway::change_terms({}, settings).map([this](const gateway::Terms& terms) {
    settings = to_json(terms);
  });
}

Result<std::string> read_client_ca(const std::filesystem::path& file) {
  return read_file(file, kLargestCaFile).and_then(gateway::certificates_in).map_error([](const Error& error) {
    return Error{Errc::invalid, error.message};
  });
}

Result<Json> expose(ApiClient& api, const std::string& vm, const WantedHostnames& wanted, bool accept_repeats,
                    Exposing how) {
  Json all = Json::array();
  for (const std::string& hostname : wanted.hostnames) {
    const std::string target = fmt::format("{}/expose?hostname={}&accept_repeats={}&check={}", vm_target(vm),
                                           url_escape(hostname), accept_repeats, how == Exposing::only_check);
    const Result<Json> answer =
        api.call({.method = "POST", .target = target, .body = to_text(wanted.settings)}).and_then(body_json);
    if (!answer) return pass_on(answer);
    all.push_back(*answer);
  }
  return all;
}

Result<Json> give_key_room(ApiClient& api, const std::string& vm) {
  return api.get_vm(vm).and_then([&](const Json& now) -> Result<Json> {
    if (now.value("key_room_mib", Json()) != 0) return now;
    return api.json("POST",
                    fmt::format("{}/grow?key_room_mib={}", vm_target(vm), limits::kDefaultKeyRoom / MiB));
  });
}

Result<Json> unexpose(ApiClient& api, const std::string& vm, const std::string& hostname) {
  return api.json("POST", vm_target(vm) + "/unexpose?hostname=" + url_escape(hostname));
}

Result<Json> list_hostnames(ApiClient& api) {
  return api.get("/v1/hostnames").map([](const Json& list) { return list.at("hostnames"); });
}

std::string old_default_notices(const Json& exposures) {
  std::string text;
  for (const Json& each : exposures) {
    if (!each.value("had_old_default", false)) continue;
    text += fmt::format(
        "{1}: 401, 403, 404 and 429 no longer free a key. Choose with `keel vm expose {0} {1} --no-effect`\n",
        word(each.at("vm")), word(each.at("hostname")));
  }
  return text;
}

void add_accept_repeats_flag(CLI::App& command, bool& accept_repeats) {
  command.add_flag("--accept-repeats", accept_repeats,
                   "Take a hostname from its last VM, although that one's idempotency keys could run again");
}

void ExposeOptions::add_to(CLI::App& command, CLI::Option* hostnames) {
  Json& settings = wanted.settings;
  command
      .add_option_function<uint64_t>(
          "--key-lifetime", [&settings](uint64_t seconds) { settings["key_lifetime_s"] = seconds; },
          "How long an idempotency key is kept (default: 86400)")
      ->option_text("SECONDS")
      ->needs(hostnames);
  command
      .add_option_function<std::vector<std::string>>(
          "--credential-header",
          [&settings](const auto& names) {
            settings["credential_headers"] =
                names == std::vector<std::string>{"none"} ? Json::array() : Json(names);
          },
          "Another header that identifies a caller, as Authorization does, or none; repeat it for more")
      ->option_text("NAME")
      ->allow_extra_args(false)
      ->needs(hostnames);
  command
      .add_option_function<std::string>(
          "--no-effect",
          [&settings](const auto& list) { settings["no_effect_statuses"] = statuses_in(list); },
          "The statuses that free a key, such as 401,429 (default: none)")
      ->option_text("STATUSES")
      ->needs(hostnames);
  command
      .add_option("--client-ca", client_ca_file,
                  "Let in only callers with a certificate from these authorities")
      ->option_text("FILE")
      ->check(CLI::ExistingFile)
      ->needs(hostnames);
  command
      .add_flag_callback(
          "--no-client-ca", [&settings] { settings["client_ca"] = ""; },
          "Let in callers without a certificate (the default)")
      ->excludes("--client-ca")
      ->needs(hostnames);
  add_accept_repeats_flag(command, accept_repeats);
}

Result<> ExposeOptions::finish() {
  if (!client_ca_file.empty()) {
    const Result<std::string> pem = read_client_ca(client_ca_file);
    if (!pem) return pass_on(pem);
    wanted.settings["client_ca"] = *pem;
  }
  const Json named = wanted.settings;
  return wanted.normalise().map([&] { wanted.settings = named; });
}

void add_vm_expose_commands(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  CLI::App& exposing = *cli.api_command(
      vm, "expose", "Route hostnames at the gateway to a VM, or change the settings that are named",
      [&cli, options](ApiClient& api) { return run_expose(cli, api, *options); });
  exposing.add_option("VM", options->vm)->required();
  options->expose.add_to(exposing,
                         exposing.add_option("HOSTNAME", options->expose.wanted.hostnames)->required());

  CLI::App& unexposing =
      *cli.api_command(vm, "unexpose", "Stop routing a hostname to a VM", [&cli, options](ApiClient& api) {
        return unexpose(api, options->vm, options->hostname).map([&](const Json& answer) {
          cli.print(answer, fmt::format("{} is no longer exposed\n", word(answer.at("hostname"))));
        });
      });
  unexposing.add_option("VM", options->vm)->required();
  unexposing.add_option("HOSTNAME", options->hostname)->required();

  cli.api_command(vm, "hostnames", "List the hostnames that the gateway serves",
                  [&cli, options](ApiClient& api) { return run_list(cli, api, options->vm); })
      ->add_option("VM", options->vm, "Only this VM's");
}

}  // namespace keel::cli
