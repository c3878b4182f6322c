#include "config/profile.h"

#include "config/host_config.h"

namespace keel {
namespace {

Profile read_profile(const TomlTable& in) {
  Profile profile{.tls = read_tls_files(in)};
  const TomlTable hosts = in.table("hosts");
  for (const std::string& name : hosts.keys()) profile.hosts[{name}] = hosts.get<Address>(name);
  if (profile.hosts.empty()) in.reject("hosts", "must give the address of at least one host");
  return profile;
}

}  // namespace

Result<Profile> load_profile(const std::filesystem::path& file) {
  if (!file.empty()) return read_toml(file, read_profile);
  if (const char* named = std::getenv(kProfileVariable); named != nullptr && *named != 0) {
    return read_toml(named, read_profile);
  }
  if (std::error_code error; !std::filesystem::exists(kLocalProfile, error)) {
    return fail(Errc::invalid, "no cluster is named: give --profile FILE, set {}, or run `keel dev up` here",
                kProfileVariable);
  }
  return read_toml(kLocalProfile, read_profile);
}

std::string to_toml(const Profile& profile) {
  std::string out = to_toml(profile.tls) + "\n[hosts]\n";
  for (const auto& [name, address] : profile.hosts) {
    out += fmt::format("{} = {}\n", toml_quote(name.value), toml_quote(to_string(address)));
  }
  return out;
}

}  // namespace keel
