#include "bench/recovery.h"

#include <map>

#include "bench/conditions.h"

namespace keel::bench {
namespace {

constexpr Seconds kPromised = 3;
// How long after a fault has healed its effects can still be blamed on it.
constexpr Seconds kAftermath = 2;
constexpr Seconds kInstant = 1e-6;

// A takeover that followed a claim from a silent holder.
struct Failover {
  Placement before;
  Seconds first_claim = kNever;
  std::array<Seconds, 5> steps{};  // Of the winner: suspected, claimed, fenced, settled, resumed.

  Seconds resumed() const { return steps.back(); }
};

class Measurer {
 public:
  Measurer(const History& history, const DecisionTimes& decided, const Placements& placements,
           Findings& findings)
      : history_(history),
        decided_(decided),
        placements_(placements),
        findings_(findings),
        conditions_(history.faults, history.lease_members),
        failovers_(history.vms.size()) {}

  Recovery run() && {
    find_failovers();
    for (const FaultRecord& fault : history_.faults) {
      if (fails_hosts(fault)) measure_fault(fault);
      if (fault.kind == FaultKind::move || fault.kind == FaultKind::drain) measure_planned(fault);
    }
    return std::move(recovery_);
  }

 private:
  void find_failovers() {
    static constexpr std::array<std::string_view, 5> kSteps{"suspected", "claimed", "fenced", "settled",
                                                            "resumed"};
    std::vector<const HostEvent*> events;
    for (const HostEvent& event : history_.events) {
      if (event.vm && std::ranges::count(kSteps, event.kind) > 0) events.push_back(&event);
    }
    std::ranges::stable_sort(events, {}, &HostEvent::at);

    std::vector<Seconds> first_claim(history_.vms.size(), kNever);
    std::map<std::pair<VmIndex, std::string_view>, std::array<Seconds, 5>> latest;
    for (const HostEvent* event : events) {
      auto& steps = latest[{*event->vm, event->host}];
      steps[std::ranges::find(kSteps, event->kind) - kSteps.begin()] = event->at;
      Seconds& claim = first_claim[*event->vm];
      if (event->kind == "claimed" && event->detail == "failover") claim = std::min(claim, event->at);
      if (event->kind != "resumed" || claim == kNever) continue;
      add_failover(*event->vm, {placements_.at(*event->vm, claim), claim, steps});
      claim = kNever;
    }
  }

  void add_failover(VmIndex vm, const Failover& failover) {
    ++recovery_.failovers;
    failovers_[vm].push_back(failover);
    if (conditions_.lost_majority(failover.before, failover.first_claim - kAftermath, failover.first_claim) ||
        conditions_.alone_on_bad_link(failover.before, failover.first_claim))
      return;
    ++recovery_.needless_failovers;
    findings_.describe("needless failover", history_.vms[vm].label,
                       fmt::format("from {} at {:.3f} s", failover.before.primary, failover.first_claim));
  }

  void measure_fault(const FaultRecord& fault) {
    recovery_.blows.push_back({&fault});
    Seconds all_resumed = -kNever;
    for (VmIndex vm = 0; vm < history_.vms.size(); ++vm) {
      if (!touches(fault, placements_.at(vm, fault.at))) continue;
      measure_protection(fault, vm);
      Seconds& silence = recovery_.blows.back().silence;
      silence = std::max(silence, longest_silence(vm, fault.at, fault.healed));
      const Seconds applied = first_applied(vm, fault.sure);
      if (applied == kNever) continue;
      const Seconds start = quorum_since(vm, fault.at, applied);
      recovery_.outages.push_back(applied - start);
      if (applied - start > kPromised) {
        findings_.describe("long outage", history_.vms[vm].label,
                           fmt::format("from {:.3f} s to {:.3f} s", start, applied));
      }

      const auto failover = std::ranges::upper_bound(failovers_[vm], fault.at, {}, &Failover::resumed);
      const bool failed_over = failover != failovers_[vm].end() && failover->resumed() <= applied + kInstant;
      if (failed_over) {
        measure_failover(*failover, vm, start, applied);
        all_resumed = std::max(all_resumed, failover->resumed());
      }
      const Seconds back = failed_over ? failover->resumed() : std::min(applied, fault.healed);
      // A busy host can miss the bench's pings while it works through a backlog.
      if (fault.kind != FaultKind::silence || output_stopped(vm, start, back))
        check_promise(fault, vm, start, back);
    }
    if (all_resumed > fault.at) count_lease_requests(fault.at, all_resumed);
  }

