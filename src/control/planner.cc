#include "control/planner.h"

#include <algorithm>

namespace keel {
namespace {

// A replica whose host is up is given this many grace periods to keep up, as a copy adds to the load.
constexpr int kLaggingGraces = 10;
constexpr Duration kOutOfReach = 5s;

using Vm = std::shared_ptr<const VmRecord>;

bool joins(const VmRecord& vm, const HostId& host) {
  return std::ranges::count(vm.goal.hosts, host) > 0 && vm.member_on(host) == nullptr && host != vm.holder &&
         !vm.stand_in_has_seat_of(host);
}

// For each host that does not answer, how long it is since any of its VMs' holders heard it.
std::map<HostId, Duration> reported_absences(const Fleet& fleet) {
  std::map<HostId, Duration> absences;
  for (const auto& [name, witness] : fleet.hosts) {
    if (!witness.report) continue;
    for (const auto& [host, length] : witness.report->silences) {
      if (fleet.host(host) != nullptr && fleet.host(host)->report) continue;
      Duration& shortest = absences.try_emplace(host, length).first->second;
      shortest = std::min(shortest, length);
    }
  }
  return absences;
}

}  // namespace

// One pass over one fleet.
class Planner::Look {
 public:
  Look(Planner& memory, const Fleet& fleet, Placer& placer, const std::set<HostId>& lost)
      : memory_(memory), fleet_(fleet), placer_(placer), lost_(lost) {}

  std::optional<Plan> go_on(Turn& turn) {
    for (; next_host_ != fleet_.hosts.end(); ++next_host_) {
      if (!turn.take()) return std::nullopt;
      consider(next_host_->first, next_host_->second);
    }
    const auto look_at = [this](const Vm& vm) {
      if (!vm->goal.deleted) consider(vm);
    };
    if (!turn.go_through(fleet_.vms, next_vm_, 1, look_at)) return std::nullopt;
    if (next_need_ == 0) {
      std::ranges::stable_sort(needs_, {}, [](const Need& need) {
        return std::pair(need.safe_copies, need.vm->sizes.memory_pages + need.vm->sizes.disk_pages);
      });
    }
    const auto improve = [this](const Vm& vm) {
      if (!spread_over_sites(vm) && !make_room_for_tables(vm)) choose_spares(vm);
    };
    if (!turn.go_through(needs_, next_need_, 1, [this](const Need& need) { start_copy(need); }) ||
        !turn.go_through(sound_, next_sound_, 1, improve))
      return std::nullopt;
    return std::move(plan_);
  }

 private:
  // A replica that should be on another host.
  struct Need {
    Vm vm;
    HostId leaving;
    std::string why;
    ptrdiff_t safe_copies = 0;
  };

  // Nothing while it is up.
  std::optional<Duration> away(const HostId& name) {
    const FleetHost* host = fleet_.host(name);
    return host != nullptr && host->up() ? std::nullopt : std::optional(memory_.away_.note(name));
  }

  HostMode mode(const HostId& name) const {
    const FleetHost* host = fleet_.host(name);
    return host == nullptr ? HostMode::active : host->record.mode;
  }

  bool shedding(const HostId& name) const {
    return fleet_.host(name) != nullptr && fleet_.host(name)->shedding();
  }

  bool disk_is_full(const HostId& name) const {
    const FleetHost* host = fleet_.host(name);
    return host != nullptr && host->report && host->report->disk_is_full();
  }

  bool disk_stalled(const HostId& name) const {
    const FleetHost* host = fleet_.host(name);
    return host != nullptr && host->report && host->report->disk_stalled;
  }

  // A host can come back under another rack's name.
  bool shares_a_rack(const VmRecord& vm, const HostId& name) const {
    const FleetHost* host = fleet_.host(name);
    return host != nullptr && std::ranges::any_of(vm.goal.hosts, [&](const HostId& other) {
             return other != name && fleet_.host(other) != nullptr &&
                    same_rack(fleet_.host(other)->record, host->record);
           });
  }

  void change(const Vm& vm, Goal goal, std::string why) {
    plan_.busy = true;
    propose({vm, std::move(goal), std::move(why)}, placer_, plan_.changes);
  }

  void consider(const HostId& name, const FleetHost& host) {
    if (!away(name) && memory_.away_.noted_last_time(name)) plan_.returned.push_back(name);
    if (!host.report) return;
    // A host deletes a replica itself, once it hears a record that has no place for it.
    for (const ReplicaStatus& replica : host.report->replicas) {
      const VmRecord* vm = fleet_.vm(replica.name);
      if (vm != nullptr && (vm->id != replica.vm || vm->goal.deleted || !vm->involves(name))) {
        plan_.announcements.emplace_back(name, vm);
      }
    }
  }

