#include "control/commands.h"

#include <algorithm>

#include "control/drain.h"
#include "control/rebalance.h"

namespace keel {
namespace {

// A VM that is changing hands has no holder to vouch for its replicas, but only for some milliseconds.
constexpr int kOkToStopAttempts = 2;
constexpr Duration kOkToStopPause = 50ms;

}  // namespace

template <class T>
void Commands::with_fleet(const Scope& scope, const Callback<T>& done,
                          std::function<void(const FleetView&)> use) {
  reader_.read(scope, lifetime_.guard([done, use = std::move(use)](const Result<FleetView>& fleet) {
    fleet ? use(*fleet) : done(pass_on(fleet));
  }));
}

// Any host might be the one to know that a silent one holds a VM with no record.
template <class T>
void Commands::with_peers_of(const std::vector<HostId>& hosts, const Callback<T>& done,
                             std::function<void(const FleetView&)> use) {
  with_fleet(with_peers(hosts), done, [this, hosts, done, use = std::move(use)](const FleetView& fleet) {
    const auto silent = [&](const HostId& name) { return fleet->host(name) && !fleet->host(name)->report; };
    std::ranges::any_of(hosts, silent) ? with_fleet(every_host, done, use) : use(fleet);
  });
}

void Commands::move(const std::string& vm, const std::optional<HostId>& to, const Callback<VmRecord>& done,
                    const Wanted& wanted) {
  const auto scope = [vm, to](const Fleet& fleet) {
    std::set<HostId> hosts;
    if (const VmRecord* record = fleet.vm(vm))
      std::ranges::copy(record->hosts(), std::inserter(hosts, hosts.end()));
    if (to) hosts.insert(*to);
    return hosts;
  };
  with_fleet(scope, done, [this, vm, to, done, wanted](const FleetView& fleet) {
    const auto change = [fleet, to, wanted](const VmRecord& record) {
      return wanted().and_then([&] { return move_goal(*fleet, Placer(*fleet), record, to); });
    };
    const auto changed = [this, done](const Result<VmRecord>& record) {
      record ? pin(*record, done) : done(record);
    };
    node_.change_goal(vm, change, lifetime_.guard(changed), /*fences=*/true);
  });
}

// The move is under way whether or not this succeeds.
void Commands::pin(const VmRecord& vm, const Callback<VmRecord>& done) {
  const std::string key = std::string(kPinKeyPrefix).append(vm.name);
  const auto answer = lifetime_.guard([vm, done](const auto&) { done(vm); });
  leases_.get(key, lifetime_.guard([=, this](const Result<Entry>& entry) mutable {
    if (!entry) return done(vm);
    leases_.swap(key, entry->revision, encode_host_name(vm.goal.primary.value_or(vm.holder)), answer);
  }));
}

void Commands::cancel_move(const std::string& vm, Callback<VmRecord> done, const Wanted& wanted) {
  const auto cancel = [wanted](const VmRecord& record) -> Result<Goal> {
    if (const Result<> still = wanted(); !still) return pass_on(still);
    if (record.goal.deleted) return fail(Errc::not_found, "there is no VM named {}", record.name);
    return record.goal.primary && record.members.size() >= kReplicas ? abandoned_goal(record) : record.goal;
  };
  node_.change_goal(vm, cancel, lifetime_.guard(std::move(done)), /*fences=*/true);
}

void Commands::prefer_site(const std::string& vm, const std::string& site, const Callback<VmRecord>& done,
                           const Wanted& wanted, std::vector<Entry> conditions) {
  const auto change = [site, wanted](const VmRecord& record) {
    Goal goal = record.goal;
    goal.prefer_site = site;
    return wanted().map([&] { return goal; });
  };
  const auto changed = [this, done](const Result<VmRecord>& record) {
    record && !record->goal.prefer_site.empty() ? unpin(*record, done) : done(record);
  };
  node_.change_goal(vm, change, lifetime_.guard(changed), /*fences=*/true, std::move(conditions));
}

// A pin that is newer than the record is that of a later move, and stays.
void Commands::unpin(const VmRecord& vm, const Callback<VmRecord>& done) {
  const std::string key = std::string(kPinKeyPrefix).append(vm.name);
  const auto answer = [vm, done](const auto& step) {
    step ? done(vm) : done(fail(Errc::unknown, "{}", step.error().message));
  };
  leases_.get(key, lifetime_.guard([=, this](const Result<Entry>& pin) {
    if (!pin || pin->revision == 0 || pin->revision > vm.revision) return answer(pin);
    leases_.swap(key, pin->revision, std::nullopt, lifetime_.guard(answer));
  }));
}

void Commands::set_mode(const HostId& host, HostMode mode, const Callback<HostRecord>& done,
                        const Wanted& wanted) {
  const auto change = [mode, wanted](HostRecord& record) -> Result<> {
    if (record.revision == 0) return fail(Errc::not_found, "there is no host named {}", record.name);
    if (mode == HostMode::active && record.mode != mode) record.filling = true;
    // A drain includes a cordon.
    if (mode != HostMode::cordoned || record.mode == HostMode::active) record.mode = mode;
    return wanted();
  };
  change_host(leases_, host, change, lifetime_.guard(done), /*fences=*/true);
}

void Commands::drain(const HostId& host, bool for_removal, const Callback<DrainProgress>& done,
                     const Wanted& wanted) {
  const auto go_on = [this, host, for_removal, done](const Result<HostRecord>& marked) {
    marked ? follow_drain(host, for_removal, done) : done(pass_on(marked));
  };
  set_mode(host, for_removal ? HostMode::removing : HostMode::draining, go_on, wanted);
}

void Commands::follow_drain(const HostId& host, bool for_removal, const Callback<DrainProgress>& done) {
  const auto check = [for_removal](const HostRecord& record) -> Result<> {
    if (record.mode == HostMode::removing || (record.mode == HostMode::draining && !for_removal)) return {};
    return fail(Errc::conflict, "another command has ended this drain of {}", record.name);
  };
  // The mode is read after the VMs, so that no hand-over undoes a move that has followed an uncordon.
  const auto go_on = [=, this](const FleetView& fleet) {
    const auto hand_over = [=, this](const Result<HostRecord>& marked) {
      if (!marked) return done(pass_on(marked));
      const Drain drain = plan_drain(*fleet, host, for_removal);
      for (const GoalChange& change : drain.handovers) {
        node_.change_goal(change.vm->name, if_unchanged(change), [](const auto&) {});
      }
      done(drain.progress);
    };
    change_host(leases_, host, check, lifetime_.guard(hand_over));
  };
  for_removal ? with_fleet(every_host, done, go_on) : with_peers_of({host}, done, go_on);
}

void Commands::ok_to_stop(const std::vector<HostId>& hosts, const Callback<>& done, int attempt) {
  with_peers_of(hosts, done, [this, hosts, done, attempt](const FleetView& fleet) {
    const Result<> verdict = check_ok_to_stop(*fleet, hosts);
    if (verdict || attempt == kOkToStopAttempts) return done(verdict);
    alarms_.after(kOkToStopPause, lifetime_.guard([=, this] { ok_to_stop(hosts, done, attempt + 1); }));
  });
}

void Commands::remove_host(const HostId& host, const Callback<>& done, const Wanted& wanted) {
  with_fleet([host](const Fleet&) { return std::set{host}; }, done,
             [this, host, done, wanted](const FleetView& fleet) {
               if (const auto unused = check_unused(*fleet, host).and_then(wanted); !unused)
                 return done(unused);
               leases_.swap(host_key(host), fleet->host(host)->record.revision, std::nullopt,
                            lifetime_.guard([host, done](const Result<Swapped>& swapped) {
                              if (!swapped) return done(pass_on(swapped));
                              if (swapped->now.revision == 0) return done({});
                              done(fail(Errc::conflict, "{} changed meanwhile; try again", host));
                            }));
             });
}

}  // namespace keel
