#include "config/host_config.h"

#include <algorithm>

#include "base/hash.h"
#include "protocol/limits.h"

namespace keel {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxMib = uint64_t{1} << 40;

Address read_own_address(const TomlTable& in, std::string_view key) {
  auto address = in.get<Address>(key);
  if (address.host == "0.0.0.0" || address.host == "::" || address.port == 0) {
    in.reject(key, "must be one address and port that other hosts can reach");
  }
  return address;
}

std::vector<Address> read_addresses(const TomlTable& in) {
  auto addresses = in.get<std::vector<Address>>("addresses");
  if (addresses.empty()) in.reject("addresses", "must list at least one address");
  return addresses;
}

std::optional<uint64_t> read_mib(const TomlTable& in, std::string_view key) {
  if (!in.has(key)) return std::nullopt;
  return in.within<uint64_t>(key, 0, kMaxMib);
}

bool is_inside(const fs::path& inner, const fs::path& outer) {
  std::error_code unreadable;  // Opening the folder will say what is wrong.
  const fs::path relative = fs::relative(inner, outer, unreadable);
  return !relative.empty() && *relative.begin() != "..";
}

void read_outlet(const TomlTable& in, const std::string& name, HostConfig& config) {
  const std::vector<std::string_view> kinds{"bank", "etcd", "http", "vm"};
  const size_t kind = in.one_of("kind", kinds, 0);
  if (kinds[kind] == "http") {
    config.http_outlets[name] = read_http_outlet(in);
    return;
  }
  if (kinds[kind] == "vm") {
    config.vm_outlets[name] = read_vm_outlet(in);
    return;
  }
  OutletConfig outlet{.kind = static_cast<OutletKind>(kind),
                      .addresses = read_addresses(in),
                      .ca = in.find<fs::path>("ca"),
                      .certificate = in.find<fs::path>("certificate"),
                      .key = in.find<fs::path>("key")};
  if (outlet.kind == OutletKind::bank && outlet.addresses.size() > 1)
    in.reject("addresses", "must list one address for a bank");
  if (in.has("certificate") != in.has("key")) in.reject("certificate", "and key must be given together");
  config.outlets[name] = std::move(outlet);
}

std::vector<std::string> read_member_sites(const TomlTable& in, size_t members) {
  auto sites = in.get<std::vector<std::string>>("sites", {});
  if (in.has("sites") && sites.size() != members) in.reject("sites", "must name one site for each address");
  if (!std::ranges::all_of(sites, limits::valid_name))
    in.reject("sites", fmt::format("must each be {}", limits::kNameRule));
  return sites;
}

void read_gateway(const TomlTable& in, HostConfig& config) {
  config.gateway_address = in.find<Address>("gateway_address");
  if (config.gateway_address == config.peer_address || config.gateway_address == config.api_address ||
      (config.gateway_address && config.gateway_address->port == 0))
    in.reject("gateway_address", "must have a port of its own");
  read_gateway_certificate(in, config);
}

ConsoleFilesConfig read_console(const TomlTable& in) {
  constexpr double kYear = 86'400 * 365;
  ConsoleFilesConfig console{.dir = in.get<fs::path>("dir")};
  console.room_mib = in.within<uint64_t>("room_mib", 1, kMaxMib, console.room_mib);
  console.repeat_s = in.within<double>("repeat_s", 0, kYear, console.repeat_s);
  console.keep_s = in.within<double>("keep_s", 0, kYear, console.keep_s);
  return console;
}

std::string read_tun_device(const TomlTable& in) {
  constexpr size_t kLongestDeviceName = 15;  // Linux's limit.
  std::string name = in.name("tun_device");
  if (name.size() > kLongestDeviceName)
    in.reject("tun_device", fmt::format("must have at most {} characters", kLongestDeviceName));
  return name;
}

HostConfig read_host_config(const TomlTable& in) {
  HostConfig config{.name = {in.name("name")},
                    .site = in.has("site") ? in.name("site") : "",
                    .rack = in.name("rack"),
                    .data_dir = in.get<fs::path>("data_dir"),
                    .log_dir = in.get<fs::path>("log_dir"),
                    .peer_address = read_own_address(in, "peer_address"),
                    .api_address = read_own_address(in, "api_address"),
                    .tls = read_tls_files(in),
                    .lease_store = read_addresses(in.table("lease_store"))};
  config.lease_store_sites = read_member_sites(in.table("lease_store"), config.lease_store.size());
  if (config.peer_address == config.api_address) in.reject("api_address", "must differ from peer_address");
  if (is_inside(config.log_dir, config.data_dir)) in.reject("log_dir", "must be outside data_dir");
  read_gateway(in, config);
  read_outlets(in, config);
  if (config.outlets.empty() && config.http_outlets.empty() && config.vm_outlets.empty())
    in.reject("outlet", "is missing");
  read_tuning(in, config);
  if (config.console && is_inside(config.console->dir, config.data_dir))
    in.table("console").reject("dir", "must be outside data_dir");
  return config;
}

std::string to_toml(const std::vector<Address>& addresses) {
  std::vector<std::string> quoted(addresses.size());
  std::ranges::transform(addresses, quoted.begin(),
                         [](const Address& a) { return toml_quote(to_string(a)); });
  return fmt::format("addresses = [{}]\n", fmt::join(quoted, ", "));
}

std::string line(std::string_view key, const std::string& text) {
  return fmt::format("{} = {}\n", key, toml_quote(text));
}

std::string heading_of(const std::string& outlet) {
  return outlet == kDefaultOutlet ? "\n[outlet]\n" : "\n[outlets." + outlet + "]\n";
}

std::string to_toml(const OutletConfig& outlet) {
  std::string out =
      line("kind", outlet.kind == OutletKind::bank ? "bank" : "etcd") + to_toml(outlet.addresses);
  for (const auto& [key, file] :
       {std::pair{"ca", outlet.ca}, {"certificate", outlet.certificate}, {"key", outlet.key}}) {
    if (file) out += line(key, *file);
  }
  return out;
}

}  // namespace

