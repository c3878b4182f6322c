#include "bench/script.h"

#include "base/codec.h"

namespace keel::bench {
namespace {

constexpr Seconds kMeterAhead = 0.25;
// A failover may still change what a target means this long after a fault.
constexpr Seconds kUnsettled = 5;

bool may_mean_lease_member(const Target& target) {
  return target.kind >= Target::Kind::lease_leader && target.kind <= Target::Kind::same;
}

}  // namespace

Result<> Script::can_run(const Site& site, const Workload& workload) {
  for (const FaultPlan& plan : workload.faults) {
    if (is_operation(plan.kind)) continue;
    if (Result<> able = HostFaults::can_inject(site, plan); !able) return able;
  }
  return {};
}

Seconds Script::lead_time(const Workload& workload) {
  Seconds lead = workload.warmup;
  for (const FaultPlan& plan : workload.faults) lead = std::max(lead, plan.age - plan.at);
  return lead;
}

Script::Script(Stage& stage) : stage_(stage), operations_(stage), host_faults_(stage, operations_) {
  Timeline& timeline = stage.timeline;
  // Bursts go in first, so that a fault at the same moment can aim at one.
  for (const BurstPlan& plan : stage.workload.bursts) {
    for (const Seconds at : plan.at) timeline.at(at, [this, &plan, at] { burst(plan, at); });
  }
  for (const FaultPlan& plan : stage.workload.faults) {
    if (!is_operation(plan.kind)) timeline.at(plan.at - kMeterAhead, [this] { stage_.meter.read(); });
    if (plan.kind == FaultKind::rollback || plan.kind == FaultKind::clone) {
      schedule_with_copy(plan);
    } else if (plan.kind == FaultKind::restore_store) {
      schedule_store_restore(plan);
    } else {
      timeline.at(plan.at, [this, &plan] { return fire(plan); });
    }
  }
}

void Script::burst(const BurstPlan& plan, Seconds at) {
  for (const VmIndex vm : stage_.targets.burst_vms(plan)) {
    BurstRecord& record = bursts_.emplace_back(BurstRecord{.vm = vm, .at = at});
    ++open_bursts_;
    stage_.generator.with(vm, [this, &plan, &record](VmDriver& driver) {
      driver.order(plan.burst, [this, &record](Result<std::string> reply) {
        if (reply) {
          record.committed = stage_.now();
          record.finished = decode<Seconds>(Bytes(std::move(*reply))).value_or(record.at);
        }
        --open_bursts_;
      });
    });
    stage_.tell("burst of " + stage_.workload.label(vm));
  }
}

Result<std::vector<Names>> Script::resolve(const Target& target) {
  Result<std::vector<Names>> groups = stage_.targets.servers(target);
  if (groups && (groups->empty() || groups->front().front().empty())) {
    return fail(Errc::conflict, "the target {} means no host yet", target.text);
  }
  return groups;
}

Result<> Script::fire(const FaultPlan& plan) {
  if (plan.kind == FaultKind::service_stall) return operations_.stall(plan);
  if (plan.kind == FaultKind::empty_store) return host_faults_.lose_store(plan);
  Targets& targets = stage_.targets;
  if (plan.kind == FaultKind::move) {
    const Result<VmIndex> vm = targets.vm(plan.target);
    if (!vm) return pass_on(vm);
    targets.latest.vm = *vm;
    targets.latest.servers = {{stage_.watcher.placement(*vm).primary}};
    return operations_.move(*vm, plan.to_other_host, false);
  }
  const Result<std::vector<Names>> groups = resolve(plan.target);
  if (!groups) return pass_on(groups);
  Result<> done;
  if (plan.kind == FaultKind::drain) {
    for (const std::string& host : flatten(*groups)) {
      if (stage_.site.racks.contains(host)) operations_.drain(plan, host, false);
    }
  } else {
    done = host_faults_.inject(plan, *groups);
  }
  targets.latest.servers = *groups;
  if (plan.target.vm) targets.latest.vm = plan.target.vm;
  return done;
}

// The copy is taken before the target is due to be resolved. If anything can change its meaning in
// between, every disk is copied.
void Script::schedule_with_copy(const FaultPlan& plan) {
  const Seconds copy_at = plan.at - plan.age;
  const auto between = [&](Seconds at) { return at > copy_at - kUnsettled && at <= plan.at; };
  const Target::Kind kind = plan.target.kind;
  const bool certain =
      plan.age == 0 || kind == Target::Kind::random_host || kind == Target::Kind::random_rack ||
      kind == Target::Kind::random_site ||
      (std::ranges::none_of(stage_.workload.faults,
                            [&](const FaultPlan& other) { return &other != &plan && between(other.at); }) &&
       std::ranges::none_of(stage_.workload.bursts,
                            [&](const BurstPlan& burst) { return std::ranges::any_of(burst.at, between); }));

  stage_.timeline.at(copy_at, [this, &plan, certain]() -> Result<> {
    Result<std::vector<Names>> early = std::vector{stage_.site.hosts(), stage_.site.lease_members};
    if (!may_mean_lease_member(plan.target)) early->pop_back();
    if (certain) early = resolve(plan.target);
    if (!early) return pass_on(early);
    const std::shared_ptr<Copies> copies = host_faults_.copy_disks(flatten(*early));
    const auto strike = [=, this, &plan]() -> Result<> {
      const Result<std::vector<Names>> groups = certain ? early : resolve(plan.target);
      if (!groups) return pass_on(groups);
      stage_.targets.latest.servers = *groups;
      auto wanted = std::make_shared<Copies>();
      for (const std::string& server : flatten(*groups)) wanted->of.insert(copies->of.extract(server));
      host_faults_.discard(*copies);
      return host_faults_.inject(plan, *groups, wanted);
    };
    when_copied(plan, copies, strike);
    return {};
  });
}

void Script::schedule_store_restore(const FaultPlan& plan) {
  stage_.timeline.at(plan.at - plan.age, [this, &plan] {
    const std::shared_ptr<Copies> copies = host_faults_.copy_store();
    when_copied(plan, copies, [=, this, &plan] { return host_faults_.lose_store(plan, copies); });
  });
}

void Script::when_copied(const FaultPlan& plan, const std::shared_ptr<Copies>& copies,
                         const Timeline::Step& step) {
  stage_.timeline.when(
      0.005, [copies] { return copies->taken != kNever; }, step, plan.at - stage_.now());
}

}  // namespace keel::bench
