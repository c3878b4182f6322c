#include "config/backup_config.h"

namespace keel {
namespace {

namespace fs = std::filesystem;

backup::Location read_location(const TomlTable& in) {
  backup::Location location{in.get<std::string>("store")};
  if (!location.is_url()) return {in.get<fs::path>("store")};
  if (const auto bucket = backup::Bucket::parse(location.store); !bucket)
    in.reject("store", bucket.error().message);
  if (in.has("region")) location.region = in.name("region");
  location.credentials = in.get<fs::path>("credentials");
  location.ca = in.find<fs::path>("ca");
  return location;
}

}  // namespace

BackupConfig read_backup(const TomlTable& in) {
  BackupConfig config{read_location(in)};
  const auto key = backup::PublicKey::parse(in.get<std::string>("public_key"));
  key ? void(config.public_key = *key) : in.reject("public_key", key.error().message);
  const auto select = Selector::parse(in.get<std::string>("select", ""));
  select ? void(config.select = *select) : in.reject("select", "is malformed: " + select.error().message);
  config.read_mib_per_s = in.within<uint64_t>("read_mib_per_s", 1, 100'000, config.read_mib_per_s);
  return config;
}

std::string to_toml(const BackupConfig& config) {
  std::string out = "[backup]\n";
  const auto add = [&](std::string_view key, const std::string& text) {
    if (!text.empty()) out += fmt::format("{} = {}\n", key, toml_quote(text));
  };
  add("store", config.location.store);
  if (config.location.is_url()) add("region", config.location.region);
  add("credentials", config.location.credentials.value_or(""));
  add("ca", config.location.ca.value_or(""));
  add("public_key", config.public_key.text());
  add("select", config.select.text());
  return out + fmt::format("read_mib_per_s = {}\n", config.read_mib_per_s);
}

}  // namespace keel
