#include "control/controller.h"

#include <algorithm>

#include "control/lost_hosts.h"
#include "control/unexplained.h"
#include "protocol/records/life_record.h"

namespace keel {
namespace {

// The pause between rounds grows with the fleet, which keeps the controller's share of its thread flat.
// Records of deleted VMs do not count, or repair would slow down with the cluster's age.
constexpr Duration kShortestPeriod = 250ms;
constexpr Duration kPeriodForAVm = 250us;
constexpr int kIdlePeriods = 4;
constexpr Duration kIsolation = 10s;
constexpr size_t kMaxOrders = 8192;
constexpr size_t kVmsCountedInAStep = 4;
constexpr size_t kStepsToSendARecord = 4;

struct Repairs {
  bool cut = false;     // A VM's backups hear a holder that the controller does not, so another host might.
  bool missed = false;  // Such a VM lacks a host.
  bool heard = false;   // It hears the holder of some other VM that lacks a host.
};

// A backup that answered, and still hears the VM's holder.
const Member* go_between(const Fleet& fleet, const VmRecord& vm) {
  const auto found = std::ranges::find_if(vm.members, [&](const Member& member) {
    const ReplicaStatus* replica = fleet.replica(vm, member);
    return replica != nullptr && replica->waiting.empty();
  });
  return found == vm.members.end() ? nullptr : &*found;
}

Repairs repairs_of(const Fleet& fleet) {
  const auto is_up = [&](const HostId& name) {
    return fleet.host(name) != nullptr && fleet.host(name)->up();
  };
  Repairs repairs;
  for (const auto& vm : fleet.vms) {
    const FleetHost* holder = fleet.host(vm->holder);
    const auto serves = [&](const HostId& name) { return name == vm->holder || is_up(name); };
    if (vm->goal.deleted || holder == nullptr) continue;
    // A relayed report is not enough, since a repair may need that host itself.
    const bool cut = !holder->report && go_between(fleet, *vm) != nullptr;
    repairs.cut = repairs.cut || cut;
    if (std::ranges::all_of(vm->goal.hosts, serves)) continue;
    repairs.heard = repairs.heard || holder->report;
    repairs.missed = repairs.missed || cut;
  }
  return repairs;
}

bool is_stray(const Fleet& fleet, const VmRecord& vm) {
  return !vm.goal.deleted && !vm.goal.prefer_site.empty() && !fleet.is_preferred(vm, vm.holder);
}

// Only the controller can tell, since each host's metrics count just the VMs that it has.
size_t count_with_hosts_down(const Fleet& fleet) {
  const auto answers = [&](const HostId& name) {
    const FleetHost* host = fleet.host(name);
    return host != nullptr && host->report;
  };
  return std::ranges::count_if(fleet.vms, [&](const auto& vm) {
    return vm->goal.run && !vm->goal.deleted && std::ranges::none_of(vm->hosts(), answers);
  });
}

}  // namespace

Controller::Controller(const ControlConfig& config, Node& node, Ports ports, FleetReader& reader)
    : config_(config),
      node_(node),
      ports_(ports),
      reader_(reader),
      planner_(config.repair_after, config.stand_ins),
      heard_most_hosts_(ports.clock.now()) {}

void Controller::tick() {
  if (round_) return take_turn();
  const Duration period = !for_next_round_.empty() ? busy_period_ / kIdlePeriods
                          : busy_                  ? busy_period_
                                                   : busy_period_ * kIdlePeriods;
  if (!reading_ && writing_ == 0 && ports_.clock.now() >= round_ended_ + period) start_round();
}

void Controller::place(const PlacementRequest& request, Callback<Placement> done) {
  if (arrived_.size() + for_next_round_.size() >= kMaxOrders) {
    return done(fail(Errc::busy, "too many VMs are being created"));
  }
  arrived_.push_back({request, std::move(done)});
  check_hosts();
}

void Controller::retire() {
  for (auto* orders : {&arrived_, &checking_, &for_next_round_, &in_round_}) {
    refuse(*orders, {Errc::unavailable, fmt::format("{} is no longer the controller", config_.self.name)});
  }
}

void Controller::refuse(std::vector<Order>& orders, const Error& error) {
  for (const Order& order : std::exchange(orders, {})) order.done(tl::unexpected(error));
}

// One small listing serves all the placements that are waiting, and lets each see every cordon before it.
void Controller::check_hosts() {
  if (!checking_.empty() || arrived_.empty()) return;
  checking_.swap(arrived_);
  ports_.leases.list(std::string(kHostKeyPrefix), lifetime_.guard([this](const auto& entries) {
    if (!entries) refuse(checking_, entries.error());
    const Time now = ports_.clock.now();
    const bool usable = entries && desk_.up_to_date(*entries, now);
    for (Order& order : std::exchange(checking_, {})) {
      // Only a fresh view may say that the cluster is full.
      if (usable && desk_.place(order.request, now).map(order.done)) continue;
      for_next_round_.push_back(std::move(order));
    }
    check_hosts();
  }));
}

void Controller::start_round() {
  reading_ = true;
  in_round_.swap(for_next_round_);
  reader_.read(every_host, lifetime_.guard([this](const Result<FleetView>& read) {
    read ? ask_through_backups(*read) : give_up_round(read.error());
  }));
}

// A repair goes by the holder's word. Its host still counts as away, and so is given nothing new.
void Controller::ask_through_backups(const FleetView& fleet) {
  std::map<HostId, HostId> relays;
  for (const auto& vm : fleet->vms) {
    const FleetHost* holder = fleet->host(vm->holder);
    if (vm->goal.deleted || holder == nullptr || holder->report) continue;
    const Member* backup = go_between(*fleet, *vm);
    if (backup != nullptr && backup->host != config_.self.name) relays[vm->holder] = backup->host;
  }
  if (relays.empty()) return list_and_finish(fleet);
  node_.survey_through(relays, kFleetSurveyWait,
                       lifetime_.guard([this, fleet](std::map<HostId, HostReport>&& reports) {
                         const auto fuller = std::make_shared<Fleet>(*fleet);
                         for (auto& [name, report] : reports)
                           fuller->hosts.at(name).relayed = std::move(report.vms);
                         list_and_finish(fuller);
                       }));
}

void Controller::list_and_finish(const FleetView& fleet) {
  const bool may_rebalance =
      std::ranges::any_of(fleet->hosts, [](auto& host) { return host.second.record.filling; }) ||
      std::ranges::any_of(fleet->vms, [&](auto& vm) { return is_stray(*fleet, *vm); });
  const bool silent = std::ranges::any_of(fleet->hosts, [](auto& host) { return !host.second.report; });
  list_if(may_rebalance, kPinKeyPrefix, [this, fleet, silent](const std::vector<Entry>& pins) {
    list_if(silent, kLifeKeyPrefix, [this, fleet, pins](const std::vector<Entry>& lives) {
      round_ = std::make_unique<Round>(
          Round{fleet, read_pins(*fleet, pins), lost_hosts(lives), ports_.clock.now()});
      take_turn();
    });
  });
}

void Controller::list_if(bool needed, std::string_view prefix,
                         std::function<void(const std::vector<Entry>&)> use) {
  if (!needed) return use({});
  ports_.leases.list(std::string(prefix), lifetime_.guard([this, use = std::move(use)](const auto& entries) {
    entries ? use(*entries) : give_up_round(entries.error());
  }));
}

void Controller::give_up_round(const Error& error) {
  reading_ = false;
  round_ended_ = ports_.clock.now() + kShortestPeriod;
  refuse(in_round_, error);
}

void Controller::take_turn() {
  for (Turn turn; finish_stage(*round_, turn);) {
    if (round_->stage == Round::Stage::concluding) return conclude(*std::exchange(round_, nullptr));
    round_->stage = static_cast<Round::Stage>(static_cast<int>(round_->stage) + 1);
  }
}

bool Controller::finish_stage(Round& round, Turn& turn) {
  const size_t one_pass = round.fleet->vms.size() / kVmsCountedInAStep;
  switch (round.stage) {
    case Round::Stage::counting:
      if (!turn.take(one_pass)) return false;
      round.placer = &desk_.refresh(round.fleet, round.now);
      planner_.begin(*round.fleet, *round.placer, round.now, round.lost);
      return true;
    case Round::Stage::planning: {
      std::optional<Plan> plan = planner_.go_on(turn);
      if (plan) round.plan = std::move(*plan);
      return plan.has_value();
    }
    case Round::Stage::acting:
      return act(round, turn);
    case Round::Stage::checking:
      if (!turn.take(one_pass)) return false;
      check(round);
      return true;
    case Round::Stage::rebalancing: {
      const std::optional<Rebalancing> found =
          round.rebalancer ? round.rebalancer->go_on(turn) : Rebalancing{};
      if (!found) return false;
      for (const GoalChange& change : found->changes) carry_out(change);
      set_filling(found->filled, false);
      busy_ = round.plan.busy || !found->changes.empty();
      return true;
    }
    case Round::Stage::concluding:
      return turn.take(one_pass);
  }
  return false;
}

// If holders are late with their reports, as when a new controller has yet to connect to them, the plan
// announces nearly every record.
bool Controller::act(Round& round, Turn& turn) {
  const Plan& plan = round.plan;
  const auto announce = [this](const auto& to) { ports_.network.send(to.first, Announce{*to.second}); };
  if (!turn.go_through(plan.announcements, round.announced, kStepsToSendARecord, announce) ||
      !turn.go_through(plan.changes, round.changed, kStepsToSendARecord,
                       std::bind_front(&Controller::carry_out, this)))
    return false;
  for (const GoalChange& change : plan.spares) carry_out(change);
  set_filling(plan.returned, true);
  return true;
}

void Controller::check(Round& round) {
  const Fleet& fleet = *round.fleet;
  look_for_old_records(fleet);
  sweeper_.look(fleet, round.now);
  count_unexplained(fleet, round.now);
  vms_with_hosts_down_ = count_with_hosts_down(fleet);
  const std::set<VmId> strays = settled_strays(fleet, round.now);
  if (round.plan.changes.empty() && round.plan.calm_for >= config_.rebalance_after)
    round.rebalancer.emplace(fleet, round.pins, *round.placer, strays);
}

void Controller::conclude(const Round& round) {
  const FleetView& fleet = round.fleet;
  const Time now = round.now;
  const size_t heard = std::ranges::count_if(fleet->hosts, [](auto& host) { return !!host.second.report; });
  const bool hears_most = 2 * heard >= fleet->hosts.size();
  const Repairs repairs = repairs_of(*fleet);
  // A new goal makes such a VM seem to lack no host, whether or not it can be met.
  missed_a_repair_ = repairs.missed || (missed_a_repair_ && repairs.cut);
  if (hears_most && !missed_a_repair_) heard_most_hosts_ = now;
  // A successor times every absence anew, so the repairs that this one can make get their time first.
  const Duration for_repairs = hears_most && repairs.heard ? config_.repair_after + kIsolation : Duration{};
  should_resign_ = now - heard_most_hosts_ > kIsolation + for_repairs;
  removed_ = fleet->host(config_.self.name) == nullptr;
  const auto live = std::ranges::count_if(fleet->vms, [](const auto& vm) { return !vm->goal.deleted; });
  busy_period_ = std::max(kShortestPeriod, kPeriodForAVm * live);
  round_ended_ = now;
  reading_ = false;
  for (const Order& order : std::exchange(in_round_, {})) order.done(desk_.place(order.request, now));
}

// A VM that has just left its site may have had a reason that only its holder could see, such as a bad link.
std::set<VmId> Controller::settled_strays(const Fleet& fleet, Time now) {
  strays_.begin_look(now);
  std::set<VmId> settled;
  for (const auto& vm : fleet.vms) {
    if (is_stray(fleet, *vm) && strays_.note({vm->id, vm->generation}) >= config_.rebalance_after)
      settled.insert(vm->id);
  }
  return settled;
}

// A round reads the records before it asks the hosts, so only the next can tell that a VM is not simply new.
void Controller::count_unexplained(const Fleet& fleet, Time now) {
  UnexplainedVms found;
  for (const auto& [name, host] : fleet.hosts) {
    if (host.report) found.look_at(name, *host.report, std::bind_front(&Fleet::vm, &fleet));
  }
  unexplained_.begin_look(now);
  unexplained_vms_ = 0;
  for (const ReplicaSet& vm : found.list()) {
    unexplained_.note(vm.id);
    if (unexplained_.noted_last_time(vm.id)) ++unexplained_vms_;
  }
}

// Otherwise only the failover that needs such a record would notice it. A claim since the listing looks the
// same, so this only gets the holder's record, for the Node to compare with the store's in the next round.
void Controller::look_for_old_records(const Fleet& fleet) {
  for (const auto& [name, host] : fleet.hosts) {
    if (!host.report) continue;
    for (const VmStatus& held : host.report->vms) {
      const VmRecord* record = fleet.vm(held.name);
      if (record == nullptr || record->id != held.id || record->generation >= held.generation) continue;
      const VmRecord* known = node_.known_record(held.name);
      if (known != nullptr && known->generation > record->generation)
        node_.read_record(held.name, [](const auto&) {});
      ports_.network.send(name, Where{held.name});
    }
  }
}

// A change that fails is simply planned again, if it is still wanted.
void Controller::carry_out(const GoalChange& change) {
  ++writing_;
  node_.change_goal(change.vm->name, if_unchanged(change),
                    lifetime_.guard([this, why = change.why](const Result<VmRecord>& vm) {
                      --writing_;
                      if (!vm || why.empty()) return;
                      ports_.observer.event({.kind = EventKind::goal_changed,
                                             .vm = vm->name,
                                             .vm_id = vm->id,
                                             .generation = vm->generation,
                                             .detail = why});
                    }));
}

void Controller::set_filling(const std::vector<HostId>& hosts, bool filling) {
  writing_ += hosts.size();
  const auto change = [filling](HostRecord& record) -> Result<> {
    if (record.revision != 0) record.filling = filling;
    return {};
  };
  for (const HostId& host : hosts) {
    change_host(ports_.leases, host, change, lifetime_.guard([this](const auto&) { --writing_; }));
  }
}

// Also deletes those of VMs that are gone.
Pins Controller::read_pins(const Fleet& fleet, const std::vector<Entry>& entries) {
  Pins pins;
  for (const Entry& entry : entries) {
    const std::string name = entry.key.substr(kPinKeyPrefix.size());
    if (const VmRecord* vm = fleet.vm(name); vm != nullptr && vm->goal.deleted) {
      ports_.leases.swap(entry.key, entry.revision, std::nullopt, [](const auto&) {});
    } else if (const auto host = decode_host_name(entry)) {
      pins[name] = *host;
    }
  }
  return pins;
}

}  // namespace keel
