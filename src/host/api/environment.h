// A program's environment in the API. A VM's settings, such as its HTTP port, are variables in it whose names
// begin with KEEL_, so a restart keeps them as it keeps the rest.
#pragma once

#include "client/client.h"
#include "config/host_config.h"
#include "host/api/exchange.h"

namespace keel::host {

// What to change. A setting that is not given stays as it is.
struct Settings {
  std::string variables = "{}";  // A JSON object, with null for one to remove.
  std::optional<uint64_t> port;
  std::optional<std::string> outlets;  // With commas between.
  std::optional<std::string> restart;
  std::string secrets = "{}";         // Like `variables`.
  std::optional<std::string> health;  // Empty for none.
  Declarations declarations;
};

Settings settings_of(const VmSpec& spec);

// What the parameters `kind`, `run`, `reconciles`, `own_grace_ms` and `safe_to_end` make of `old`.
Result<Environment> redeclare(const Exchange& exchange, const Environment& old);
// The same for a new program, with `env`, `secrets`, `http`, `health`, `outlets` and `restart` too.
// `http_outlets` are the host's.
Result<Environment> read_environment(const Exchange& exchange, const Environment& old,
                                     const OutletNames& http_outlets);
Result<Environment> change_environment(const Environment& old, const Settings& settings);
// For a program that is new, or is given a kind or none: notes whether its VM has a `listen` rule.
Environment with_listening(Environment environment, bool listens);
// Refuses a program that is given an outlet which the host does not have.
Result<> check_outlets(const Environment& environment, const HostConfig& config,
                       const OutletNames& http_outlets);
// Whether the VM's disk holds a file system.
bool has_files(const Environment& environment);
Environment environment_with_files();
// The fields `env`, `http`, `health`, `outlets`, `restart` and `secrets`, of which it has only the names.
Json environment_json(const Environment& environment);
// Lets whoever has the secrets tell whether they are the same.
std::string secrets_digest(const Environment& environment, const std::string& salt);

// One of a program's times, in ms.
Result<Duration> read_wait(const Exchange& exchange, std::string_view name, Duration fallback);

}  // namespace keel::host
