#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

#include "cluster/effects.h"
#include "cluster/local_server.h"
#include "cluster/supervisor.h"
#include "net/address.h"
#include "setup/files.h"

namespace keel::cluster {

NLOHMANN_JSON_SERIALIZE_ENUM(ServerKind, {{ServerKind::host, "host"},
                                          {ServerKind::lease_member, "lease_member"},
                                          {ServerKind::bank, "bank"},
                                          {ServerKind::clone, "clone"}})
NLOHMANN_JSON_SERIALIZE_ENUM(ServerState, {{ServerState::up, "up"},
                                           {ServerState::paused, "paused"},
                                           {ServerState::crashed, "crashed"},
                                           {ServerState::exited, "exited"},
                                           {ServerState::yielded, "yielded"}})

namespace {

// The command that injects each kind of Fault, in the variant's order.
constexpr std::array<std::string_view, std::variant_size_v<Fault>> kFaultCommands{
    "kill", "pause", "partition", "slow-net", "slow-disk", "kill", "clone"};
constexpr std::string_view kLeaseStore = "lease-store";

bool contains(const Names& names, const std::string& name) { return std::ranges::count(names, name) > 0; }

// A rack or a site stands for its servers, and the lease store for its members.
Result<Names> expand(const LocalCluster& cluster, const Names& given) {
  Names names;
  for (const std::string& name : given) {
    Names meant = cluster.find(name) != nullptr ? Names{name} : cluster.servers_in(name);
    if (name == kLeaseStore) meant = cluster.lease_members();
    if (meant.empty())
      return fail(Errc::not_found, "the cluster has no server or rack named {}, and no such site", name);
    std::ranges::copy_if(meant, std::back_inserter(names),
                         [&](const auto& one) { return !contains(names, one); });
  }
  return names;
}

// A program that ends by itself says why in its last line.
std::string last_line(const Server& server) {
  const std::string log = boost::trim_right_copy(read_text(server.log));
  return log.substr(log.rfind('\n') + 1);
}

Json describe(const LocalCluster& cluster, const Server& server) {
  const ServerStatus status = *cluster.status(server.name);
  const bool ended = status.state == ServerState::exited || status.state == ServerState::yielded;
  return {{"name", server.name},
          {"kind", server.kind},
          {"site", server.site},
          {"rack", server.rack},
          {"address", to_string(Address{server.address, server.port})},
          {"state", status.state},
          {"reason", ended ? last_line(server) : cluster.awaited_store(server.name)},
          {"pid", status.pid},
          {"data", server.data},
          {"log", server.log},
          {"events", server.events},
          {"evidence", evidence_of(server.data.parent_path())}};
}

Json describe(const LocalCluster& cluster) {
  Json servers = Json::array();
  for (const Server& server : cluster.servers()) servers.push_back(describe(cluster, server));
  for (const Server& clone : cluster.clones()) servers.push_back(describe(cluster, clone));
  Json faults = Json::array();
  for (const auto& [id, fault] : cluster.faults()) {
    faults.push_back(
        {{"fault", id.value}, {"kind", kFaultCommands[fault.index()]}, {"targets", targets_of(fault)}});
    if (const auto* clone = std::get_if<Clone>(&fault)) faults.back()["clone"] = clone->name;
  }
  Result<std::string> leader = cluster.lease_leader();
  return {{"profile", cluster.profile()},
          {"lease_leader", leader ? Json(*leader) : Json()},
          {"servers", servers},
          {"faults", faults}};
}

Result<Fault> read_partition(const LocalCluster& cluster, const Names& targets, const Json& request) {
  auto others = expand(cluster, request.value("from", Names{}));
  if (!others) return pass_on(others);
  if (others->empty()) {
    for (const Server& server : cluster.servers()) {
      if (server.kind != ServerKind::bank && !contains(targets, server.name)) others->push_back(server.name);
    }
    for (const auto& [id, fault] : cluster.faults()) {
      const auto* clone = std::get_if<Clone>(&fault);
      if (clone != nullptr && clone->beside.empty() && !contains(targets, clone->name))
        others->push_back(clone->name);
    }
  }
  return Partition{{targets, *others}, request.value("one_way", false)};
}

// A fault uses up a copy of the snapshot, so that the snapshot can be put back again.
Result<std::optional<SnapshotId>> read_restore(LocalCluster& cluster, const Names& targets,
                                               const Json& request) {
  if (!request.contains("restore")) return std::nullopt;
  if (request.value("wipe", false)) return fail(Errc::invalid, "a disk cannot be both wiped and restored");
  return cluster.duplicate({request.at("restore")}, targets);
}

Result<Fault> read_kill(LocalCluster& cluster, const Names& targets, const Json& request) {
  const bool wipe = request.value("wipe", false);
  const bool by_etcd = request.value("by_etcd", false);
  if (request.value("only_daemon", false)) {
    if (!wipe && !by_etcd && !request.contains("restore")) return Kill{targets};
    return fail(Errc::invalid, "a machine that stays up keeps its disk: leave out --only-daemon");
  }
  return read_restore(cluster, targets, request).map([&](std::optional<SnapshotId> restore) -> Fault {
    return Crash{targets, wipe, restore, by_etcd};
  });
}

Result<Fault> read_clone(LocalCluster& cluster, const Json& request) {
  const std::string host = request.at("host");
  auto disk = read_restore(cluster, {host}, request);
  if (disk && !*disk && !request.value("wipe", false)) disk = cluster.snapshot({host});
  if (!disk) return pass_on(disk);
  return Clone{.host = host, .disk = *disk, .beside = request.value("beside", "")};
}

Result<Fault> read_fault(LocalCluster& cluster, const std::string& action, const Names& targets,
                         const Json& request) {
  auto time = [&](const char* key) {
    return std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(request.value(key, 0.0)));
  };
  if (action == "kill") return read_kill(cluster, targets, request);
  if (action == "clone") return read_clone(cluster, request);
  if (action == "pause") return Pause{targets, request.value("only_daemon", false)};
  if (action == "partition") return read_partition(cluster, targets, request);
  if (action == "slow-net") {
    return SlowNet{targets, time("delay_ms"), time("jitter_ms"), request.value("loss", 0.0),
                   request.value("mbit_s", 0.0)};
  }
  if (action == "slow-disk") return SlowDisk{targets, request.value("mib_per_s", 0.0)};
  return fail(Errc::invalid, "the supervisor does not know the request {}", action);
}

// Takes `names` out of every fault of this kind. The other targets stay under a new fault.
template <class Kind>
Result<> release(LocalCluster& cluster, const Names& names) {
  for (auto& [id, fault] : cluster.faults()) {
    auto* rest = std::get_if<Kind>(&fault);
    if (rest == nullptr || std::erase_if(rest->targets, std::bind_front(contains, names)) == 0) continue;
    if constexpr (std::is_same_v<Kind, Crash>) *rest = Crash{rest->targets};  // Their disks are dealt with.
    if (!rest->targets.empty()) KEEL_TRY(cluster.inject(*rest));
    KEEL_TRY(cluster.heal(id));
  }
  return {};
}

// `how` is the fault that ends those that run.
Result<> restart(LocalCluster& cluster, const Fault& how) {
  const Names names = targets_of(how);
  KEEL_TRY(cluster.inject(how));
  KEEL_TRY(release<Pause>(cluster, names));
  KEEL_TRY(release<Crash>(cluster, names));
  KEEL_TRY(release<Kill>(cluster, names));
  for (const std::string& name : names) KEEL_TRY(cluster.await(name));
  return {};
}

Result<> heal(LocalCluster& cluster, const std::vector<uint64_t>& faults) {
  if (faults.empty()) KEEL_TRY(cluster.heal_all());
  for (uint64_t id : faults) KEEL_TRY(cluster.heal({id}));
  return {};
}

Result<Json> carry_out(LocalCluster& cluster, const Json& request) {
  const std::string action = request.at("do");
  auto targets = expand(cluster, request.value("targets", Names{}));
  if (!targets) return pass_on(targets);
  auto done = [&] { return Json{{"targets", *targets}}; };

  if (action == "status") return describe(cluster);
  if (action == "heal")
    return heal(cluster, request.value("faults", std::vector<uint64_t>{})).map([] { return Json::object(); });
  if (action == "resume") return release<Pause>(cluster, *targets).map(done);
  if (action == "restart") return restart(cluster, Kill{*targets}).map(done);
  if (action == "reboot") return restart(cluster, Crash{*targets}).map(done);
  if (action == "delete-records") return cluster.delete_records().map([] { return Json::object(); });
  if (action == "snapshot") {
    return cluster.snapshot(*targets).map([&](SnapshotId id) { return Json{{"snapshot", id.value}}; });
  }
  auto injected = read_fault(cluster, action, *targets, request).and_then([&](const Fault& fault) {
    return cluster.inject(fault);
  });
  if (!injected) return pass_on(injected);
  auto wall_time = std::chrono::system_clock::now() - (Time::clock::now() - injected->at);
  Json answer{{"fault", injected->id.value},
              {"targets", *targets},
              {"time_ns", wall_time.time_since_epoch().count()}};
  if (!injected->clone.empty()) answer["clone"] = describe(cluster, *cluster.find(injected->clone));
  return answer;
}

}  // namespace

Result<Json> handle_request(LocalCluster& cluster, const Json& request) {
  try {
    return carry_out(cluster, request);
  } catch (const std::exception& error) {  // No request may take the cluster down with the supervisor.
    return fail(Errc::invalid, "{}", error.what());
  }
}

}  // namespace keel::cluster
