#include "cluster/effects.h"

#include <algorithm>
#include <set>

#include "base/overloaded.h"

namespace keel::cluster {
namespace {

void add_cuts(const Partition& partition, std::vector<Cut>& cuts) {
  const std::vector<Names>& groups = partition.groups;
  for (size_t from = 0; from < groups.size(); ++from) {
    Cut cut{.from = groups[from]};
    for (size_t to = partition.one_way ? from : 0; to < groups.size(); ++to) {
      if (to != from) cut.to.insert(cut.to.end(), groups[to].begin(), groups[to].end());
    }
    if (!cut.from.empty() && !cut.to.empty()) cuts.push_back(std::move(cut));
  }
}

void slow_down(const SlowNet& slow, LinkEffects& link) {
  link.delay += slow.delay;
  link.jitter += slow.jitter;
  link.loss = 1 - (1 - link.loss) * (1 - slow.loss);
  if (slow.mbit_s > 0) link.mbit_s = link.mbit_s > 0 ? std::min(link.mbit_s, slow.mbit_s) : slow.mbit_s;
}

void take_side(const Clone& clone, Partition& partition) {
  if (std::ranges::count(targets_of(partition), clone.name) > 0) return;
  for (Names& group : partition.groups) {
    if (std::ranges::count(group, clone.beside) > 0) group.push_back(clone.name);
  }
}

}  // namespace

Effects Effects::of(const std::vector<Fault>& faults) {
  Effects effects;
  for (Fault fault : faults) {
    for (const Fault& other : faults) {
      const auto* clone = std::get_if<Clone>(&other);
      auto* partition = std::get_if<Partition>(&fault);
      if (clone != nullptr && partition != nullptr) take_side(*clone, *partition);
    }
    effects.add(fault);
  }
  return effects;
}

void Effects::add(const Fault& fault) {
  if (const auto* partition = std::get_if<Partition>(&fault)) return add_cuts(*partition, cuts);
  for (const std::string& target : targets_of(fault)) {
    ServerEffects& server = servers[target];
    std::visit(Overloaded{
                   [&](const Crash& crash) {
                     server.crashed = true;
                     server.lingers = crash.linger;
                   },
                   [&](const Kill&) { server.killed = true; },
                   [&](const Pause& pause) {
                     if (pause.partly) return void(server.hindrance = pause.partly);
                     server.freeze =
                         std::max(server.freeze, pause.only_daemon ? Freeze::daemon : Freeze::all);
                   },
                   [&](const SlowNet& slow) { slow_down(slow, server.link); },
                   [&](const SlowDisk& slow) {
                     server.disk_mib_per_s =
                         std::min(server.disk_mib_per_s.value_or(slow.mib_per_s), slow.mib_per_s);
                   },
                   [](const Partition&) {},
                   [](const Clone&) {},
               },
               fault);
  }
}

ServerEffects Effects::on(const std::string& server) const {
  auto found = servers.find(server);
  return found == servers.end() ? ServerEffects{} : found->second;
}

Names targets_of(const Fault& fault) {
  return std::visit(Overloaded{
                        [](const Partition& partition) {
                          Names all;
                          for (const Names& group : partition.groups) {
                            all.insert(all.end(), group.begin(), group.end());
                          }
                          return all;
                        },
                        [](const Clone& clone) { return Names{clone.host}; },
                        [](const auto& other) { return other.targets; },
                    },
                    fault);
}

Result<> validate(const Fault& fault) {
  Names targets = targets_of(fault);
  if (std::set(targets.begin(), targets.end()).size() != targets.size()) {
    return fail(Errc::invalid, "a fault names a server twice");
  }
  if (const auto* slow = std::get_if<SlowNet>(&fault)) {
    if (slow->delay < 0s || slow->jitter < 0s || !(slow->mbit_s >= 0)) {
      return fail(Errc::invalid, "a delay, jitter or rate cannot be negative");
    }
    if (!(slow->loss >= 0 && slow->loss <= 1)) return fail(Errc::invalid, "loss is a share from 0 to 1");
  }
  if (const auto* slow = std::get_if<SlowDisk>(&fault); slow != nullptr && !(slow->mib_per_s >= 0)) {
    return fail(Errc::invalid, "a disk's rate cannot be negative");
  }
  if (const auto* crash = std::get_if<Crash>(&fault)) {
    if (crash->wipe && crash->restore) return fail(Errc::invalid, "a disk cannot be both wiped and restored");
    if (crash->by_etcd && !crash->restore) return fail(Errc::invalid, "etcd needs a snapshot to restore");
  }
  return {};
}

}  // namespace keel::cluster
