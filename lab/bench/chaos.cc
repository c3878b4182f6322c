#include "bench/chaos.h"

#include <span>

#include "bench/conditions.h"
#include "protocol/timing.h"

namespace keel::bench {
namespace {

using Kind = Target::Kind;

constexpr size_t kMostAtOnce = 3;
constexpr Seconds kMeanGap = 2;
// Until the hosts' events can be trusted to show what a clone's end or a rebuild has disturbed.
constexpr Seconds kSettling = 3;

struct Weight {
  FaultKind kind;
  int weight;
};

// The first three need only the APIs.
constexpr std::array<Weight, 15> kWeights{{{FaultKind::move, 16},
                                           {FaultKind::drain, 5},
                                           {FaultKind::service_stall, 4},
                                           {FaultKind::crash, 14},
                                           {FaultKind::reboot, 6},
                                           {FaultKind::kill, 5},
                                           {FaultKind::pause, 16},
                                           {FaultKind::partition, 16},
                                           {FaultKind::slow_net, 6},
                                           {FaultKind::slow_disk, 6},
                                           {FaultKind::wipe, 6},
                                           {FaultKind::rollback, 10},
                                           {FaultKind::clone, 8},
                                           {FaultKind::restore_store, 4},
                                           {FaultKind::empty_store, 2}}};
constexpr size_t kOperations = 3;

}  // namespace

Chaos::Chaos(Stage& stage, Script& script)
    : stage_(stage), script_(script), random_(load::mix(stage.workload.seed, 6)) {
  stage_.timeline.at(0, [this] { return step(); });
}

Result<Workload> Chaos::default_workload() {
  const std::string_view text =
#include "chaos_workload.inc"
      ;
  return parse_workload(text, "chaos.toml");
}

Result<> Chaos::can_run(const Site& site) {
  for (size_t i = kOperations; site.local && i < kWeights.size(); ++i) {
    const FaultPlan plan{.kind = kWeights[i].kind, .delay_ms = 1, .loss = 0.01, .mbit_s = 1};
    if (Result<> able = HostFaults::can_inject(site, plan); !able) return able;
  }
  return {};
}

Result<> Chaos::step() {
  const Seconds left = stage_.workload.duration - stage_.now();
  if (left <= 0) return {};
  if (script_.host_faults().active() >= kMostAtOnce) {
    stage_.timeline.after(0.1, [this] { return step(); });
    return {};
  }
  // Exponential gaps put some faults inside the takeover that the last one caused.
  stage_.timeline.after(kMeanGap * random_.exponential(), [this] { return step(); });
  FaultPlan plan = draw(draw_kind());
  plan.length = std::min(plan.length, left);
  return inject(plan);
}

FaultKind Chaos::draw_kind() {
  const std::span weights(kWeights.data(), stage_.site.local ? kWeights.size() : kOperations);
  int total = 0;
  for (const Weight& entry : weights) total += entry.weight;
  auto drawn = static_cast<int>(random_.below(total));
  return std::ranges::find_if(weights, [&](const Weight& entry) { return (drawn -= entry.weight) < 0; })
      ->kind;
}

Target Chaos::draw_target() {
  constexpr std::array kKinds{Kind::primary,          Kind::primary,      Kind::primary,
                              Kind::backup,           Kind::backup,       Kind::random_host,
                              Kind::most_takeovers,   Kind::busiest_host, Kind::move_source,
                              Kind::move_destination, Kind::lease_leader, Kind::random_rack,
                              Kind::lease_leader_rack};
  Target target{kKinds[random_.below(kKinds.size())], random_.below(stage_.workload.vms())};
  const bool of_move = target.kind == Kind::move_source || target.kind == Kind::move_destination;
  if (of_move && stage_.targets.latest.move_source.empty()) target.kind = Kind::random_host;
  return target;
}

FaultPlan Chaos::draw(FaultKind kind) {
  // A third last about as long as a lease, where the races are.
  const Seconds lease = to_seconds(random_.chance(0.5) ? timing::kLease : timing::kShortestLease);
  FaultPlan plan{.kind = kind,
                 .length = random_.chance(0.33) ? lease * random_.between(0.7, 1.4) : random_.between(0.1, 6),
                 .spread = random_.chance(0.3) ? random_.between(0, 1.5) : 0,
                 .target = draw_target(),
                 .by_etcd = random_.chance(0.5),
                 .one_way = random_.chance(0.3),
                 .only_daemon = random_.chance(0.3),
                 .age = random_.between(0, random_.chance(0.5) ? 1 : 10),
                 .delay_ms = random_.between(0, 30),
                 .jitter_ms = random_.between(0, 20),
                 .loss = random_.chance(0.5) ? random_.between(0, 0.05) : 0,
                 .mbit_s = random_.chance(0.5) ? random_.between(20, 500) : 0,
                 .mib_per_s = random_.chance(0.3) ? 0 : random_.between(1, 20),
                 .to_other_host = random_.chance(0.4)};
  if (random_.chance(0.3)) plan.from = Target{.kind = Kind::random_host};
  if (random_.chance(0.05) && (kind == FaultKind::crash || kind == FaultKind::partition)) {
    plan.target.kind = Kind::every_rack;
  }
  if (kind == FaultKind::reboot) plan.length = 0;
  return plan;
}

Result<> Chaos::inject(const FaultPlan& plan) {
  Operations& operations = script_.operations();
  switch (plan.kind) {
    case FaultKind::move:
      return operations.move(*plan.target.vm, plan.to_other_host, true);
    case FaultKind::service_stall:
      return operations.stall(plan);
    case FaultKind::drain:
      if (stage_.targets.latest.drained.empty()) {
        operations.drain(plan, stage_.watcher.placement(*plan.target.vm).primary, plan.to_other_host);
      }
      return {};
    case FaultKind::wipe:
    case FaultKind::rollback:
    case FaultKind::clone:
    case FaultKind::restore_store:
    case FaultKind::empty_store:
      return copying_ || !repaired() ? Result<>() : lose_data(plan);
    default:
      break;
  }
  // There may be no lease leader just now.
  Result<std::vector<Names>> groups = stage_.targets.servers(plan.target);
  if (!groups) groups = stage_.targets.servers({.kind = Kind::random_host});
  return script_.host_faults().inject(plan, *groups);
}

Result<> Chaos::lose_data(FaultPlan plan) {
  plan.spread = 0;  // It must be on record before the next draw.
  HostFaults& faults = script_.host_faults();
  const Names members = stage_.watcher.placement(*plan.target.vm).members;
  const std::string& host = members[random_.below(members.size())];
  if (plan.kind == FaultKind::wipe) return faults.inject(plan, {{host}});
  if (plan.kind == FaultKind::empty_store) return lose_store(plan, {});

  copying_ = true;
  const std::shared_ptr<Copies> copies =
      loses_store(plan.kind) ? faults.copy_store() : faults.copy_disks({host});
  stage_.timeline.when(
      0.005, [=, this] { return stage_.now() >= copies->taken + plan.age; },
      [=, this] {
        copying_ = false;
        return use_copy(plan, host, copies);
      });
  return {};
}

Result<> Chaos::use_copy(FaultPlan plan, const std::string& host, const std::shared_ptr<Copies>& copies) {
  HostFaults& faults = script_.host_faults();
  plan.length = std::min(plan.length, stage_.workload.duration - stage_.now());
  if (plan.length <= 0) {
    faults.discard(*copies);
    return {};
  }
  if (plan.kind == FaultKind::restore_store) return lose_store(plan, copies);
  // A clone gets in only while the original is out of reach.
  if (plan.kind == FaultKind::clone && random_.chance(0.7)) {
    constexpr std::array kAbsences{FaultKind::partition, FaultKind::pause, FaultKind::crash};
    const FaultPlan absence{.kind = kAbsences[random_.below(kAbsences.size())],
                            .length = plan.length * random_.between(0.5, 1)};
    if (Result<> away = faults.inject(absence, {{host}}); !away) return away;
    plan.beside = Target{.kind = Kind::lease_store};
  }
  return faults.inject(plan, {{host}}, copies);
}

// etcd's own commands fail while other faults hold its members down. Its files can always be replaced.
Result<> Chaos::lose_store(FaultPlan plan, const std::shared_ptr<Copies>& copies) {
  if (plan.by_etcd && script_.host_faults().lose_store(plan, copies)) return {};
  plan.by_etcd = false;
  return script_.host_faults().lose_store(plan, copies);
}

bool Chaos::repaired() const {
  const std::vector<Placement> placements = stage_.watcher.placements();
  const auto unrepaired = [&](const FaultRecord& fault, const Placement& placement) {
    if (fault.kind == FaultKind::wipe || fault.kind == FaultKind::rollback) {
      return touches(fault, placement) && placement.last_protected < fault.healed;
    }
    // These may leave a VM protected throughout.
    const Seconds settled = fault.healed + kSettling;
    return placement.last_protected < settled && (!placement.is_protected || stage_.now() < settled);
  };
  return std::ranges::none_of(stage_.faults, [&](const FaultRecord& fault) {
    const bool loses_data = fault.kind == FaultKind::wipe || fault.kind == FaultKind::rollback ||
                            fault.kind == FaultKind::clone || loses_store(fault.kind);
    return loses_data &&
           (fault.healed == kNever || std::ranges::any_of(placements, std::bind_front(unrepaired, fault)));
  });
}

}  // namespace keel::bench