  // Of the instructions first sent from `since` on. One that never was counts until the end of the run.
  Seconds first_applied(VmIndex vm, Seconds since) const {
    const std::vector<Sent>& all = history_.vms[vm].instructions;
    Seconds applied = kNever;
    // They are sent in order.
    for (size_t id = std::ranges::lower_bound(all, since, {}, &Sent::sent) - all.begin();
         id < all.size() && all[id].sent < applied; ++id) {
      applied = std::min({applied, decided_[vm][id].first, history_.end});
    }
    // A VM with its window full sends nothing new until it is back.
    const bool waiting = !all.empty() && all.back().sent == kNever;
    return applied == kNever && waiting ? history_.end : applied;
  }

  // The longest that the bank decided nothing for the VM, while an instruction of this time waited. A host
  // that half works may let one through, and then none for seconds.
  Seconds longest_silence(VmIndex vm, Seconds from, Seconds to) const {
    const std::vector<Sent>& all = history_.vms[vm].instructions;
    std::vector<std::pair<Seconds, Seconds>> waits;  // When each ended, and when it began.
    for (size_t id = 0; id < all.size(); ++id) {
      waits.emplace_back(std::min(decided_[vm][id].first, history_.end), all[id].scheduled);
    }
    std::ranges::sort(waits);
    Seconds longest = 0;
    Seconds oldest = kNever;
    for (size_t at = waits.size(); at-- > 0;) {
      const auto [decided, scheduled] = waits[at];
      if (scheduled >= from && scheduled < to) oldest = std::min(oldest, scheduled);
      longest = std::max(longest, decided - std::max(oldest, at > 0 ? waits[at - 1].first : from));
    }
    return longest;
  }

  // Whether the bank decided nothing for the VM for longer than the promise allows, before `to`.
  bool output_stopped(VmIndex vm, Seconds from, Seconds to) const {
    for (const Decision& decision : history_.vms[vm].decisions) {
      if (decision.at - from > kPromised) break;
      from = std::max(from, decision.at);
    }
    return to - from > kPromised;
  }

  Seconds quorum_since(VmIndex vm, Seconds from, Seconds until) const {
    for (const FaultRecord& fault : history_.faults) {
      const Seconds before = fault.healed - kInstant;
      if (fault.healed <= from || fault.healed > until) continue;
      if (!conditions_.has_quorum(placements_.at(vm, before), before)) from = fault.healed;
    }
    return from;
  }

  void measure_failover(const Failover& failover, VmIndex vm, Seconds start, Seconds applied) {
    recovery_.primary_outages.push_back(applied - start);
    recovery_.blows.back().primary_outages.push_back(applied - start);
    Seconds previous = start;
    for (size_t phase = 0; phase < kPhases.size(); ++phase) {
      const Seconds time =
          std::max(previous, phase < failover.steps.size() ? failover.steps[phase] : applied);
      recovery_.phases[phase].push_back(time - std::exchange(previous, time));
    }
    Seconds cleared = applied;
    const std::vector<Sent>& all = history_.vms[vm].instructions;
    for (size_t id = 0; id < all.size() && all[id].scheduled <= applied; ++id) {
      cleared = std::max(cleared, std::min(decided_[vm][id].first, history_.end));
    }
    recovery_.backlogs.push_back(cleared - applied);
  }

  // The promise is plain only for a protected VM and a single failure. The rest is left to [hold].
  void check_promise(const FaultRecord& fault, VmIndex vm, Seconds start, Seconds back) {
    const Placement& placement = placements_.at(vm, fault.at);
    if (back - start <= kPromised || !placement.is_protected || start > fault.at) return;
    const auto overlaps = [&](const FaultRecord& other) {
      return &other != &fault && other.at < back && other.healed + kAftermath > fault.at;
    };
    if (std::ranges::any_of(history_.faults, overlaps) || !conditions_.has_quorum(placement, fault.sure) ||
        !conditions_.lost_majority(placement, fault.at, fault.sure)) {
      return;
    }
    findings_.violation("promise 5", history_.vms[vm].label,
                        fmt::format("it took {:.2f} s to resume after the {} at {:.3f} s", back - start,
                                    to_string(fault.kind), fault.at));
  }