Result<HostConfig> load_host_config(const fs::path& file) {
  Result<HostConfig> config = read_toml(file, read_host_config);
  if (config) config->file = fs::absolute(file);
  return config;
}

std::string to_toml(const HostConfig& config) {
  std::string out = line("name", config.name.value) + (config.site.empty() ? "" : line("site", config.site)) +
                    line("rack", config.rack) + line("data_dir", config.data_dir) +
                    line("log_dir", config.log_dir) + line("peer_address", to_string(config.peer_address)) +
                    line("api_address", to_string(config.api_address));
  if (config.gateway_address) out += line("gateway_address", to_string(*config.gateway_address));
  if (config.gateway_certificate) out += line("gateway_certificate", *config.gateway_certificate);
  if (config.gateway_key) out += line("gateway_key", *config.gateway_key);
  out += "\n" + to_toml(config.tls);
  out += "\n[lease_store]\n" + to_toml(config.lease_store);
  if (!config.lease_store_sites.empty())
    out += fmt::format("sites = [\"{}\"]\n", fmt::join(config.lease_store_sites, "\", \""));
  for (const auto& [name, outlet] : config.outlets) out += heading_of(name) + to_toml(outlet);
  for (const auto& [name, outlet] : config.http_outlets) out += heading_of(name) + to_toml(outlet);
  for (const auto& [name, outlet] : config.vm_outlets) out += heading_of(name) + to_toml(outlet);
  if (!config.tun_device.empty()) out += "\n[network]\n" + line("tun_device", config.tun_device);
  if (config.backup) out += "\n" + to_toml(*config.backup);
  if (config.memory_mib || config.disk_mib || config.poll_us) out += "\n[capacity]\n";
  if (config.memory_mib) out += fmt::format("memory_mib = {}\n", *config.memory_mib);
  if (config.disk_mib) out += fmt::format("disk_mib = {}\n", *config.disk_mib);
  if (config.poll_us) out += fmt::format("poll_us = {}\n", *config.poll_us);
  if (const auto& console = config.console) {
    out += fmt::format("\n[console]\n{}room_mib = {}\nrepeat_s = {}\nkeep_s = {}\n",
                       line("dir", console->dir), console->room_mib, console->repeat_s, console->keep_s);
  }
  out += fmt::format("\n[repair]\nafter_s = {}\ncopy_mib_per_s = {}\n", config.repair_after_s,
                     config.copy_mib_per_s);
  if (!config.stand_ins) out += "stand_ins = false\n";
  return out + fmt::format("\n[storage]\nlog_mib = {}\nscrub_mib_per_s = {}\n", config.log_mib,
                           config.scrub_mib_per_s);
}

