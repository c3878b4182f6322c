#include "control/placer.h"

#include <algorithm>
#include <set>

#include "base/hash.h"

namespace keel {
namespace {

int64_t memory_of(ImageSizes sizes) { return int64_t{sizes.memory_pages} * int64_t{kPageSize}; }
int64_t footprint_of(ImageSizes sizes) {
  return memory_of(sizes) + (int64_t{sizes.disk_pages} + sizes.key_pages) * int64_t{kPageSize};
}
int64_t mib(int64_t bytes) { return bytes / int64_t{MiB}; }

}  // namespace

Layout layout_of(const VmRecord& vm, const Goal& goal) {
  return {vm.sizes, goal.primary.value_or(vm.holder), goal.hosts};
}

// Images are sparse and counted at their full size, so the report guards only against other users of the
// disk.
bool Placer::Host::has_disk(ImageSizes sizes) const {
  return std::cmp_less_equal(disk + footprint_of(sizes), info->record.disk_bytes) && info->report &&
         !info->report->disk_is_full();
}

bool Placer::Host::has_descriptors() const { return std::cmp_less(replicas, info->record.most_replicas); }

bool Placer::Host::has_memory_to_run(ImageSizes sizes) const {
  const int64_t kept = std::ranges::max(standby, {}, &Standby::memory).memory;
  return std::cmp_less_equal(memory + kept + memory_of(sizes), info->record.memory_bytes);
}

// Either backup may win a failover, so both keep room.
bool Placer::Host::has_memory_to_back(ImageSizes sizes, size_t primary_rack) const {
  return std::cmp_less_equal(memory + standby[primary_rack].memory + memory_of(sizes),
                             info->record.memory_bytes);
}

Placer::Placer(const Fleet& fleet) {
  std::map<std::string, std::vector<const FleetHost*>> racks;
  for (const auto& [name, host] : fleet.hosts) racks[host.record.rack].push_back(&host);

  // Each rack is spread evenly around the ring. Hosts that are down keep their places.
  std::multimap<double, Host> by_angle;
  for (size_t rack = 0; const auto& [name, hosts] : racks) {
    for (double row = 0.5; const FleetHost* host : hosts) {
      by_angle.emplace(row++ / static_cast<double>(hosts.size()),
                       Host{.info = host, .rack = rack, .standby = std::vector<Standby>(racks.size())});
    }
    ++rack;
  }
  for (auto& [angle, host] : by_angle) {
    index_[host.name()] = ring_.size();
    ring_.push_back(std::move(host));
  }
  for (const auto& vm : fleet.vms) {
    if (vm->goal.deleted) continue;
    add(layout_of(*vm, vm->goal));
    for (const Spare& spare : vm->goal.spares) count(spare, vm->sizes, 1);
  }
}

Result<Layout> Placer::place(ImageSizes sizes) const {
  Hosts candidates;
  for (const Host& host : ring_) {
    if (can_join(host, sizes, {}) && host.has_memory_to_run(sizes)) candidates.push_back(&host);
  }
  std::set<std::string> outlets;  // That some candidate reaches.
  for (const Host* host : candidates) {
    for (const OutletReach& one : host->info->report->outlets) {
      if (host->info->reaches(one.outlet)) outlets.insert(one.outlet);
    }
  }
  std::ranges::sort(candidates, {}, [&](const Host* host) {
    const auto lacked = std::ranges::count_if(outlets, std::bind_front(&FleetHost::lacks, host->info));
    return std::tuple(host->info->report->lacks_lease_store, lacked, host->primaries, host->memory,
                      host->replicas, host);
  });
  for (const Host* primary : candidates) {
    Hosts chosen{primary};
    while (chosen.size() < kReplicas) {
      const Host* backup = best_backup(sizes, chosen);
      if (backup == nullptr || !backup->has_memory_to_back(sizes, primary->rack)) break;
      chosen.push_back(backup);
    }
    if (chosen.size() < kReplicas) continue;
    Layout layout{sizes, primary->name()};
    for (const Host* host : chosen) layout.hosts.push_back(host->name());
    return layout;
  }
  return fail(Errc::busy, "{}", why_full(sizes));
}

Result<HostId> Placer::replacement(const Layout& layout, const HostId& leaving) const {
  const Hosts others = staying(layout, leaving);
  const Host* best = others.empty() ? nullptr : best_backup(layout.sizes, others, find(leaving));
  if (best != nullptr) return best->name();
  return fail(Errc::busy, "no other host on a third rack is up, uncordoned and has {} MiB of disk free",
              mib(footprint_of(layout.sizes)));
}

bool Placer::suits(const Layout& layout, const HostId& leaving, const HostId& name) const {
  const Hosts others = staying(layout, leaving);
  const Host* host = find(name);
  return host != nullptr && !others.empty() && name != leaving && can_join(*host, layout.sizes, others) &&
         host->has_memory_to_back(layout.sizes, others.front()->rack) && overreach(*host, others) == 0;
}

bool Placer::can_replace(const Layout& layout, const HostId& leaving, const HostId& name) const {
  const Host* host = find(name);
  return host != nullptr && name != leaving && can_join(*host, layout.sizes, staying(layout, leaving));
}

std::vector<Spare> Placer::choose_spares(const VmRecord& vm, const std::function<bool(const HostId&)>& keep) {
  for (const Spare& spare : vm.goal.spares) count(spare, vm.sizes, -1);
  const Layout layout = layout_of(vm, vm.goal);
  std::vector<Spare> spares;
  for (const HostId& name : vm.goal.hosts) {
    const Host* seat = find(name);
    const Hosts others = staying(layout, name);
    if (seat == nullptr || others.empty()) continue;
    const auto could = [&](const Host& host) {
      const int64_t disk = host.disk + host.standby[seat->rack].spare_disk + footprint_of(vm.sizes);
      return &host != seat && can_join(host, vm.sizes, others) &&
             std::cmp_less_equal(disk, host.info->record.disk_bytes);
    };
    // One on the same rack would be lost with it. The hash spreads a host's replicas over its neighbours.
    const auto cost = [&](const Host& host) {
      return std::tuple(host.rack == seat->rack, !host.has_memory_to_back(vm.sizes, others.front()->rack),
                        overreach(host, others), hash64(host.name().value, vm.id.value));
    };
    const auto old = std::ranges::find(vm.goal.spares, name, &Spare::seat);
    const Host* best = old != vm.goal.spares.end() ? find(old->host) : nullptr;
    if (best == nullptr || !(could(*best) || keep(best->name()))) {
      best = nullptr;
      for (const Host& host : ring_) {
        if (could(host) && (best == nullptr || cost(host) < cost(*best))) best = &host;
      }
    }
    if (best != nullptr) count(spares.emplace_back(Spare{name, best->name()}), vm.sizes, 1);
  }
  return spares;
}

void Placer::count(const Spare& spare, ImageSizes sizes, int64_t sign) {
  const Host* seat = find(spare.seat);
  if (const auto found = index_.find(spare.host); seat != nullptr && found != index_.end())
    ring_[found->second].standby[seat->rack].spare_disk += sign * footprint_of(sizes);
}

bool Placer::can_promote(const Layout& layout, const HostId& name) const {
  const Host* host = find(name);
  return host != nullptr && host->has_memory_to_run(layout.sizes) &&
         std::ranges::all_of(staying(layout, name), [&](const Host* backup) {
           return backup->name() == layout.primary || backup->has_memory_to_back(layout.sizes, host->rack);
         });
}

Result<Layout> Placer::check_growth(Layout more) const {
  const Host* primary = find(more.primary);
  for (const HostId& name : more.hosts) {
    const Host* host = find(name);
    if (host == nullptr || primary == nullptr) continue;
    if (std::cmp_greater(host->disk + footprint_of(more.sizes), host->info->record.disk_bytes))
      return fail(Errc::busy, "{} has no room for {} MiB more on its disk", name,
                  mib(footprint_of(more.sizes)));
    const bool fits = host == primary ? host->has_memory_to_run(more.sizes)
                                      : host->has_memory_to_back(more.sizes, primary->rack);
    if (!fits && more.sizes.memory_pages > 0)
      return fail(Errc::busy, "{} has no room for {} MiB more of memory", name, mib(memory_of(more.sizes)));
  }
  return more;
}

Result<> Placer::check_primary(ImageSizes sizes, const HostId& name) const {
  const Host* host = find(name);
  if (host != nullptr && !host->has_descriptors()) {
    return fail(Errc::busy, "{} has as many replicas as its limit on open files allows", name);
  }
  if (host == nullptr || !host->has_disk(sizes)) {
    return fail(Errc::busy, "{} does not have {} MiB of disk free", name, mib(footprint_of(sizes)));
  }
  if (!host->has_memory_to_run(sizes)) {
    return fail(Errc::busy, "{} does not have {} MiB of memory free, beyond what it keeps for a rack's loss",
                name, mib(memory_of(sizes)));
  }
  return {};
}

int64_t Placer::primaries(const HostId& name) const {
  const Host* host = find(name);
  return host == nullptr ? 0 : host->primaries;
}

int64_t Placer::replicas(const HostId& name) const {
  const Host* host = find(name);
  return host == nullptr ? 0 : host->replicas;
}

const Placer::Host* Placer::find(const HostId& name) const {
  const auto found = index_.find(name);
  return found == index_.end() ? nullptr : &ring_[found->second];
}

void Placer::count(const Layout& layout, int64_t sign) {
  const Host* primary = find(layout.primary);
  for (const HostId& name : layout.hosts) {
    const auto found = index_.find(name);
    if (found == index_.end()) continue;
    Host& host = ring_[found->second];
    host.replicas += sign;
    host.disk += sign * footprint_of(layout.sizes);
    if (&host == primary) {
      host.primaries += sign;
      host.memory += sign * memory_of(layout.sizes);
    } else if (primary != nullptr) {
      host.standby[primary->rack].vms += sign;
      host.standby[primary->rack].memory += sign * memory_of(layout.sizes);
    }
  }
}

Placer::Hosts Placer::staying(const Layout& layout, const HostId& leaving) const {
  Hosts hosts;
  for (const HostId& name : layout.hosts) {
    const Host* host = find(name);
    if (host == nullptr || name == leaving) continue;
    hosts.insert(name == layout.primary ? hosts.begin() : hosts.end(), host);
  }
  return hosts;
}

bool Placer::can_join(const Host& host, ImageSizes sizes, const Hosts& others) {
  return host.info->accepting() && host.has_disk(sizes) && host.has_descriptors() &&
         std::ranges::find(others, host.rack, &Host::rack) == others.end();
}

size_t Placer::overreach(const Host& host, const Hosts& others) const {
  size_t farthest = kReach;
  for (const Host* other : others) {
    const auto apart = static_cast<size_t>(std::abs(other - &host));
    farthest = std::max(farthest, std::min(apart, ring_.size() - apart));
  }
  return farthest - kReach;
}

const Placer::Host* Placer::best_backup(ImageSizes sizes, const Hosts& others, const Host* except) const {
  const size_t primary_rack = others.front()->rack;
  // Counting the primary's rack again spreads that rack's VMs, so that its loss burdens no one host.
  const auto cost = [&](const Host& host) {
    return std::tuple(!host.has_memory_to_back(sizes, primary_rack), overreach(host, others),
                      host.replicas + host.standby[primary_rack].vms, host.disk);
  };
  const Host* best = nullptr;
  for (const Host& host : ring_) {
    if (&host == except || !can_join(host, sizes, others)) continue;
    if (best == nullptr || cost(host) < cost(*best)) best = &host;
  }
  return best;
}

std::string Placer::why_full(ImageSizes sizes) const {
  std::set<size_t> open;
  std::set<size_t> with_disk;
  std::set<size_t> with_descriptors;
  for (const Host& host : ring_) {
    if (host.info->accepting()) open.insert(host.rack);
    if (host.info->accepting() && host.has_descriptors()) with_descriptors.insert(host.rack);
    if (can_join(host, sizes, {})) with_disk.insert(host.rack);
  }
  if (open.size() < kReplicas) {
    return fmt::format(
        "a VM needs hosts that are up and uncordoned on 3 racks, and the cluster has them on {}",
        open.size());
  }
  if (with_descriptors.size() < kReplicas) {
    return fmt::format(
        "the cluster is full: the hosts' limits on open files leave room for a replica on {} racks, and a VM "
        "needs 3",
        with_descriptors.size());
  }
  if (with_disk.size() < kReplicas) {
    return fmt::format("the cluster is full: a VM this size needs {} MiB of disk on 3 racks, and {} have it",
                       mib(footprint_of(sizes)), with_disk.size());
  }
  return fmt::format(
      "the cluster is full: no hosts on 3 racks have {} MiB of memory free, beyond what they keep for the "
      "loss of a rack",
      mib(memory_of(sizes)));
}

}  // namespace keel
