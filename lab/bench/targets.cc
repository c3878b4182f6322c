#include "bench/targets.h"

#include <numeric>
#include <thread>

namespace keel::bench {
namespace {

using Kind = Target::Kind;

template <class T>
void shuffle(std::vector<T>& items, load::Random& random) {
  for (size_t i = items.size(); i > 1; --i) std::swap(items[i - 1], items[random.below(i)]);
}

template <class Map>
Names highest(const Map& scores) {
  return {std::ranges::max_element(scores, {}, &Map::value_type::second)->first};
}

Names hosts_beside(const std::string& server, const std::map<std::string, std::string>& places) {
  Names hosts;
  for (const auto& [host, place] : places) {
    if (place == places.at(server)) hosts.push_back(host);
  }
  return hosts;
}

}  // namespace

Names flatten(const std::vector<Names>& groups) {
  Names all;
  for (const Names& group : groups) all.insert(all.end(), group.begin(), group.end());
  return all;
}

Targets::Targets(const Site& site, const Workload& workload, const Watcher& watcher)
    : site_(site), workload_(workload), watcher_(watcher), random_(load::mix(workload.seed, 4)) {
  const Rates rates(workload);
  for (VmIndex vm = 0; vm < workload.vms(); ++vm)
    instructions_.push_back(rates.of(vm, RateKind::instructions).total());
}

bool Targets::up(const std::string& server) const {
  return site_.local ? site_.local->status(server).value().state == cluster::ServerState::up
                     : !watcher_.silent(server);
}

Result<VmIndex> Targets::vm(const Target& target) {
  const std::optional<VmIndex> vm = target.kind == Kind::same ? latest.vm
                                    : target.vm               ? target.vm
                                                              : latest.burst;
  if (!vm) return fail(Errc::invalid, "the target {} means no VM yet", target.text);
  return *vm;
}

Result<std::vector<Names>> Targets::servers(const Target& target) {
  if (target.kind == Kind::same) return latest.servers;
  if (target.kind != Kind::every_rack)
    return group(target).map([](Names one) { return std::vector<Names>{std::move(one)}; });
  std::vector<Names> racks;
  for (const auto& [host, rack] : site_.racks) {
    Names whole = rack_of(host);
    if (std::ranges::count(racks, whole) == 0) racks.push_back(std::move(whole));
  }
  return racks;
}

Result<Names> Targets::group(const Target& target) {
  const auto alone = [](std::string name) { return Names{std::move(name)}; };
  const auto whole_rack = [this](const Names& one) { return rack_of(one.front()); };
  const auto whole_site = [this](const Names& one) { return site_of(one.front()); };
  switch (target.kind) {
    case Kind::primary:
      return vm(target).map([&](VmIndex vm) { return alone(watcher_.placement(vm).primary); });
    case Kind::backup:
      return vm(target).and_then([this](VmIndex vm) { return backup(vm); });
    case Kind::busiest_host:
      return busiest();
    case Kind::most_takeovers:
      return most_takeovers();
    case Kind::move_source:
      return alone(latest.move_source);
    case Kind::move_destination:
      return alone(latest.move_destination);
    case Kind::every_host:
      return site_.hosts();
    case Kind::lease_store:
      return site_.lease_members;
    case Kind::lease_leader:
      return lease_leader().map(alone);
    case Kind::lease_leader_rack:
      return lease_leader().map(alone).map(whole_rack);
    case Kind::random_rack:
      return any_of(site_.hosts(), "host").map(whole_rack);
    case Kind::lease_leader_site:
      return lease_leader().map(alone).map(whole_site);
    case Kind::random_site:
      return any_of(site_.hosts(), "host").map(whole_site);
    default:
      return any_of(site_.hosts(), "host");
  }
}

Result<Names> Targets::any_of(Names hosts, std::string_view what) {
  if (hosts.empty()) return fail(Errc::conflict, "there is no {}", what);
  shuffle(hosts, random_);
  const auto running = std::ranges::find_if(hosts, [this](const std::string& host) { return up(host); });
  return Names{running == hosts.end() ? hosts.front() : *running};
}

Result<Names> Targets::backup(VmIndex vm) {
  Placement placement = watcher_.placement(vm);
  std::erase(placement.members, placement.primary);
  return any_of(std::move(placement.members), "backup");
}

Result<std::string> Targets::destination(VmIndex vm, bool other_host) {
  const Placement placement = watcher_.placement(vm);
  Names hosts = site_.hosts();
  std::erase_if(hosts, [&](const std::string& host) {
    return host == placement.primary || placement.has_member(host) == other_host || !up(host) ||
           std::ranges::count(latest.drained, host) > 0;
  });
  return any_of(std::move(hosts), "host to move to").map([](const Names& one) { return one.front(); });
}

// By its primaries' instructions, and then by their number.
Names Targets::busiest() const {
  std::map<std::string, std::tuple<bool, double, size_t>> loads;
  const std::vector<Placement> placements = watcher_.placements();
  for (VmIndex vm = 0; vm < placements.size(); ++vm) {
    auto& [running, instructions, count] = loads[placements[vm].primary];
    if (count++ == 0) running = up(placements[vm].primary);
    instructions += instructions_[vm];
  }
  return highest(loads);
}

Names Targets::most_takeovers() const {
  std::map<std::string, size_t> takeovers = watcher_.takeovers();
  std::erase_if(takeovers, [this](const auto& entry) { return !up(entry.first); });
  return takeovers.empty() ? busiest() : highest(takeovers);
}

Names Targets::rack_of(const std::string& server) const {
  return site_.local ? site_.local->servers_in(site_.local->find(server)->rack)
                     : hosts_beside(server, site_.racks);
}

Names Targets::site_of(const std::string& server) const {
  return site_.local ? site_.local->servers_in(site_.local->find(server)->site)
                     : hosts_beside(server, site_.sites);
}

// An election may be under way.
Result<std::string> Targets::lease_leader() const {
  if (!site_.local) return fail(Errc::invalid, "the lease store of a cluster elsewhere cannot be a target");
  for (const Time deadline = steady_now() + 2s;; std::this_thread::sleep_for(50ms)) {
    Result<std::string> leader = site_.local->lease_leader();
    if (leader || steady_now() > deadline) return leader;
  }
}

std::vector<VmIndex> Targets::burst_vms(const BurstPlan& plan) {
  const VmClass& vms = workload_.classes[plan.vm_class];
  std::vector<VmIndex> chosen(vms.count);
  std::iota(chosen.begin(), chosen.end(), vms.first);
  shuffle(chosen, random_);
  if (plan.same_host) {
    // The host with most of them comes first. If it has too few, the next fullest makes up the number.
    const std::vector<Placement> placements = watcher_.placements();
    std::map<std::string_view, int> counts;
    for (const VmIndex vm : chosen) ++counts[placements[vm].primary];
    std::ranges::stable_sort(chosen, {}, [&](VmIndex vm) {
      return std::pair(-counts[placements[vm].primary], std::string_view(placements[vm].primary));
    });
    if (placements[chosen.front()].primary != placements[chosen[plan.vms - 1]].primary) {
      progress(
          fmt::format("no host runs {} VMs of class {}, so this burst spans several", plan.vms, vms.name));
    }
  }
  chosen.resize(plan.vms);
  latest.burst = chosen.front();
  return chosen;
}

}  // namespace keel::bench
