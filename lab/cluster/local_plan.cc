#include "cluster/local_plan.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <random>

#include "cluster/private_network.h"
#include "cluster/process.h"
#include "protocol/records/record.h"
#include "setup/init.h"

namespace keel::cluster {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kFirstBlock = 0x0100;  // 127.0.x.x belongs to the machine.
constexpr uint64_t kLastBlock = 0xfeff;
constexpr int kBlockAttempts = 100;
constexpr uint64_t kMaxLeaseMembers = 5;
constexpr uint64_t kMaxClones = 8;
constexpr uint16_t kEtcdClientPort = 7479;  // Not etcd's own, which the machine may be using.
constexpr uint16_t kEtcdPeerPort = 7480;
// The hosts share one machine's memory and disk, so placement has no true figure to go by.
constexpr uint64_t kCapacityMib = uint64_t{1} << 24;
// The stores of many hosts share one allowance, so that they fit on one disk.
constexpr uint64_t kSharedLogMib = 10 << 10;

// What cannot change once the cluster has data.
struct Shape {
  uint64_t hosts = 0;
  uint64_t racks = 0;
  uint64_t lease_members = 0;
  bool etcd_outlet = false;
  bool isolated = false;
  uint64_t block = 0;
  uint64_t sites = 0;

  std::string site_of(uint64_t rack) const { return sites == 0 ? "" : fmt::format("s{}", rack % sites + 1); }
  std::string address(uint64_t last) const {
    return fmt::format("127.{}.{}.{}", block >> 8, block & 0xff, last);
  }
  std::string member_address(uint64_t member) const { return address(216 + 8 * member); }
  std::string dialled_address(uint64_t member, uint64_t caller) const {
    return address(216 + 8 * member + 1 + caller);
  }
};

std::string to_toml(const Shape& shape) {
  return fmt::format(
      "version = 1\nhosts = {}\nracks = {}\nlease_members = {}\netcd_outlet = {}\nisolated = {}\nblock = "
      "{}\n{}",
      shape.hosts, shape.racks, shape.lease_members, shape.etcd_outlet, shape.isolated, shape.block,
      shape.sites == 0 ? "" : fmt::format("sites = {}\n", shape.sites));
}

Shape read_shape(const TomlTable& in) {
  in.within<uint64_t>("version", 1, 1);
  return {in.within<uint64_t>("hosts", kReplicas, kMaxLocalHosts),
          in.within<uint64_t>("racks", kReplicas, kMaxLocalHosts),
          in.within<uint64_t>("lease_members", 1, kMaxLeaseMembers),
          in.get<bool>("etcd_outlet"),
          in.get<bool>("isolated"),
          in.within<uint64_t>("block", kFirstBlock, kLastBlock),
          in.within<uint64_t>("sites", 0, kMaxLocalHosts, 0)};
}

Result<Shape> new_shape(const LocalOptions& options) {
  if (options.racks < kReplicas || options.hosts < options.racks || options.hosts > kMaxLocalHosts) {
    return fail(Errc::invalid, "a local cluster has at least {} racks, a host on each, and at most {} hosts",
                kReplicas, kMaxLocalHosts);
  }
  if (options.sites > options.racks) return fail(Errc::invalid, "each site needs a rack of its own");
  uint64_t members = options.lease_members;
  if (members == 0) members = options.racks >= kMaxLeaseMembers ? kMaxLeaseMembers : 3;
  if (members % 2 == 0 || members > std::min<uint64_t>(options.racks, kMaxLeaseMembers)) {
    return fail(Errc::invalid, "the lease store has 5, 3 or 1 members, each on a rack of its own");
  }
  return Shape{options.hosts, options.racks, members, options.etcd_outlet, in_private_network(), 0,
               options.sites};
}

// The name of an abstract socket is a lock that spans one network and ends with its holder.
Descriptor lock_block(const Shape& shape) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "keel-{}", shape.isolated ? "private-network" : shape.address(0));
  Descriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return bind(*lock, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0 ? std::move(lock)
                                                                                 : Descriptor();
}