  void consider(const Vm& vm) {
    const VmStatus* status = fleet_.status(*vm);
    if (status == nullptr || !at_rest(*vm) || (status->state == VmState::stopped) == vm->goal.run) {
      for (const HostId& host : vm->hosts()) {
        if (!away(host)) plan_.announcements.emplace_back(host, vm.get());
      }
    }
    if (abandon_if_hopeless(vm)) return;
    // Without its holder and a quorum a VM can change nothing, and must not hold up those that can.
    if (status == nullptr) return;
    if (status->state == VmState::paused) {
      if (vm->members.size() < kReplicas) avoid_destination_out_of_reach(vm, *status);
      return;
    }

    plan_.busy = plan_.busy || !at_rest(*vm);
    if (const HostId* joining = joining_host(*vm); joining != nullptr && vm->members.size() >= kReplicas) {
      count_copy(vm->holder, *joining);
    }
    if (avoid_destination_out_of_reach(vm, *status)) return;
    if (hand_over_if_draining(vm) || make_way_for_another_stand_in(vm, *status)) return;
    if (at_rest(*vm) && !note_need(vm, *status) && !vm->goal.stand_in) sound_.push_back(vm);
  }

  // A destination may answer the controller, and not the holder that is to fill it or hand over to it.
  bool avoid_destination_out_of_reach(const Vm& vm, const VmStatus& status) {
    const auto replica = std::ranges::find_if(status.replicas, [&](const FollowerStatus& each) {
      return each.state == ReplicaState::unreachable && each.host != vm->holder &&
             (joins(*vm, each.host) || each.host == vm->goal.primary);
    });
    if (replica == status.replicas.end() || memory_.lagging_.note({vm->id, replica->host}) < kOutOfReach)
      return false;
    const std::string why = fmt::format("{} cannot reach {}", vm->holder, replica->host);
    const auto must_go = [&](const Member& member) {
      return std::ranges::count(vm->goal.hosts, member.host) == 0 &&
             (away(member.host) || mode(member.host) == HostMode::removing);
    };
    if (vm->members.size() >= kReplicas && (vm->goal.primary || std::ranges::none_of(vm->members, must_go))) {
      change(vm, abandoned_goal(*vm), "giving up: " + why);
      return true;
    }
    std::set<HostId>& tried = memory_.out_of_reach_[vm->id];
    tried.insert(replica->host);
    const Layout layout = placer_.layout_of(*vm, vm->goal);
    if (!placer_.replacement(layout, replica->host, tried)) tried.clear();  // Each has had its turn.
    const auto other = placer_.replacement(layout, replica->host, tried);
    if (!other) return false;
    change(vm, with_replica_moved(vm->goal, replica->host, *other), fmt::format("using {}: {}", *other, why));
    return true;
  }

  // A VM has one stand-in at a time. It is kept, and the same change names the spares for the second loss.
  bool make_way_for_another_stand_in(const Vm& vm, const VmStatus& status) {
    if (!at_rest(*vm) || !vm->goal.stand_in) return false;
    const auto& [seat, stand_in] = *vm->goal.stand_in;
    // A host that has caught up is about to get its seat back, which frees the stand-in.
    const auto owner = std::ranges::find(status.replicas, seat, &FollowerStatus::host);
    const bool is_back =
        !away(seat) && owner != status.replicas.end() && owner->state == ReplicaState::current;
    if (!vm->stand_in_has_seat_of(seat) || is_back) return false;
    const auto lost = std::ranges::find_if(status.replicas, [&](const FollowerStatus& replica) {
      return vm->member_on(replica.host) != nullptr && replica.state == ReplicaState::unreachable &&
             away(replica.host);
    });
    if (lost == status.replicas.end()) return false;
    Goal goal = with_replica_moved(vm->goal, seat, stand_in);
    // Without a host to call, the seat is better left for its owner to return to.
    if (!placer_.replacement(placer_.layout_of(*vm, goal), lost->host)) return false;
    change(vm, std::move(goal), fmt::format("keeping {}: {} is away", stand_in, lost->host));
    VmRecord kept = *vm;
    kept.goal = plan_.changes.back().goal;
    kept.goal.stand_in = vm->goal.stand_in;  // The host that it stood in for would make a poor spare.
    if (memory_.stand_ins_)
      plan_.changes.back().goal.spares = placer_.choose_spares(kept, [](const HostId&) { return false; });
    return true;
  }

