#include "control/fleet.h"

#include <algorithm>

namespace keel {
namespace {

// Far enough apart that every host has noticed an outage of the service itself before any lacks it.
constexpr Duration kAnswersWithin = 500ms;
constexpr Duration kLackedAfter = 1800ms;

}  // namespace

bool FleetHost::reaches(const std::string& outlet) const {
  return report && std::ranges::any_of(report->outlets, [&](const OutletReach& one) {
           return one.outlet == outlet && one.unanswered_for < kAnswersWithin;
         });
}

bool FleetHost::lacks(const std::string& outlet) const {
  if (!report || report->outlets.empty()) return false;
  const auto found = std::ranges::find(report->outlets, outlet, &OutletReach::outlet);
  return found == report->outlets.end() || found->unanswered_for >= kLackedAfter;
}

const FleetHost* Fleet::host(const HostId& name) const {
  const auto found = hosts.find(name);
  return found == hosts.end() ? nullptr : &found->second;
}

Sites Fleet::sites() const {
  Sites sites;
  for (const auto& [name, host] : hosts) sites.add(host.record);
  return sites;
}

bool Fleet::is_preferred(const VmRecord& vm, const HostId& name) const {
  return !vm.goal.prefer_site.empty() && host(name) != nullptr &&
         host(name)->record.site == vm.goal.prefer_site;
}

const VmRecord* Fleet::vm(const std::string& name) const {
  const auto found = std::ranges::lower_bound(vms, name, {}, &VmRecord::name);
  return found != vms.end() && (*found)->name == name ? found->get() : nullptr;
}

const VmStatus* Fleet::status(const VmRecord& vm) const {
  const FleetHost* holder = host(vm.holder);
  if (holder == nullptr) return nullptr;
  const std::vector<VmStatus>& held = holder->report ? holder->report->vms : holder->relayed;
  const auto found = std::ranges::find(held, vm.id, &VmStatus::id);
  return found == held.end() ? nullptr : &*found;
}

bool Fleet::current(const VmRecord& vm, const HostId& host) const {
  const VmStatus* reported = status(vm);
  return reported != nullptr && vm.member_on(host) != nullptr &&
         std::ranges::any_of(reported->replicas, [&](const FollowerStatus& replica) {
           return replica.host == host && replica.member && replica.state == ReplicaState::current;
         });
}

bool Fleet::would_return(const VmRecord& vm, const HostId& name) const {
  const VmStatus* reported = status(vm);
  // A holder that is heard only through a backup is taken to reach what any host does.
  const auto holder_reaches = [&](const std::string& outlet) {
    if (host(vm.holder)->report) return host(vm.holder)->reaches(outlet);
    return std::ranges::any_of(hosts, [&](const auto& other) { return other.second.reaches(outlet); });
  };
  return reported != nullptr && host(name) != nullptr &&
         std::ranges::any_of(reported->streams, [&](const StreamStatus& stream) {
           return host(name)->lacks(stream.outlet) && holder_reaches(stream.outlet);
         });
}

const ReplicaStatus* Fleet::replica(const VmRecord& vm, const Member& member) const {
  const FleetHost* owner = host(member.host);
  if (owner == nullptr || !owner->up()) return nullptr;
  const auto found = std::ranges::find(owner->report->replicas, vm.id, &ReplicaStatus::vm);
  return found == owner->report->replicas.end() || found->id != member.replica ? nullptr : &*found;
}

}  // namespace keel