Result<Shape> claim_shape(const LocalOptions& options, LocalPlan& plan) {
  const fs::path file = plan.directory / kShapeFile;
  const bool restarting = exists(file);
  if (!restarting && exists(plan.directory / kProfileFile)) {
    return fail(Errc::conflict, "{} holds the files of another cluster", plan.directory.string());
  }
  auto shape = restarting ? read_toml(file, read_shape) : new_shape(options);
  if (!shape) return shape;
  if (options.site_delay_ms > 0 && shape->sites < 2)
    return fail(Errc::invalid, "a delay between sites needs a cluster with at least two");
  if (shape->isolated != in_private_network()) {
    return fail(Errc::conflict, "the cluster in {} was made {} a private network, and can run only there",
                plan.directory.string(), shape->isolated ? "inside" : "outside");
  }
  std::random_device random;
  for (int attempt = 0; attempt < kBlockAttempts && !plan.block_lock; ++attempt) {
    if (!restarting) shape->block = std::uniform_int_distribution(kFirstBlock, kLastBlock)(random);
    plan.block_lock = lock_block(*shape);
  }
  if (!plan.block_lock) return fail(Errc::conflict, "another cluster is using this one's addresses");
  if (!restarting) KEEL_TRY(replace_file(file, to_toml(*shape)));
  return shape;
}

LeaseMemberSpec describe_member(const Shape& shape, uint64_t index) {
  LeaseMemberSpec member{.name = fmt::format("lease{}", index + 1),
                         .rack = fmt::format("r{}", index + 1),
                         .client = {shape.member_address(index), kEtcdClientPort},
                         .site = shape.site_of(index)};
  member.peer = {shape.isolated ? member.name : member.client.host, kEtcdPeerPort};
  if (!shape.isolated) member.listeners = {member.peer};
  for (uint64_t caller = 0; shape.isolated && caller < shape.lease_members; ++caller) {
    member.listeners.push_back({shape.dialled_address(index, caller), kEtcdPeerPort});
  }
  return member;
}

// Each host shows the bank its own certificate.
HttpOutletConfig payments_at(const Address& bank, bool http2) {
  const TlsFiles files = tls_files({});
  return {.address = bank,
          .authority = to_string(bank),
          .path = "/v1/payments",
          .ca = files.ca,
          .certificate = files.certificate,
          .key = files.key,
          .terms = {.key_header = "Idempotency-Key", .key_lifetime = 24h},
          .idle = 60s,
          .http2 = http2};
}

ClusterSpec describe(const Shape& shape, const LocalOptions& options) {
  ClusterSpec spec{.name = "local", .bank = Address{shape.address(2), kBankPort}};
  for (uint64_t index = 0; index < shape.hosts; ++index) {
    std::string address = shape.address(11 + index);
    spec.hosts.push_back({fmt::format("h{}", index + 1),
                          fmt::format("r{}", index % shape.racks + 1),
                          {address, kPeerPort},
                          {address, kApiPort},
                          shape.site_of(index % shape.racks)});
    spec.hosts.back().gateway = Address{address, kGatewayPort};
  }
  for (uint64_t index = 0; index < shape.lease_members; ++index) {
    spec.lease_members.push_back(describe_member(shape, index));
    if (shape.etcd_outlet)
      spec.shared.outlets[kDefaultOutlet].addresses.push_back(spec.lease_members.back().client);
  }
  OutletConfig& outlet = spec.shared.outlets[kDefaultOutlet];
  if (!shape.etcd_outlet) outlet.addresses = {*spec.bank};
  outlet.kind = shape.etcd_outlet ? OutletKind::etcd : OutletKind::bank;
  if (options.payments_outlet)
    spec.shared.http_outlets["payments"] = payments_at(*spec.bank, options.payments_http2);
  spec.shared.memory_mib = spec.shared.disk_mib = kCapacityMib;
  spec.shared.log_mib = std::min(spec.shared.log_mib, kSharedLogMib / shape.hosts);
  spec.shared.repair_after_s = options.repair_after_s;
  spec.shared.poll_us = options.poll_us;
  spec.shared.stand_ins = !options.no_stand_ins;
  return spec;
}

Result<HostConfig> read_outlets_file(const fs::path& file) {
  if (file.empty()) return HostConfig();
  const auto read = [](const TomlTable& in) {
    HostConfig config;
    read_outlets(in, config);
    return config;
  };
  return read_toml(file, read).map_error([](const Error& error) {
    return Error{Errc::invalid, error.message};
  });
}

// They take the place of any with the same names, whatever their kinds.
void add_outlets(const HostConfig& given, HostConfig& config) {
  const auto add = [&](const auto& outlets, auto& those_of_its_kind) {
    for (const auto& [name, outlet] : outlets) {
      config.outlets.erase(name);
      config.http_outlets.erase(name);
      those_of_its_kind[name] = outlet;
    }
  };
  add(given.outlets, config.outlets);
  add(given.http_outlets, config.http_outlets);
  add(given.vm_outlets, config.vm_outlets);
}

