#include "host/api/environment.h"

#include <map>
#include <set>

#include "client/sha256.h"
#include "protocol/devices/secrets.h"
#include "protocol/program/declarations.h"
#include "protocol/program/file_choices.h"
#include "protocol/program/http_guest.h"
#include "protocol/program/image_variables.h"
#include "protocol/program/outlets.h"
#include "protocol/program/restart_policy.h"
#include "vm/services.h"

namespace keel::host {
namespace {

constexpr std::chrono::milliseconds kLongestWait = 1h;

using Variables = std::map<std::string, std::string>;

// The loader uses GLIBC_TUNABLES to keep the program to instructions that every host has.
bool is_reserved(std::string_view name) {
  return (name.starts_with("KEEL_") && name != kWorkdirVariable && name != kUserVariable &&
          name != kImageDefaultsVariable) ||
         name == "GLIBC_TUNABLES";
}

Variables by_name(const Environment& environment) {
  Variables variables;
  for (const std::string& text : environment)
    variables[text.substr(0, text.find('='))] = text.substr(text.find('=') + 1);
  return variables;
}

// A name is a secret's or a plain variable's, whichever was set last.
Result<> change_variables(Variables& variables, const std::string& text, bool secret) {
  const Json changes = parse_json(text).value_or(Json());
  const auto is_change = [](const Json& value) { return value.is_string() || value.is_null(); };
  if (!changes.is_object() || !std::ranges::all_of(changes, is_change))
    return fail(Errc::invalid, "{} must be a JSON object whose values are strings, or null to remove one",
                secret ? "secrets" : "env");
  std::set<std::string> secrets;
  for (const auto name : std::views::split(variables[kSecretsVariable], ','))
    secrets.emplace(name.begin(), name.end());
  for (const auto& [name, value] : changes.items()) {
    if (name.empty() || name.find('=') != std::string::npos)
      return fail(Errc::invalid, "a variable's name must not be empty or contain =");
    if (is_reserved(name))
      return fail(Errc::invalid, "only Keel sets GLIBC_TUNABLES, and variables that begin with KEEL_");
    if (name == kWorkdirVariable && value.is_string() &&
        (secret || !value.get<std::string>().starts_with('/')))
      return fail(Errc::invalid, "the working folder is an absolute path, and no secret");
    if (name == kUserVariable && value.is_string() && (secret || ids_in(value.get<std::string>()).empty()))
      return fail(Errc::invalid, "{} has numbers, such as 1000:1000, and is no secret", kUserVariable);
    if (secret && name.find(',') != std::string::npos)
      return fail(Errc::invalid, "a secret's name must not contain a comma");
    if (secrets.erase(name) > 0 || !secret) variables.erase(name);
    if (value.is_string()) variables[name] = value.get<std::string>();
    if (value.is_string() && secret) secrets.insert(name);
  }
  variables[kSecretsVariable] = fmt::to_string(fmt::join(secrets, ","));
  if (secrets.empty()) variables.erase(kSecretsVariable);
  return {};
}

Result<> change_port(Variables& variables, uint64_t port) {
  if (port > UINT16_MAX || port == http_guest::kOutletPort)
    return fail(Errc::invalid, "http must be a port other than {}, or 0 for none", http_guest::kOutletPort);
  for (const auto& [name, value] : {std::pair{http_guest::kPortVariable, std::to_string(port)},
                                    std::pair{http_guest::kOutletVariable, http_guest::outlet_url()}}) {
    variables.erase(name);
    if (port != 0) variables[name] = value;
  }
  return {};
}

// After the port, without which there is no health path.
Result<> change_health(Variables& variables, const std::optional<std::string>& path) {
  const bool has_port = variables.contains(http_guest::kPortVariable);
  if (path || !has_port) variables.erase(http_guest::kHealthVariable);
  if (path.value_or("").empty()) return {};
  if (!has_port) return fail(Errc::invalid, "a health path needs an HTTP port");
  if (!http_guest::Request{.path = *path}.valid())
    return fail(Errc::invalid, "a health path begins with /, and is printable ASCII without spaces");
  variables[http_guest::kHealthVariable] = *path;
  return {};
}

Result<> change_outlets(Variables& variables, const std::string& list) {
  const OutletNames names = split_outlets(list);
  if (names.empty() || !std::ranges::all_of(names, valid_outlet_name))
    return fail(Errc::invalid, "an outlet's name is {}", kOutletNameRule);
  if (names.size() > limits::kOutlets)
    return fail(Errc::too_large, "a program has at most {} outlets", limits::kOutlets);
  if (std::set(names.begin(), names.end()).size() != names.size())
    return fail(Errc::invalid, "an outlet is named twice");
  // The default can be stored in two ways, and a change of form alone would make a new release.
  const auto old = variables.find(kOutletsVariable);
  if (list != (old == variables.end() ? kDefaultOutlet : old->second)) variables[kOutletsVariable] = list;
  return {};
}

Result<> change_policy(Variables& variables, const std::string& policy) {
  if (std::ranges::count(restart_policy::kAll, policy) == 0)
    return fail(Errc::invalid, "restart must be one of: {}", fmt::join(restart_policy::kAll, ", "));
  variables.erase(restart_policy::kVariable);
  if (policy != restart_policy::kNever) variables[restart_policy::kVariable] = policy;
  return {};
}

Result<> change_safe_to_end(Variables& variables, const std::string& when) {
  if (!when.empty() && when != declared::kBetweenRequests && when != declared::kOnExit)
    return fail(Errc::invalid, "safe_to_end must be {} or {}, or empty for neither",
                declared::kBetweenRequests, declared::kOnExit);
  variables.erase(declared::kSafeToEndVariable);
  if (!when.empty()) variables[declared::kSafeToEndVariable] = when;
  return {};
}

// After the port and the policy, on which a kind depends.
Result<> change_declarations(Variables& variables, const Declarations& given) {
  if (given.safe_to_end) {
    if (Result<> changed = change_safe_to_end(variables, *given.safe_to_end); !changed) return changed;
  }
  if (given.reconciles) variables.erase(declared::kReconcilesVariable);
  if (given.reconciles == true) variables[declared::kReconcilesVariable] = "1";
  if (given.grace) variables.erase(declared::kGraceVariable);
  if (given.grace && *given.grace) variables[declared::kGraceVariable] = std::to_string(**given.grace / 1ms);
  const bool has_port = variables.contains(http_guest::kPortVariable);
  const auto kept = variables.extract(declared::kKindVariable);
  std::string kind = given.kind.value_or(kept && !has_port ? kept.mapped() : "");
  if (kind.empty() && given.run) kind = declared::kJob;  // So that no later declaration lets it start again.
  if (!kind.empty() && kind != declared::kJob && kind != declared::kWorker)
    return fail(Errc::invalid, "kind must be job or worker, or empty for neither");
  if (!kind.empty() && has_port)
    return fail(Errc::invalid, "a program with an HTTP port is a service, and neither a job nor a worker");
  if (!kind.empty()) variables[declared::kKindVariable] = kind;
  if (!kind.empty() || has_port) variables.erase(declared::kListensVariable);
  if (kind != declared::kJob) {
    variables.erase(declared::kRunVariable);
    return given.run ? fail(Errc::invalid, "only a job's run has a name") : Result<>();
  }
  if (variables.contains(restart_policy::kVariable))
    return fail(Errc::invalid, "a job's run starts at most once, so its restart policy must be never");
  if (given.run && !limits::valid_name(*given.run))
    return fail(Errc::invalid, "a run's name is {}", limits::kNameRule);
  if (given.run) variables[declared::kRunVariable] = *given.run;
  return {};
}

Environment as_list(const Variables& variables) {
  Environment environment;
  for (const auto& [name, value] : variables) environment.push_back(fmt::format("{}={}", name, value));
  return environment;
}

// The kernel must know, and so must a host or a cluster that lacks the outlet.
Environment note_http_outlets(const OutletNames& known, const Environment& environment) {
  OutletNames names = outlets_in(environment);
  std::erase_if(names, [&](const std::string& name) { return std::ranges::count(known, name) == 0; });
  Variables variables = by_name(environment);
  variables.erase(kHttpOutletsVariable);
  if (!names.empty()) variables[kHttpOutletsVariable] = fmt::to_string(fmt::join(names, ","));
  return as_list(variables);
}

Result<Declarations> read_declarations(const Exchange& exchange) {
  Declarations given{exchange.parameter("kind"), exchange.parameter("run")};
  given.safe_to_end = exchange.parameter("safe_to_end");
  const Result<bool> reconciles = exchange.flag("reconciles");
  if (!reconciles) return pass_on(reconciles);
  if (exchange.parameter("reconciles")) given.reconciles = *reconciles;
  if (const auto text = exchange.parameter("own_grace_ms"); text && text->empty()) {
    given.grace.emplace();
  } else if (text) {
    const Result<Duration> grace = read_wait(exchange, "own_grace_ms", {});
    if (!grace) return pass_on(grace);
    given.grace = *grace;
  }
  return given;
}

}  // namespace

Result<Duration> read_wait(const Exchange& exchange, std::string_view name, Duration fallback) {
  const Result<uint64_t> ms = exchange.number(name, fallback / 1ms);
  if (!ms) return pass_on(ms);
  if (std::cmp_greater(*ms, kLongestWait.count()))
    return fail(Errc::too_large, "{} must be at most {}", name, kLongestWait.count());
  return std::chrono::milliseconds(*ms);
}

Result<Environment> redeclare(const Exchange& exchange, const Environment& old) {
  Variables variables = by_name(old);
  return read_declarations(exchange)
      .and_then([&](const Declarations& given) {
        // A name makes a job of any worker. To end its policy by a restart would run it again.
        if (given.run) {
          variables.erase(restart_policy::kVariable);
          variables.erase(declared::kKindVariable);
        }
        return change_declarations(variables, given);
      })
      .map([&] { return as_list(variables); });
}

Settings settings_of(const VmSpec& spec) {
  return {to_text(spec.environment), spec.http_port, spec.outlets,     spec.restart,
          to_text(spec.secrets),     spec.health,    spec.declarations};
}

Result<Environment> read_environment(const Exchange& exchange, const Environment& old,
                                     const OutletNames& http_outlets) {
  const Result<Declarations> declarations = read_declarations(exchange);
  if (!declarations) return pass_on(declarations);
  return exchange.number("http", http_guest::port_in(old))
      .and_then([&](uint64_t port) {
        return change_environment(
            old, {exchange.parameter("env").value_or("{}"), port, exchange.parameter("outlets"),
                  exchange.parameter("restart"), exchange.parameter("secrets").value_or("{}"),
                  exchange.parameter("health"), *declarations});
      })
      .map([&](const Environment& changed) {
        Variables variables = by_name(note_http_outlets(http_outlets, changed));
        variables[kVmVariable] = exchange.names().vm;
        return as_list(variables);
      });
}

Result<> check_outlets(const Environment& environment, const HostConfig& config,
                       const OutletNames& http_outlets) {
  OutletNames known = http_outlets;
  std::ranges::copy(std::views::keys(config.outlets), std::back_inserter(known));
  const OutletNames for_calls = http_outlets_in(environment);
  for (const std::string& name : outlets_in(environment)) {
    if (std::ranges::count(known, name) == 0)
      return fail(Errc::invalid, "{} has no outlet named {}; it has {}", config.name, name,
                  fmt::join(known, ", "));
    if (config.outlets.contains(name) == (std::ranges::count(for_calls, name) > 0))
      return fail(Errc::invalid, "on {}, the outlet {} is now of another kind", config.name, name);
  }
  if (!for_calls.empty() && http_guest::port_in(environment) == 0)
    return fail(Errc::invalid, "only a program with an HTTP port can call the outlet {}", for_calls.front());
  return {};
}

Result<Environment> change_environment(const Environment& old, const Settings& settings) {
  Variables variables = by_name(old);
  variables.erase(restart_policy::kCountVariable);
  variables.erase(declared::kRunVariable);
  variables.erase(kFileChoicesVariable);
  return change_variables(variables, settings.variables, false)
      .and_then([&] { return change_variables(variables, settings.secrets, true); })
      .and_then([&] { return settings.restart ? change_policy(variables, *settings.restart) : Result<>(); })
      .and_then([&] { return settings.port ? change_port(variables, *settings.port) : Result<>(); })
      .and_then([&] { return change_health(variables, settings.health); })
      .and_then([&] { return settings.outlets ? change_outlets(variables, *settings.outlets) : Result<>(); })
      .and_then([&] { return change_declarations(variables, settings.declarations); })
      .map([&] { return as_list(variables); });
}

Environment with_listening(Environment environment, bool listens) {
  remove_variable(environment, declared::kListensVariable);
  if (listens) environment.push_back(fmt::format("{}=1", declared::kListensVariable));
  return environment;
}

Environment environment_with_files() { return {std::string(vm::kRootVariable) + "=1"}; }

bool has_files(const Environment& environment) {
  return std::ranges::count(environment, environment_with_files().front()) > 0;
}

Json environment_json(const Environment& environment) {
  Variables variables = by_name(environment);
  std::erase_if(variables, [](const auto& variable) { return is_reserved(variable.first); });
  Json secrets = Json::array();
  for (const auto& [name, value] : secrets_in(environment)) {
    variables.erase(name);
    secrets.push_back(name);
  }
  const uint16_t port = http_guest::port_in(environment);
  const auto health = variable_in(environment, http_guest::kHealthVariable);
  return {{"env", variables},
          {"health", health ? Json(*health) : Json()},
          {"http", port == 0 ? Json() : Json(port)},
          {"outlets", outlets_in(environment)},
          {"restart", restart_policy::of(environment)},
          {"secrets", std::move(secrets)}};
}

std::string secrets_digest(const Environment& environment, const std::string& salt) {
  return sha256(to_text({salt, secrets_in(environment)}));
}

}  // namespace keel::host
