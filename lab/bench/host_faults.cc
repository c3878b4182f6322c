#include "bench/host_faults.h"

#include <future>

#include "bench/conditions.h"
#include "cluster/private_network.h"

namespace keel::bench {
namespace {

constexpr Seconds kPoll = 0.005;
constexpr Seconds kRevivalPeriod = 0.1;
// Servers that have crashed together are cleared away in turn, once their VMs have failed over.
constexpr Seconds kClearAwayAfter = 1.5;
constexpr Seconds kClearAwayEvery = 0.1;

cluster::Fault as_fault(const FaultPlan& plan, const Names& servers, const std::vector<Names>& sides,
                        std::optional<cluster::SnapshotId> restore) {
  switch (plan.kind) {
    case FaultKind::pause:
      if (plan.only_core || plan.awake > 0)
        return cluster::Pause{servers, true, cluster::Hindrance{plan.awake, plan.only_core}};
      return cluster::Pause{servers, plan.only_daemon};
    case FaultKind::partition:
      return cluster::Partition{sides, plan.one_way};
    case FaultKind::slow_net:
      return cluster::SlowNet{servers, to_duration(plan.delay_ms / 1000), to_duration(plan.jitter_ms / 1000),
                              plan.loss, plan.mbit_s};
    case FaultKind::slow_disk:
      return cluster::SlowDisk{servers, plan.mib_per_s};
    case FaultKind::kill:
      return cluster::Kill{servers};
    case FaultKind::clone:
      return cluster::Clone{.host = servers.empty() ? "" : servers.front(), .disk = restore};
    default:
      return cluster::Crash{servers, plan.kind == FaultKind::wipe || plan.kind == FaultKind::empty_store,
                            restore, plan.by_etcd && restore && plan.kind == FaultKind::restore_store};
  }
}

// At least as bad as the links of a sick host, in docs/internals/leases.md.
bool makes_sick(const FaultPlan& plan) {
  constexpr double kLoss = 1.0 / 6;
  constexpr double kMegabits = 6;
  constexpr double kDelayMs = 32;  // Each way.
  return plan.kind == FaultKind::slow_net &&
         (plan.loss >= kLoss || (plan.mbit_s > 0 && plan.mbit_s <= kMegabits) || plan.delay_ms >= kDelayMs);
}

}  // namespace

Result<> HostFaults::can_inject(const Site& site, const FaultPlan& plan) {
  if (!site.local) {
    return fail(Errc::invalid, "{} cannot be injected into a cluster elsewhere: cause it from outside",
                to_string(plan.kind));
  }
  const cluster::Fault fault = as_fault(plan, {}, {}, {});
  if (std::holds_alternative<cluster::Crash>(fault) && !cluster::in_private_network()) {
    return fail(Errc::invalid, "a silent {} needs a network namespace, which this machine does not allow",
                to_string(plan.kind));
  }
  return site.local->can_inject(fault);
}

Result<std::vector<Names>> HostFaults::sides(const FaultPlan& plan, const std::vector<Names>& groups) {
  if (plan.kind != FaultKind::partition) return {};
  if (groups.size() > 1 && !plan.from) return groups;
  Result<std::vector<Names>> from = std::vector{stage_.site.hosts(), stage_.site.lease_members};
  if (plan.from) from = stage_.targets.servers(*plan.from);
  if (!from) return from;
  Names target = flatten(groups);
  Names others = flatten(*from);
  const auto without = [](Names& names, const Names& unwanted) {
    std::erase_if(names, [&](const std::string& name) { return std::ranges::count(unwanted, name) > 0; });
  };
  // Where one holds the other, as a rack holds its host, the smaller is cut from the rest of the larger.
  if (others.size() < target.size() && plan.from) {
    without(target, others);
  } else {
    without(others, target);
  }
  if (others.empty())
    return fail(Errc::conflict, "the partition's `from` is its own target, {}", fmt::join(target, ","));
  return std::vector{target, others};
}

Result<> HostFaults::inject(const FaultPlan& plan, const std::vector<Names>& groups,
                            const std::shared_ptr<Copies>& copies) {
  Result<std::vector<Names>> cut = sides(plan, groups);
  // Two random targets can be one host.
  for (int draws = 0; !cut && draws < 20; ++draws) cut = sides(plan, groups);
  if (!cut) return pass_on(cut);
  const Names servers = flatten(groups);
  if (plan.spread == 0 && !copies) return strike(plan, servers, *cut, {});

  const Seconds start = stage_.now();
  for (const std::string& server : servers) {
    std::vector<Names> own = *cut;
    std::erase_if(own, [&](const Names& side) { return std::ranges::count(side, server) > 0; });
    if (!cut->empty()) own = {{server}, flatten(own)};
    ++active_;
    stage_.timeline.at(start + random_.between(0, plan.spread), [=, this] {
      --active_;
      return strike(plan, {server}, own, copies);
    });
  }
  return {};
}

Result<> HostFaults::strike(const FaultPlan& plan, const Names& servers, std::vector<Names> sides,
                            const std::shared_ptr<Copies>& copies) {
  std::optional<cluster::SnapshotId> restore;
  if (copies) restore = copies->of.extract(servers.front()).mapped();
  cluster::LocalCluster& local = *stage_.site.local;
  cluster::Fault fault = as_fault(plan, servers, sides, restore);
  const bool linger = plan.kind == FaultKind::crash && servers.size() > 1;
  if (linger) std::get<cluster::Crash>(fault).linger = true;
  if (plan.beside) {
    const Result<std::vector<Names>> neighbours = stage_.targets.servers(*plan.beside);
    if (!neighbours) return pass_on(neighbours);
    std::get<cluster::Clone>(fault).beside = neighbours->front().front();
  }
  const Result<cluster::Injected> injected = local.inject(fault);
  if (!injected) return pass_on(injected);

  if (makes_sick(plan)) sides = {servers};
  FaultRecord& record = stage_.faults.emplace_back(FaultRecord{.kind = plan.kind,
                                                               .at = stage_.timeline.clock().of(injected->at),
                                                               .sure = stage_.now(),
                                                               .servers = servers,
                                                               .groups = std::move(sides)});
  probe_after(record);
  for (Seconds at = record.at + kClearAwayAfter; const std::string& server : linger ? servers : Names{})
    stage_.timeline.at(at += kClearAwayEvery, [&local, server] { local.clear_away(server); });
  const std::string what = fmt::format("{} of {}", to_string(plan.kind), fmt::join(servers, ","));
  stage_.tell(what);

  ++active_;
  stage_.timeline.at(stage_.end_of(plan, record.at), [=, this, &local, &record]() -> Result<> {
    if (plan.kind == FaultKind::clone) {
      if (Result<> ended = end_clone(injected->clone, servers.front()); !ended) return ended;
    }
    const Result<Time> healed = local.heal(injected->id);
    if (!healed) return pass_on(healed);
    record.healed = stage_.timeline.clock().of(*healed);
    --active_;
    stage_.tell("end of the " + what);
    return {};
  });
  return {};
}

Result<> HostFaults::end_clone(const std::string& clone, const std::string& host) {
  cluster::LocalCluster& local = *stage_.site.local;
  // The original may learn only later that the clone had replaced it.
  if (!std::exchange(reviving_, true)) {
    stage_.timeline.every(stage_.now(), kRevivalPeriod, [&local] { return local.revive(); });
  }
  const cluster::ServerState state = local.status(clone).value().state;
  if (state == cluster::ServerState::exited) {
    return fail(Errc::io, "the clone of {} ended by itself; see {}", host, local.find(clone)->log.string());
  }
  if (state == cluster::ServerState::yielded) {
    stage_.tell(fmt::format("the clone of {} has yielded", host));
  } else if (!stage_.targets.up(host)) {
    // The clone stood in for the host, which now goes back to the disk that it had before.
    const Seconds now = stage_.now();
    probe_after(stage_.faults.emplace_back(
        FaultRecord{.kind = FaultKind::rollback, .at = now, .sure = now, .healed = now, .servers = {host}}));
  }
  return {};
}

Result<> HostFaults::lose_store(const FaultPlan& plan, const std::shared_ptr<Copies>& copies) {
  cluster::LocalCluster& local = *stage_.site.local;
  const Names& members = stage_.site.lease_members;
  const Seconds at = stage_.now();
  std::optional<cluster::SnapshotId> restore;
  if (copies) restore = copies->of.at(members.front());
  Result<> lost = plan.by_etcd && !restore
                      ? local.delete_records()
                      : local.inject(as_fault(plan, members, {}, restore))
                            .and_then([&](const cluster::Injected& crash) { return local.heal(crash.id); })
                            .map([](Time) {});
  if (!lost) return lost;
  FaultRecord& record = stage_.faults.emplace_back(
      FaultRecord{.kind = plan.kind, .at = at, .sure = stage_.now(), .servers = members});
  stage_.tell(to_string(plan.kind));

  ++active_;
  stage_.timeline.at(stage_.end_of(plan, record.at), [this, &record] {
    --active_;
    operations_.rebuild_store(record);
  });
  return {};
}

void HostFaults::probe_after(const FaultRecord& fault) {
  const std::vector<Placement> placements = stage_.watcher.placements();
  for (VmIndex vm = 0; vm < placements.size(); ++vm) {
    if (touches(fault, placements[vm])) stage_.generator.probe_until_answered(vm);
  }
}

std::shared_ptr<Copies> HostFaults::copy_disks(const Names& servers) {
  std::vector<Names> groups;
  for (const std::string& server : servers) groups.push_back({server});
  return copy_groups(std::move(groups));
}

std::shared_ptr<Copies> HostFaults::copy_store() { return copy_groups({stage_.site.lease_members}); }

std::shared_ptr<Copies> HostFaults::copy_groups(std::vector<Names> groups) {
  auto copies = std::make_shared<Copies>();
  ++active_;
  copy_next(std::move(groups), copies);
  return copies;
}

// A copy can take seconds, so it is made on another thread.
void HostFaults::copy_next(std::vector<Names> groups, const std::shared_ptr<Copies>& copies) {
  if (groups.empty()) {
    copies->taken = stage_.now();
    --active_;
    return;
  }
  const Names servers = groups.back();
  groups.pop_back();
  const std::shared_future<Result<cluster::SnapshotId>> copy = std::async(
      std::launch::async, [&local = *stage_.site.local, servers] { return local.snapshot(servers); });
  FaultRecord& record = stage_.faults.emplace_back(
      FaultRecord{.kind = FaultKind::snapshot, .at = stage_.now(), .sure = stage_.now(), .servers = servers});
  probe_after(record);
  stage_.timeline.when(
      kPoll, [copy] { return copy.wait_for(0s) == std::future_status::ready; },
      [=, this, &record]() -> Result<> {
        if (!copy.get()) return pass_on(copy.get());
        record.healed = stage_.now();
        for (const std::string& server : servers) copies->of[server] = *copy.get();
        copy_next(groups, copies);
        return {};
      });
}

void HostFaults::discard(Copies& copies) {
  for (const auto& [server, copy] : std::exchange(copies.of, {})) stage_.site.local->discard(copy);
}

}  // namespace keel::bench