  // A spare that is away for a moment is kept, or each reboot would rewrite many records.
  void choose_spares(const Vm& vm) {
    if (plan_.spares.size() >= kSpareChangesInARound) return void(plan_.busy = true);
    const auto may_return = [&](const HostId& host) {
      const auto gone_for = away(host);
      return gone_for && *gone_for < memory_.repair_after_ && mode(host) == HostMode::active &&
             !disk_stalled(host);
    };
    Goal goal = vm->goal;
    goal.spares = memory_.stand_ins_ ? placer_.choose_spares(*vm, may_return) : std::vector<Spare>{};
    if (goal != vm->goal) plan_.spares.push_back({vm, std::move(goal)});
  }

  bool abandon_if_hopeless(const Vm& vm) {
    for (const HostId& host : vm->goal.hosts) {
      const bool joining = joins(*vm, host);
      const bool takes_over = host == vm->goal.primary;
      const bool gone = (joining || takes_over) && away(host) >= kAbandonAfter;
      const bool unwanted = (joining && mode(host) == HostMode::removing) || (takes_over && shedding(host));
      const bool full = joining && disk_is_full(host);
      if (!gone && !unwanted && !full) continue;

      const std::string why = fmt::format("{} is {}", host,
                                          gone   ? "away"
                                          : full ? "full"
                                                 : to_string(mode(host)));
      if (vm->members.size() >= kReplicas) {
        change(vm, abandoned_goal(*vm), "giving up: " + why);
      } else if (const auto other = placer_.replacement(placer_.layout_of(*vm, vm->goal), host)) {
        change(vm, with_replica_moved(vm->goal, host, *other), fmt::format("using {}: {}", *other, why));
      }
      return true;
    }
    return false;
  }

  bool hand_over_if_draining(const Vm& vm) {
    if (!shedding(vm->holder)) return false;
    plan_.busy = true;
    const auto goal = leaving_goal(fleet_, placer_, *vm);
    if (!goal || *goal == vm->goal) return false;
    change(vm, *goal, fmt::format("leaving {} for {}", vm->holder, goal->stopover.value_or(*goal->primary)));
    return true;
  }

  bool note_need(const Vm& vm, const VmStatus& status) {
    const auto current = [&](const HostId& host) { return fleet_.current(*vm, host); };
    std::optional<Need> need;
    for (const HostId& host : vm->goal.hosts) {
      if (host == vm->holder) continue;
      const std::string_view why = why_replace(*vm, status, host);
      if (why.empty() || (need && current(host))) continue;
      need = {vm, host, fmt::format("{} {}", host, why), std::ranges::count_if(vm->goal.hosts, current)};
    }
    if (!need) return false;
    if (!keep_stand_in(*need)) needs_.push_back(std::move(*need));
    return true;
  }

  // It has its copy already. If it has a seat, any other replica that moves must keep apart from it.
  bool keep_stand_in(const Need& need) {
    const VmRecord& vm = *need.vm;
    if (!vm.goal.stand_in) return false;
    const auto& [seat, host] = *vm.goal.stand_in;
    if (need.leaving == seat ? !placer_.can_replace(placer_.layout_of(vm, vm.goal), seat, host)
                             : !vm.stand_in_has_seat_of(seat))
      return false;
    change(need.vm, with_replica_moved(vm.goal, seat, host), fmt::format("keeping {}: {}", host, need.why));
    return true;
  }

  std::string_view why_replace(const VmRecord& vm, const VmStatus& status, const HostId& host) {
    if (mode(host) == HostMode::removing) return "is being removed";
    if (shares_a_rack(vm, host)) return "shares a rack with another replica";
    // The holder's word counts for more than the controller's own view of a host.
    const auto replica = std::ranges::find(status.replicas, host, &FollowerStatus::host);
    const auto state = replica == status.replicas.end() ? ReplicaState::unreachable : replica->state;
    const bool displaced = vm.stand_in_has_seat_of(host);
    if (!displaced && (state == ReplicaState::current || state == ReplicaState::copying)) return {};
    if (disk_stalled(host) && away(host) >= memory_.repair_after_) return "has a stalled disk";
    if (away(host) >= (lost_.contains(host) ? Duration{} : memory_.repair_after_)) return "is lost";
    if (memory_.lagging_.note({vm.id, host}) >= (displaced ? 1 : kLaggingGraces) * memory_.repair_after_) {
      return "does not keep up";
    }
    return {};
  }

  void count_copy(const HostId& from, const HostId& to) {
    ++copies_;
    ++copies_from_[from];
    ++copies_to_[to];
  }

