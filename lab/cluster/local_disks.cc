// Snapshots of a local cluster's disks, and the faults that use them.
#include <algorithm>
#include <random>

#include "cluster/local_state.h"
#include "cluster/mirror.h"
#include "setup/init.h"

namespace keel::cluster {
namespace {

namespace fs = std::filesystem;

constexpr char kEtcdSnapshot[] = "lease-store.db";  // Beside the disks in a snapshot's folder.

// As the first member that runs.
Result<> etcdctl(const LocalCluster& cluster, const std::vector<std::string>& arguments) {
  for (const std::string& name : cluster.lease_members()) {
    if (cluster.status(name)->state != ServerState::up) continue;
    const Server& member = *cluster.find(name);
    const TlsFiles pem = tls_files(member.data.parent_path());
    Command command{
        .arguments = {"etcdctl", fmt::format("--endpoints=https://{}:{}", member.address, member.port),
                      "--cacert", pem.ca, "--cert", pem.certificate, "--key", pem.key,
                      "--command-timeout=10s"},
        .environment = {"ETCDCTL_API=3", "NO_PROXY=*"}};
    std::ranges::copy(arguments, std::back_inserter(command.arguments));
    return run(command).map([](const std::string&) {});
  }
  return fail(Errc::unavailable, "no member of the lease store is running");
}

}  // namespace

fs::path LocalCluster::State::snapshot_path(SnapshotId id) const {
  return plan.directory / kSnapshotsFolder / std::to_string(id.value);
}

Result<> LocalCluster::State::check_snapshot(SnapshotId id, const Names& names) const {
  for (const std::string& name : names) {
    if (!exists(snapshot_path(id) / name))
      return fail(Errc::not_found, "snapshot {} has no disk of {}", id, name);
  }
  return {};
}

bool LocalCluster::State::has_every_member(const Names& names) const {
  return std::ranges::all_of(plan.spec.lease_members,
                             [&](const auto& member) { return std::ranges::count(names, member.name) > 0; });
}

Result<> LocalCluster::State::check_disks(const Crash& crash) const {
  if (crash.restore) KEEL_TRY(check_snapshot(*crash.restore, crash.targets));
  if (!crash.by_etcd) return {};
  if (!has_every_member(crash.targets))
    return fail(Errc::invalid, "etcd restores all of its members or none");
  if (exists(snapshot_path(*crash.restore) / kEtcdSnapshot)) return {};
  return fail(Errc::not_found,
              "etcd was not running when that snapshot was taken, so it has only etcd's files");
}

Result<> LocalCluster::State::replace_disks(const Crash& crash) {
  if (!crash.wipe && !crash.restore) return {};
  const bool whole_store = has_every_member(crash.targets);
  const fs::path copies = crash.restore ? snapshot_path(*crash.restore) : "";
  const std::string label = std::to_string(std::random_device()());
  for (const std::string& name : crash.targets) {
    LocalServer& server = *servers.at(name);
    const bool member = std::ranges::count(plan.spec.lease_members, name, &LeaseMemberSpec::name) > 0;
    if (member) KEEL_TRY(server.set_rejoining(!whole_store || crash.restore));
    if (member && crash.by_etcd) {
      KEEL_TRY(server.restore_by_etcd(copies / kEtcdSnapshot, label, trash));
    } else {
      KEEL_TRY(server.replace_disk(crash.restore && (!member || whole_store) ? copies / name : "", trash));
    }
  }
  return crash.restore ? trash.throw_away(copies) : Result<>();
}

Result<> LocalCluster::State::make_clone(Clone& clone) {
  if (std::ranges::count(plan.spec.hosts, clone.host, &HostSpec::name) == 0) {
    return fail(Errc::invalid, "{} is no host, so it cannot be cloned", clone.host);
  }
  if (!clone.beside.empty()) KEEL_TRY(check_names({clone.beside}));
  if (clone.disk) KEEL_TRY(check_snapshot(*clone.disk, {clone.host}));
  // A fault that named an earlier clone must not strike this one.
  const auto place = std::ranges::find_if(plan.clones, [this](const Server& one) {
    return !servers.contains(one.name) && std::ranges::none_of(faults, [&](const auto& entry) {
      return std::ranges::count(targets_of(entry.second), one.name) > 0;
    });
  });
  if (place == plan.clones.end()) {
    return fail(Errc::conflict, "a cluster has room for {} clones at once", plan.clones.size());
  }
  KEEL_TRY(write_clone(plan, clone.host, *place));
  auto server = LocalServer::create(*place, options, plan.isolated);
  if (!server) return pass_on(server);
  KEEL_TRY((*server)->clone_disk(*servers.at(clone.host),
                                 clone.disk ? snapshot_path(*clone.disk) / clone.host : "", trash));
  if (clone.disk) KEEL_TRY(trash.throw_away(snapshot_path(*clone.disk)));
  clone.name = place->name;
  servers[clone.name] = std::move(*server);
  return {};
}

void LocalCluster::State::destroy_clone(const std::string& name) {
  servers.erase(name);
  const fs::path data = std::ranges::find(plan.clones, name, &Server::name)->data;
  drop_memory(data.parent_path());
  (void)trash.throw_away(data);
}

Result<SnapshotId> LocalCluster::snapshot(const Names& targets) {
  for (const std::string& name : targets) KEEL_TRY(status(name));
  const SnapshotId id{++state_->last_id};
  const fs::path copies = state_->snapshot_path(id);
  KEEL_TRY(make_directory(copies));
  for (const std::string& name : targets) (void)mirror(find(name)->data, copies / name);
  // The files of a store that does not answer are still worth a copy.
  if (state_->has_every_member(targets)) (void)etcdctl(*this, {"snapshot", "save", copies / kEtcdSnapshot});

  auto frozen = inject(Pause{targets, true});
  if (!frozen) return pass_on(frozen);
  Result<> copied;
  for (const std::string& name : targets) {
    std::lock_guard lock(state_->mutex);
    if (copied) copied = state_->servers.at(name)->copy_disk(copies / name);
  }
  KEEL_TRY(heal(frozen->id));
  return copied.map([&] { return id; });
}

Result<SnapshotId> LocalCluster::duplicate(SnapshotId id, const Names& targets) {
  for (const std::string& name : targets) KEEL_TRY(status(name));
  KEEL_TRY(state_->check_snapshot(id, targets));
  const SnapshotId copy{++state_->last_id};
  const fs::path from = state_->snapshot_path(id);
  const fs::path to = state_->snapshot_path(copy);
  KEEL_TRY(make_directory(to));
  for (const std::string& name : targets) KEEL_TRY(mirror(from / name, to / name));
  if (exists(from / kEtcdSnapshot)) create_hard_link(from / kEtcdSnapshot, to / kEtcdSnapshot);
  return copy;
}

void LocalCluster::discard(SnapshotId id) { (void)state_->trash.throw_away(state_->snapshot_path(id)); }

Result<> LocalCluster::delete_records() { return etcdctl(*this, {"del", "--prefix", "/keel/"}); }

}  // namespace keel::cluster