  void measure_protection(const FaultRecord& fault, VmIndex vm) {
    const std::vector<Placement>& changes = placements_.changes(vm);
    auto change = changes.begin() + (&placements_.at(vm, fault.at) - changes.data());
    change = std::find_if(change, changes.end(), [](const Placement& now) { return !now.is_protected; });
    if (change == changes.end() || change->from > fault.healed + kAftermath) return;
    // A dead replica counts as current for a moment, in which another's lapse may end.
    for (auto later = change; later != changes.end() && later->from <= fault.at + kAftermath; ++later) {
      if (!later->is_protected) change = later;
    }
    change = std::find_if(change, changes.end(), [](const Placement& now) { return now.is_protected; });
    recovery_.reprotections.push_back((change == changes.end() ? history_.end : change->from) - fault.at);
    Seconds& longest = recovery_.blows.back().reprotection;
    longest = std::max(longest, recovery_.reprotections.back());
  }

  void count_lease_requests(Seconds from, Seconds to) {
    const std::vector<LeaseCount>& counts = history_.lease_counts;
    if (counts.empty()) return;
    auto first = std::ranges::upper_bound(counts, from, {}, &LeaseCount::at);
    auto last = std::ranges::lower_bound(counts, to, {}, &LeaseCount::at);
    if (first != counts.begin()) --first;
    if (last == counts.end()) --last;
    recovery_.lease_requests =
        std::max(recovery_.lease_requests, std::max(last->requests, first->requests) - first->requests);
  }

  void measure_planned(const FaultRecord& plan) {
    const Seconds done = std::min(plan.done, history_.end);
    const bool is_move = plan.kind == FaultKind::move;
    bool any_hit = false;
    for (const VmIndex vm : plan.vms) {
      const bool hit = std::ranges::any_of(history_.faults, [&](const FaultRecord& fault) {
        return fault.at < done && fault.healed > plan.at && hits(fault, plan, vm);
      });
      any_hit = any_hit || hit;
      if (!hit)
        (is_move ? recovery_.move_gaps : recovery_.drain_gaps).push_back(longest_gap(vm, plan.at, done));
    }
    if (!is_move && !any_hit) recovery_.drains.push_back(done - plan.at);
  }

  bool hits(const FaultRecord& fault, const FaultRecord& plan, VmIndex vm) const {
    const auto among = [&](const Names& names) {
      return std::ranges::find_first_of(fault.servers, names) != fault.servers.end();
    };
    // A hand-over needs the lease store, but one that lost a member long before is no excuse.
    const bool lease_store = among(history_.lease_members) &&
                             (fault.at > plan.at - kAftermath || !stops_servers(fault) ||
                              !conditions_.reaches_lease_store(placements_.at(vm, plan.at).primary, plan.at));
    return touches_bank(fault) || touches(fault, placements_.at(vm, std::max(plan.at, fault.at))) ||
           (fails_hosts(fault) && (among(plan.servers) || lease_store));
  }

  Seconds longest_gap(VmIndex vm, Seconds from, Seconds to) const {
    const std::vector<Sent>& all = history_.vms[vm].instructions;
    std::vector<Seconds> applied;
    for (size_t id = 0; id < all.size(); ++id) {
      if (all[id].probe && all[id].scheduled >= from && all[id].scheduled <= to) {
        applied.push_back(std::min(decided_[vm][id].first, history_.end));
      }
    }
    std::ranges::sort(applied);
    Seconds gap = 0;
    for (const Seconds time : applied) gap = std::max(gap, time - std::exchange(from, time));
    return gap;
  }

  const History& history_;
  const DecisionTimes& decided_;
  const Placements& placements_;
  Findings& findings_;
  Conditions conditions_;
  std::vector<std::vector<Failover>> failovers_;
  Recovery recovery_;
};

}  // namespace

Recovery measure_recovery(const History& history, const DecisionTimes& decided, const Placements& placements,
                          Findings& findings) {
  return Measurer(history, decided, placements, findings).run();
}

}  // namespace keel::bench
