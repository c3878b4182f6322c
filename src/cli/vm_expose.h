// What `keel vm create`, `keel vm expose` and `keel apply` share of hostnames.
#pragma once

#include <filesystem>

#include "cli/cli.h"
#include "gateway/exposure.h"

namespace keel::cli {

// Of one VM.
struct WantedHostnames {
  std::vector<std::string> hostnames;
  Json settings = Json::object();

  // Spells out the defaults, and writes all as the API will show it.
  Result<> normalise();
};

Result<std::string> read_client_ca(const std::filesystem::path& file);

enum class Exposing : uint8_t { only_check, for_real };
// Gives the API's answer for each hostname.
Result<Json> expose(ApiClient& api, const std::string& vm, const WantedHostnames& wanted, bool accept_repeats,
                    Exposing how);
Result<Json> give_key_room(ApiClient& api, const std::string& vm);  // The default, to a VM that has none.
Result<Json> unexpose(ApiClient& api, const std::string& vm, const std::string& hostname);
Result<Json> list_hostnames(ApiClient& api);
// A line for each of the listed hostnames whose keys an upgrade has stopped freeing.
std::string old_default_notices(const Json& exposures);

struct ExposeOptions {
  WantedHostnames wanted;
  std::string client_ca_file;
  bool accept_repeats = false;

  // Adds the options that go with `hostnames`, which the command has added for `wanted.hostnames`.
  void add_to(CLI::App& command, CLI::Option* hostnames);
  Result<> finish();  // Once they are parsed. The settings are then those that were named.
};

void add_accept_repeats_flag(CLI::App& command, bool& accept_repeats);
void add_vm_expose_commands(Cli& cli, CLI::App& vm);

}  // namespace keel::cli