void read_outlets(const TomlTable& root, HostConfig& config) {
  if (root.has("outlet")) read_outlet(root.table("outlet"), kDefaultOutlet, config);
  const TomlTable named = root.table("outlets");
  for (const std::string& name : named.keys()) {
    if (!valid_outlet_name(name)) named.reject(name, fmt::format("must have a name of {}", kOutletNameRule));
    if (name == kDefaultOutlet) named.reject(name, "is written [outlet]");
    read_outlet(named.table(name), name, config);
  }
}

void read_tuning(const TomlTable& root, HostConfig& config) {
  const TomlTable capacity = root.table("capacity");
  const TomlTable repair = root.table("repair");
  config.memory_mib = read_mib(capacity, "memory_mib");
  config.disk_mib = read_mib(capacity, "disk_mib");
  if (capacity.has("poll_us")) config.poll_us = capacity.within<uint64_t>("poll_us", 0, 100'000, 0);
  config.copy_mib_per_s = repair.within<uint64_t>("copy_mib_per_s", 1, 1'000'000, config.copy_mib_per_s);
  config.repair_after_s = repair.within<double>("after_s", 1, 86'400 * 365, config.repair_after_s);
  if (repair.has("stand_ins")) config.stand_ins = repair.get<bool>("stand_ins");
  if (root.has("console")) config.console = read_console(root.table("console"));
  const TomlTable storage = root.table("storage");
  config.log_mib = storage.within<uint64_t>("log_mib", 16, 65'536, config.log_mib);
  storage.within<uint64_t>("bulk_mib", 32, 1'048'576, 32);  // Earlier releases wrote it into every file.
  config.scrub_mib_per_s = storage.within<uint64_t>("scrub_mib_per_s", 1, 10'000, config.scrub_mib_per_s);
  if (root.has("network")) config.tun_device = read_tun_device(root.table("network"));
  if (root.has("backup")) config.backup = read_backup(root.table("backup"));
}

void read_gateway_certificate(const TomlTable& root, HostConfig& config) {
  config.gateway_certificate = root.find<fs::path>("gateway_certificate");
  config.gateway_key = root.find<fs::path>("gateway_key");
  if (root.has("gateway_certificate") != root.has("gateway_key"))
    root.reject("gateway_certificate", "and gateway_key must be given together");
}

Result<Tls> load_host_tls(const HostConfig& config) {
  Result<Tls> tls = Tls::load(config.tls);
  const Result<Identity> identity = tls.and_then([](const Tls& loaded) { return loaded.identity(); });
  if (!identity) return pass_on(identity);
  if (identity->name == config.name.value && identity->role == Role::host) return tls;
  return fail(Errc::invalid, "{} is for the {} {}, not for the host {}", config.tls.certificate.string(),
              to_string(identity->role), identity->name, config.name);
}

Result<Tls> load_gateway_tls(const HostConfig& config, std::function<bool(std::string_view)> asks) {
  return Tls::for_anyone({.certificate = config.gateway_certificate.value_or(config.tls.certificate),
                          .key = config.gateway_key.value_or(config.tls.key)},
                         std::move(asks));
}

fs::path evidence_file(const HostConfig& config) {
  const std::string place = fs::weakly_canonical(config.data_dir).string() + to_string(config.peer_address);
  return fmt::format("/dev/shm/keel-{}-{}", config.name, to_hex(hash64(place)));
}

TlsFiles read_tls_files(const TomlTable& root) {
  const TomlTable in = root.table("tls");
  return {in.get<fs::path>("ca"), in.get<fs::path>("certificate"), in.get<fs::path>("key")};
}

std::string to_toml(const TlsFiles& files) {
  return "[tls]\n" + line("ca", files.ca) + line("certificate", files.certificate) + line("key", files.key);
}

}  // namespace keel