  bool may_copy_from(const HostId& holder) {
    return copies_ < kCopiesInTheFleet && copies_from_[holder] < kCopiesFromAHost;
  }

  void start_copy(const Need& need) {
    if (!may_copy_from(need.vm->holder)) return;
    if (const auto to = placer_.replacement(placer_.layout_of(*need.vm, need.vm->goal), need.leaving))
      copy_to(*to, need);
  }

  bool copy_to(const HostId& to, const Need& need) {
    if (copies_to_[to] >= kCopiesToAHost) return false;
    count_copy(need.vm->holder, to);
    change(need.vm, with_replica_moved(need.vm->goal, need.leaving, to),
           fmt::format("copying to {}: {}", to, need.why));
    return true;
  }

  // For a VM that was placed before its hosts named sites, or while one was lost. Repairs have had their
  // turn.
  bool spread_over_sites(const Vm& vm) {
    if (!fleet_.status(*vm)->fully_protected || !may_copy_from(vm->holder)) return false;
    const Layout layout = placer_.layout_of(*vm, vm->goal);
    return std::ranges::any_of(vm->goal.hosts, [&](const HostId& host) {
      const auto to = host == vm->holder ? std::nullopt : placer_.in_further_site(layout, host);
      return to && copy_to(*to, {vm, host, fmt::format("{} shares a site with another replica", host)});
    });
  }

  // No room is set aside for tables, so it is made as they grow. A replica keeps to its site, or the VM might
  // span fewer.
  bool make_room_for_tables(const Vm& vm) {
    return std::ranges::any_of(vm->goal.hosts, [&](const HostId& host) {
      if (host == vm->holder || !placer_.is_outgrown(host) || !fleet_.status(*vm)->fully_protected ||
          !may_copy_from(vm->holder))
        return false;
      std::set<HostId> elsewhere;
      for (const auto& [name, other] : fleet_.hosts) {
        if (other.record.site != fleet_.host(host)->record.site) elsewhere.insert(elsewhere.end(), name);
      }
      const Layout layout = placer_.layout_of(*vm, vm->goal);
      const Result<HostId> to = placer_.replacement(layout, host, std::move(elsewhere));
      return to && placer_.suits(layout, host, *to) &&
             copy_to(*to, {vm, host, fmt::format("tables have outgrown the capacity of {}", host)});
    });
  }

  Planner& memory_;
  const Fleet& fleet_;
  Placer& placer_;
  std::set<HostId> lost_;
  std::map<HostId, FleetHost>::const_iterator next_host_ = fleet_.hosts.begin();
  size_t next_vm_ = 0;
  size_t next_need_ = 0;
  size_t next_sound_ = 0;
  Plan plan_;
  std::vector<Need> needs_;
  std::vector<Vm> sound_;  // At rest, and in need of no repair.
  int copies_ = 0;
  std::map<HostId, int> copies_from_;
  std::map<HostId, int> copies_to_;
};

Planner::Planner(Duration repair_after, bool stand_ins)
    : repair_after_(repair_after), stand_ins_(stand_ins) {}

Planner::~Planner() = default;

Plan Planner::plan(const Fleet& fleet, Placer& placer, Time now, const std::set<HostId>& lost) {
  begin(fleet, placer, now, lost);
  Turn turn = Turn::endless();
  return *go_on(turn);
}

void Planner::begin(const Fleet& fleet, Placer& placer, Time now, const std::set<HostId>& lost) {
  KEEL_ASSERT(!look_);
  away_.begin_look(now);
  lagging_.begin_look(now);
  if (const bool is_first_look = !calm_since_; is_first_look) {
    for (const auto& [host, length] : reported_absences(fleet)) away_.backdate(host, length);
  }
  auto tried = std::exchange(out_of_reach_, {});
  for (const Vm& vm : fleet.vms) {
    if (!at_rest(*vm)) out_of_reach_.insert(tried.extract(vm->id));
  }

  look_ = std::make_unique<Look>(*this, fleet, placer, lost);
  looked_at_ = now;

  const size_t hosts_up =
      std::ranges::count_if(fleet.hosts, [](auto& host) { return host.second.accepting(); });
  if (!calm_since_ || hosts_up != hosts_up_) calm_since_ = now;
  hosts_up_ = hosts_up;
}

std::optional<Plan> Planner::go_on(Turn& turn) {
  std::optional<Plan> plan = look_->go_on(turn);
  if (!plan) return std::nullopt;
  look_.reset();
  if (!plan->returned.empty() || !plan->changes.empty()) calm_since_ = looked_at_;
  plan->calm_for = looked_at_ - *calm_since_;
  return plan;
}

}  // namespace keel