Result<BackupConfig> prepare_backups(const fs::path& directory) {
  const fs::path store = directory / "backups";
  const fs::path key_file = directory / "backup.key";
  KEEL_TRY(make_directory(store));
  if (!exists(key_file)) KEEL_TRY(replace_file(key_file, backup::SecretKey::generate().text()));
  return read_file(key_file, KiB).and_then(backup::SecretKey::parse).map([&](const backup::SecretKey& key) {
    return BackupConfig{{store}, key.public_key()};
  });
}

void list_servers(const Shape& shape, LocalPlan& plan) {
  auto add = [&](const std::string& name, ServerKind kind, const std::string& rack, const Address& address,
                 const std::string& site = {}) {
    fs::path folder = plan.directory / kServersFolder / name;
    (kind == ServerKind::clone ? plan.clones : plan.servers)
        .push_back({name, kind, rack, address.host, address.port, folder / "data", folder / "output.log",
                    runs_keeld(kind) ? folder / "log" / kEventLogName : fs::path(), site});
    plan.subnets.emplace(name, Subnet(boost::asio::ip::make_address_v4(address.host),
                                      kind == ServerKind::lease_member ? 29 : 32));
  };
  for (const HostSpec& host : plan.spec.hosts)
    add(host.name, ServerKind::host, host.rack, host.api, host.site);
  for (const LeaseMemberSpec& member : plan.spec.lease_members) {
    add(member.name, ServerKind::lease_member, member.rack, member.client, member.site);
  }
  add(kBankName, ServerKind::bank, "", *plan.spec.bank);
  for (uint64_t index = 0; index < kMaxClones; ++index) {
    add(fmt::format("clone{}", index + 1), ServerKind::clone, "", {shape.address(3 + index), kApiPort});
  }
}

Result<> separate_members(const Shape& shape, const LocalPlan& plan) {
  const std::vector<LeaseMemberSpec>& members = plan.spec.lease_members;
  std::string routes;
  for (uint64_t caller = 0; caller < members.size(); ++caller) {
    std::string names = "127.0.0.1 localhost\n";
    for (uint64_t member = 0; member < members.size(); ++member) {
      std::string dialled = shape.dialled_address(member, caller);
      names += fmt::format("{} {}\n", dialled, members[member].name);
      routes += fmt::format("route replace local {} dev lo src {}\n", dialled, shape.member_address(caller));
    }
    KEEL_TRY(replace_file(plan.directory / kServersFolder / members[caller].name / "hosts", names));
  }
  return run({.arguments = {"ip", "-batch", "-"}}, routes).map([](const std::string&) {});
}

}  // namespace

Result<Descriptor> lock_directory(const fs::path& directory) {
  Descriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) return os_error("open " + directory.string());
  if (flock(*lock, LOCK_EX | LOCK_NB) != 0) {
    return fail(Errc::conflict, "a cluster is running in {}", directory.string());
  }
  return lock;
}

Result<> write_clone(const LocalPlan& plan, const std::string& host, const Server& place) {
  HostSpec clone = *std::ranges::find(plan.spec.hosts, host, &HostSpec::name);
  clone.peer.host = clone.api.host = place.address;
  clone.gateway = Address{place.address, kGatewayPort};
  return write_host(plan.spec, clone, plan.directory, place.name);
}

Result<LocalPlan> plan_local_cluster(const LocalOptions& options) {
  if (options.site_delay_ms > 0 && !in_private_network())
    return fail(Errc::conflict,
                "a delay between sites needs a cluster that is started under `keel dev isolate`");
  const Result<HostConfig> outlets = read_outlets_file(options.outlets);
  if (!outlets) return pass_on(outlets);
  KEEL_TRY(make_directory(options.directory));
  LocalPlan plan{.directory = canonical(options.directory)};
  auto lock = lock_directory(plan.directory);
  if (!lock) return pass_on(lock);
  plan.directory_lock = std::move(*lock);

  auto shape = claim_shape(options, plan);
  if (!shape) return pass_on(shape);
  plan.isolated = shape->isolated;
  plan.spec = describe(*shape, options);
  add_outlets(*outlets, plan.spec.shared);
  if (options.backups)
    KEEL_TRY(
        prepare_backups(plan.directory).map([&](const auto& config) { plan.spec.shared.backup = config; }));
  list_servers(*shape, plan);
  KEEL_TRY(write_cluster(plan.spec, plan.directory));
  if (plan.isolated) KEEL_TRY(separate_members(*shape, plan));
  return plan;
}

}  // namespace keel::cluster
