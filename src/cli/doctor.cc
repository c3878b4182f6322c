// keel doctor: whether this machine is fit to be a host.
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <cstring>

#include "backup/object_store.h"
#include "cli/cli.h"
#include "cli/doctor_finding.h"
#include "cli/text.h"
#include "config/host_config.h"
#include "config/outlet_digest.h"
#include "control/addresses.h"
#include "control/odd_outlets.h"
#include "control/site_risks.h"
#include "etcd/etcd_lease_store.h"
#include "host/configured_outlet.h"
#include "host/encryption.h"
#include "net/timer.h"
#include "net/tls_dial.h"
#include "os/descriptor.h"
#include "outlet/token_source.h"
#include "storage/directory.h"
#include "vm/machines.h"

namespace keel::cli {
namespace {

namespace fs = std::filesystem;

Finding judge(bool good, Verdict otherwise, std::string found, std::string fix) {
  return {good ? Verdict::ok : otherwise, std::move(found), good ? "" : std::move(fix)};
}

Finding check_guests() {
  const Result<Tracker> tracker = probe_host();
  if (!tracker)
    return {Verdict::failed, tracker.error().message, "Use an x86-64-v3 CPU and Linux 5.9 or later"};
  const bool fast = *tracker != Tracker::mprotect;
  return judge(fast, Verdict::warning,
               fmt::format("guests can run; writes are tracked with {}", fast ? "userfaultfd" : "mprotect"),
               "Allow userfaultfd (Linux 5.11 or later, and the container's seccomp profile): it is faster");
}

Finding check_descriptors() {
  constexpr rlim_t kWanted = 16'384;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return judge(limit.rlim_max >= kWanted, Verdict::warning,
               fmt::format("at most {} open files", limit.rlim_max),
               fmt::format("Raise the hard limit (LimitNOFILE) to {} or more", kWanted));
}

// Sorted times of small overwrites, each followed by a sync, as the log makes them.
Result<std::vector<Duration>> time_syncs(const fs::path& folder) {
  constexpr size_t kSamples = 200;
  constexpr Duration kLongest = 3s;
  const std::string block(16 * KiB, 'k');
  const Descriptor file(open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  const auto write_once = [&] {
    return pwrite(*file, block.data(), block.size(), 0) > 0 && fdatasync(*file) == 0;
  };
  std::vector<Duration> times;
  bool good = file && write_once();
  for (const Time first = steady_now(); good && times.size() < kSamples && steady_now() - first < kLongest;) {
    const Time began = steady_now();
    good = write_once();
    times.push_back(steady_now() - began);
  }
  if (!good) return fail(Errc::io, "cannot write and sync in {}: {}", folder.string(), std::strerror(errno));
  std::ranges::sort(times);
  return times;
}

// The folder in which it will be made, if it does not exist yet.
fs::path nearest_existing(fs::path folder) {
  while (!fs::exists(folder)) folder = folder.parent_path();
  return folder;
}

Finding check_encryption(const fs::path& folder) {
  std::vector<std::string> plain = host::unencrypted_swap();
  for (std::string& swap : plain) swap.insert(0, "the swap space ");
  if (!host::is_encrypted(folder)) plain.insert(plain.begin(), folder.string());
  if (plain.empty()) return {Verdict::ok, "data_dir is encrypted, and so is any swap space"};
  return {Verdict::warning, fmt::format("Linux does not encrypt {}", fmt::join(plain, " or ")),
          "Guests' memory and secrets are written there: use LUKS, as security.md shows, unless the drive "
          "encrypts itself"};
}

Finding check_disk(const fs::path& folder) {
  struct statfs system {};
  if (statfs(folder.c_str(), &system) == 0 &&
      (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC)) {
    return {Verdict::failed, folder.string() + " is in memory, so a power cut would empty it",
            "Put data_dir on a disk"};
  }
  const Result<std::vector<Duration>> times = time_syncs(folder);
  if (!times)
    return {Verdict::failed, times.error().message, "Give keeld's user a data_dir on a local disk with room"};
  const Duration p99 = times->at(times->size() * 99 / 100);
  const uint64_t free = fs::space(folder).available;
  std::string found = fmt::format("a sync takes {:.2f} ms (median) and {:.2f} ms (p99); {} GiB are free",
                                  to_ms(times->at(times->size() / 2)), to_ms(p99), free / GiB);
  if (free < GiB) return {Verdict::warning, std::move(found), "Make room in data_dir"};
  return judge(p99 < 5ms, Verdict::warning, std::move(found),
               "Every reply waits for a sync: use an SSD with power-loss protection");
}

constexpr const char* kRenew =
    "Renew the certificate, or replace the authority if that expires, as the runbook says";

Finding check_expiry(const Expiry& expiry, const char* remedy = kRenew) {
  constexpr std::chrono::days kNotice(30);
  const auto left = std::chrono::floor<std::chrono::days>(expiry.time - std::chrono::system_clock::now());
  return judge(left > kNotice, Verdict::warning,
               fmt::format("valid for {} more days, until {} expires", left.count(), expiry.subject), remedy);
}

Finding check_certificate(const HostConfig& config, const Result<Tls>& tls) {
  const char* reissue = "Issue this host's certificate with `keel init`, and send keeld SIGHUP";
  if (!tls) return {Verdict::failed, tls.error().message, reissue};
  if ((fs::status(config.tls.key).permissions() & fs::perms::others_all) != fs::perms::none) {
    return {Verdict::failed, "anyone on this machine can read the key",
            "chmod 600 " + config.tls.key.string()};
  }
  return check_expiry(tls->expiry());
}

Finding check_gateway_certificate(const HostConfig& config) {
  const Result<Tls> tls = load_gateway_tls(config);
  const char* remedy = "Replace the files of gateway_certificate and gateway_key, and send keeld SIGHUP";
  return tls ? check_expiry(tls->expiry(), remedy) : Finding{Verdict::failed, tls.error().message, remedy};
}

// Those that the other checks were shown.
Finding check_peers(const Tls& tls) {
  const std::vector<Expiry> peers = tls.peers().list();
  if (peers.empty()) return {Verdict::warning, "no server showed one", "See the lines above"};
  return check_expiry(peers.front());
}

Finding check_lease_store(const std::vector<EtcdMember>& members) {
  std::vector<std::string> problems;
  for (const EtcdMember& member : members) {
    if (!member.problem.empty()) problems.push_back(fmt::format("{}: {}", member.address, member.problem));
  }
  const bool led = std::ranges::any_of(members, &EtcdMember::leader);
  if (led && problems.empty()) return {Verdict::ok, fmt::format("{} members, with a leader", members.size())};
  if (!led) problems.insert(problems.begin(), "no leader");
  return {led ? Verdict::warning : Verdict::failed, fmt::format("{}", fmt::join(problems, "; ")),
          "Start the missing members, and check lease_store.addresses and the firewall"};
}

// It goes by the records, in which a member whose host is down is soon marked out.
Finding check_sites(const HostConfig& config, const Tls& tls, const std::vector<EtcdMember>& members) {
  const EtcdOptions store{config.lease_store, config.peer_address.host};
  const auto list = [&](std::string_view prefix) -> Result<std::vector<Entry>> {
    if (std::ranges::none_of(members, &EtcdMember::leader)) return fail(Errc::unavailable, "no leader");
    return ask_etcd_list(tls, store, prefix);
  };
  const auto host_entries = list(kHostKeyPrefix);
  const auto vm_entries = host_entries.and_then([&](const auto&) { return list(kVmKeyPrefix); });
  if (!vm_entries) {
    return {Verdict::warning, "the records cannot be read: " + vm_entries.error().message,
            "See the lease store's line"};
  }
  std::map<HostId, HostRecord> hosts = decode_hosts(*host_entries);
  hosts[config.name] = {.name = config.name, .rack = config.rack, .site = config.site};
  std::vector<VmRecord> vms;
  for (const Entry& entry : *vm_entries) {
    if (Result<VmRecord> vm = decode_record(entry)) vms.push_back(std::move(*vm));
  }
  std::vector<LeaseMemberPlace> places;
  places.reserve(members.size());
  for (const std::string& site : config.lease_store_sites)
    places.push_back({site, members.at(places.size()).answers});
  const std::vector<std::string> warnings = assess_sites(hosts, {}, {}, vms, places).warnings;
  if (warnings.empty())
    return {Verdict::ok, "the loss of any one site would pause no VM, nor stop the lease store"};
  return {Verdict::warning, fmt::to_string(fmt::join(warnings, "; ")),
          "Have hosts and lease store members running in three sites, as sites.md shows"};
}

// Empty if the cluster has none, or the lease store does not say.
std::string read_prefix(const HostConfig& config, const Tls& tls, const std::vector<EtcdMember>& members) {
  if (std::ranges::none_of(members, &EtcdMember::leader)) return "";
  const auto entries = ask_etcd_list(tls, {config.lease_store, config.peer_address.host}, kAddressPlanKey);
  const auto plan = network::AddressPlan::decode(entries && !entries->empty() ? entries->front().value : "");
  return plan && plan->prefix() ? network::to_text(*plan->prefix()) : "";
}

Finding check_elections(const HostConfig& config, const Tls& tls) {
  for (const Address& member : config.lease_store) {
    const Result<Duration> bound = ask_etcd_election_bound(tls, member);
    if (!bound) continue;
    return judge(
        *bound < 1s, Verdict::failed, fmt::format("the election timeout is at most {} ms", *bound / 1ms),
        "Start etcd with --heartbeat-interval 15 --election-timeout 150 --pre-vote, or losing its leader "
        "with a host can take a failover past 3 s");
  }
  return {Verdict::warning, "no member could be asked", "See the lease store's line"};
}

Finding check_outlet(const HostConfig& config, const std::string& name, const Tls& tls) {
  const Result<host::OutletTrust> trust = host::load_outlet_trust(config);
  if (!trust) return {Verdict::failed, trust.error().message, "Check the outlet's ca, certificate and key"};
  boost::asio::io_context context(1);
  const auto busy = boost::asio::make_work_guard(context);
  const std::unique_ptr<Outlet> outlet = host::make_outlet(context.get_executor(), config, name, tls, *trust);
  std::optional<Result<>> answer;
  outlet->ping([&](Result<> pinged) { answer = std::move(pinged); });
  while (!answer) context.run_one();
  return judge(answer->has_value(), Verdict::failed, *answer ? "it answers" : answer->error().message,
               "Check the outlet's addresses, and that it and this host trust each other's certificates");
}

// It sends no request but for a token, since any other could have an effect.
Finding check_outlet(const HostConfig& config, const HttpOutletConfig& outlet) {
  const Result<HttpsService> service = HttpsService::load(outlet);
  if (!service) return {Verdict::failed, service.error().message, "Check the outlet's files"};
  boost::asio::io_context context(1);
  const auto busy = boost::asio::make_work_guard(context);
  std::optional<Result<>> answer;
  const TlsDial dial(context.get_executor(), service->tls, outlet.address, config.peer_address.host,
                     {outlet.address.host},
                     [&](const auto& stream) { answer = stream ? Result<>() : pass_on(stream); });
  while (!answer) context.run_one();
  if (!*answer || !outlet.oauth) {
    return judge(answer->has_value(), Verdict::failed,
                 *answer ? "it takes a connection" : answer->error().message,
                 "Check the outlet's url and ca");
  }
  answer.reset();
  TokenSource tokens(context.get_executor(), *service, config.peer_address.host);
  tokens.get([&](const Result<AccessToken>& token) { answer = token ? Result<>() : pass_on(token); });
  while (!answer) context.run_one();
  return judge(answer->has_value(), Verdict::failed,
               *answer ? "it takes a connection, and this host gets a token" : answer->error().message,
               "Check the outlet's oauth, and that its ca has the token server's authority");
}

// It goes by this host's file, so that a mistake shows before the daemon has read it.
Finding check_others_outlets(const HostConfig& config, const Tls& tls) {
  Profile cluster;
  if (const auto entries =
          ask_etcd_list(tls, {config.lease_store, config.peer_address.host}, kHostKeyPrefix)) {
    for (const auto& [name, record] : decode_hosts(*entries)) {
      if (const Result<Address> address = parse_address(record.api_address)) cluster.hosts[name] = *address;
    }
  }
  const Result<Json> status = cluster.hosts.empty() ? Json() : ApiClient(cluster, tls).get("/v1/status");
  if (!status || !status->contains("outlets")) return {Verdict::ok, "no host says which it has"};
  const Json& outlets = status->at("outlets");
  OutletDigests usual;
  const Json transports = outlets.value("usual_transports", Json::object());
  const auto number = [](const std::string& hex) { return std::stoull(hex, nullptr, 16); };
  for (const auto& [outlet, digest] : outlets.at("usual").items())
    usual.push_back({outlet, number(digest.get<std::string>()), number(transports.value(outlet, "0"))});
  std::vector<std::string> odd;
  if (const std::string own = differences(outlet_digests(config), usual); !own.empty())
    odd.push_back("this file: " + own);
  for (const Json& host : outlets.at("odd"))
    odd.push_back(word(host.at("host")) + ": " + word(host.at("what")));
  return judge(odd.empty(), Verdict::warning, odd.empty() ? "all are the same" : some_of(odd),
               "Give every host the same outlets, and send each SIGHUP. A VM can fail over to any of them");
}

// It only lists, since a host may be unable to remove what it has written.
Finding check_backups(const BackupConfig& config) {
  const backup::Location& location = config.location;
  Result<backup::Listing> listed =
      open_store(location).and_then([](const auto& store) { return store->list("doctor", "", 1); });
  // Before the hosts' first start, the right folder is no store either.
  if (!listed && !location.is_url() && listed.error().code == Errc::unavailable)
    return judge(false, Verdict::warning, listed.error().message,
                 "Mount its share. The hosts make a new folder their store once all have found it");
  if (listed && !location.is_url() && access(location.store.c_str(), W_OK | X_OK) != 0)
    listed = fail(Errc::io, "cannot write to {}: {}", location.store, std::strerror(errno));
  return judge(listed.has_value(), Verdict::failed, listed ? "the store answers" : listed.error().message,
               "Check backup.store, and for a bucket its credentials, region and ca");
}

Result<> doctor(Cli& cli, const std::string& file) {
  const Result<HostConfig> config = load_host_config(file);
  if (!config) return fail(Errc::invalid, "{}", config.error().message);
  const Result<Tls> tls = load_host_tls(*config);
  std::vector<std::pair<std::string, Finding>> findings{
      {"cpu and kernel", check_guests()},
      {"descriptors", check_descriptors()},
      {"disk", check_disk(nearest_existing(config->data_dir))},
      {"encryption", check_encryption(nearest_existing(config->data_dir))},
      {"certificate", check_certificate(*config, tls)}};
  if (config->gateway_address && config->gateway_certificate)
    findings.emplace_back("gateway's certificate", check_gateway_certificate(*config));
  if (tls) {
    const std::vector<EtcdMember> members =
        ask_etcd_members(*tls, {config->lease_store, config->peer_address.host});
    findings.emplace_back("lease store", check_lease_store(members));
    findings.emplace_back("elections", check_elections(*config, *tls));
    findings.emplace_back("sites", check_sites(*config, *tls, members));
    if (const std::string prefix = read_prefix(*config, *tls, members);
        !prefix.empty() || !config->tun_device.empty())
      findings.emplace_back("TUN device", check_tun_device(config->tun_device, prefix));
    for (const auto& [name, outlet] : config->outlets)
      findings.emplace_back(name == kDefaultOutlet ? "outlet" : "outlet " + name,
                            check_outlet(*config, name, *tls));
    for (const auto& [name, outlet] : config->http_outlets)
      findings.emplace_back("outlet " + name, check_outlet(*config, outlet));
    if (std::ranges::any_of(members, &EtcdMember::leader))
      findings.emplace_back("hosts' outlets", check_others_outlets(*config, *tls));
    findings.emplace_back("servers' certificates", check_peers(*tls));
  }
  if (config->backup) findings.emplace_back("backups", check_backups(*config->backup));
  Json checks = Json::array();
  std::vector<std::vector<std::string>> rows;
  for (const auto& [name, finding] : findings) {
    const char* verdict = boost::describe::enum_to_string(finding.verdict, "");
    checks.push_back({{"check", name}, {"verdict", verdict}, {"found", finding.found}, {"fix", finding.fix}});
    rows.push_back({verdict, name, printable(finding.found)});
    if (!finding.fix.empty()) rows.push_back({"", "", "-> " + finding.fix});
    if (finding.verdict == Verdict::failed) cli.set_exit(Exit::failed);
  }
  cli.print({{"checks", checks}}, table(rows));
  return {};
}

}  // namespace

void add_doctor_command(Cli& cli) {
  const auto file = std::make_shared<std::string>();
  cli.command(cli.root(), "doctor", "Check that this machine is fit to be a host, and say what to fix",
              [&cli, file] { return doctor(cli, *file); })
      ->add_option("--config", *file, "The host's keeld.toml")
      ->type_name("FILE")
      ->required();
}

}  // namespace keel::cli
