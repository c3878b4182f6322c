// keeld.toml: one host's settings. docs/operations/configuration.md describes each.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "config/backup_config.h"
#include "config/http_outlet_config.h"
#include "config/toml_reader.h"
#include "net/tls.h"
#include "protocol/program/outlets.h"
#include "storage/options.h"

namespace keel {

enum class OutletKind : uint8_t { bank, etcd };

struct OutletConfig {
  OutletKind kind = OutletKind::bank;
  std::vector<Address> addresses;  // One for a bank.
  // Each replaces that file of the host's own, for this outlet.
  std::optional<std::filesystem::path> ca, certificate, key;

  bool has_own_trust() const { return ca || certificate; }
  TlsFiles tls(const TlsFiles& host) const {
    return {ca.value_or(host.ca), certificate.value_or(host.certificate), key.value_or(host.key)};
  }
};

// For the files that a log shipper reads.
struct ConsoleFilesConfig {
  std::filesystem::path dir;
  uint64_t room_mib = 1024;
  double repeat_s = 60;  // A VM's next primary writes again what was written this lately.
  double keep_s = 3600;  // For so long, a VM's files outlast its replica.
};

struct HostConfig {
  HostId name;
  std::string site;  // Empty if it names none.
  std::string rack;
  std::filesystem::path data_dir;  // The replicas.
  std::filesystem::path log_dir;   // events.jsonl, which outlasts a wiped or restored `data_dir`.
  // Both are where it listens and what it tells other hosts. Its connections leave from `peer_address`.
  Address peer_address;
  Address api_address;
  TlsFiles tls;
  std::vector<Address> lease_store;
  std::vector<std::string> lease_store_sites;   // One for each of those, or none.
  std::map<std::string, OutletConfig> outlets;  // Those that take swaps.
  std::map<std::string, HttpOutletConfig> http_outlets;
  std::map<std::string, VmOutletConfig> vm_outlets;
  // What placement may promise to VMs. By default, most of the machine's memory and of `data_dir`'s disk.
  std::optional<uint64_t> memory_mib;
  std::optional<uint64_t> disk_mib;
  // How long the core polls before it sleeps. 2000 takes a third off the median wait, but is off because it
  // fills a processor from a few hundred instructions a second. Set it where one is to spare. See
  // journal/decisions/cost/one-thread-while-quiet.md.
  std::optional<uint64_t> poll_us;
  uint64_t copy_mib_per_s = 400;
  double repair_after_s = 30;
  bool stand_ins = true;
  uint64_t log_mib = storage::segments::Settings::kDefaultLeast / MiB;
  uint64_t scrub_mib_per_s = storage::Options::kDefaultScrub / MiB;
  // It is off because the files hold guests' text unencrypted, outside `data_dir`. Set it where a shipper
  // reads them. See journal/decisions/operations/console.md.
  std::optional<ConsoleFilesConfig> console;
  std::optional<BackupConfig> backup;
  std::optional<Address> gateway_address;
  std::optional<std::filesystem::path> gateway_certificate, gateway_key;  // By default, the host's own.
  std::string tun_device;      // For guests' packets. Empty if the host has only tunnels.
  std::filesystem::path file;  // That it was read from.
};

Result<HostConfig> load_host_config(const std::filesystem::path& file);
// Paths are written as they are, so relative ones count from the folder that the text is saved in.
std::string to_toml(const HostConfig& config);

// The tables that a cluster file has too: [outlet] and [outlets.NAME], and the optional ones.
void read_outlets(const TomlTable& root, HostConfig& config);
void read_tuning(const TomlTable& root, HostConfig& config);
void read_gateway_certificate(const TomlTable& root, HostConfig& config);

// The host's certificate, if it is valid, has the host's name and has the role `host`.
Result<Tls> load_host_tls(const HostConfig& config);
// What the gateway shows. `asks` is as in Tls::for_anyone.
Result<Tls> load_gateway_tls(
    const HostConfig& config,
    std::function<bool(std::string_view)> asks = [](std::string_view) { return false; });

// Where a daemon leaves word for its next start. The file is in RAM, so a reboot drops it, and its name comes
// from the host's folder and address, so a copy of the host does not find it.
std::filesystem::path evidence_file(const HostConfig& config);

// keeld's exit code when another daemon is its host.
inline constexpr int kYielded = 3;

// The [tls] table, which profiles have too.
TlsFiles read_tls_files(const TomlTable& root);
std::string to_toml(const TlsFiles& files);

inline constexpr std::string_view kEventLogName = "events.jsonl";

}  // namespace keel
