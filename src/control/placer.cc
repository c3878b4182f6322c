#include "control/placer.h"

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

int64_t memory_of(ImageSizes sizes) { return int64_t{sizes.memory_pages} * int64_t{kPageSize}; }
int64_t footprint_of(ImageSizes sizes) {
  return memory_of(sizes) + (int64_t{sizes.disk_pages} + sizes.key_pages) * int64_t{kPageSize};
}
int64_t mib(int64_t bytes) { return bytes / int64_t{MiB}; }

using Groups = std::map<std::string, std::vector<const FleetHost*>>;

// Spreads each group evenly among the others.
std::vector<const FleetHost*> interleave(const Groups& groups) {
  std::multimap<double, const FleetHost*> by_angle;
  for (const auto& [name, hosts] : groups) {
    for (double row = 0.5; const FleetHost* host : hosts)
      by_angle.emplace(row++ / static_cast<double>(hosts.size()), host);
  }
  std::vector<const FleetHost*> all;
  all.reserve(by_angle.size());
  for (const auto& [angle, host] : by_angle) all.push_back(host);
  return all;
}

// Hosts that are down keep their places.
std::vector<const FleetHost*> ring_order(const Fleet& fleet) {
  std::map<std::string, Groups> racks_by_site;
  for (const auto& [name, host] : fleet.hosts)
    racks_by_site[host.record.site][host.record.rack].push_back(&host);
  Groups sites;
  for (const auto& [site, racks] : racks_by_site) sites[site] = interleave(racks);
  return interleave(sites);
}

}  // namespace

ImageSizes Placer::sizes_of(const VmRecord& vm) const {
  ImageSizes sizes = vm.sizes;
  // In whole MiB, as capacities are, so that a few entries cost a VM no place that it fits exactly.
  constexpr uint32_t kMibPages = MiB / kPageSize;
  if (const VmStatus* status = fleet_->status(vm))
    sizes.key_pages += status->table_pages / kMibPages * kMibPages;
  return sizes;
}

Layout Placer::layout_of(const VmRecord& vm, const Goal& goal) const {
  return {sizes_of(vm), goal.primary.value_or(vm.holder), goal.hosts, goal.prefer_site};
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
bool Placer::Host::has_memory_to_back(ImageSizes sizes, size_t primary_domain) const {
  return std::cmp_less_equal(memory + standby[primary_domain].memory + memory_of(sizes),
                             info->record.memory_bytes);
}

Placer::Placer(const Fleet& fleet) : fleet_(&fleet), sites_(fleet.sites()) {
  std::map<std::string, size_t> places;
  const auto place_of = [&](const std::string& name) {
    return places.try_emplace(name, places.size()).first->second;
  };
  for (const FleetHost* host : ring_order(fleet)) {
    index_[host->record.name] = ring_.size();
    ring_.push_back({.info = host,
                     .rack = place_of(full_rack_name(host->record)),
                     .domain = place_of(sites_.domain_of(host->record))});
  }
  for (Host& host : ring_) host.standby.resize(places.size());
  for (const auto& vm : fleet.vms) {
    if (vm->goal.deleted) continue;
    const Layout layout = layout_of(*vm, vm->goal);
    add(layout);
    const int64_t tables = footprint_of(layout.sizes) - footprint_of(vm->sizes);
    for (const HostId& name : layout.hosts) {
      if (tables > 0 && index_.contains(name)) ring_[index_.at(name)].tables += tables;
    }
    for (const Spare& spare : vm->goal.spares) count(spare, layout.sizes, 1);
  }
}

Result<Layout> Placer::place(ImageSizes sizes, const std::string& prefer_site) const {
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
    const bool elsewhere = !prefer_site.empty() && host->record().site != prefer_site;
    return std::tuple(host->info->report->lacks_lease_store, lacked, elsewhere, host->primaries, host->memory,
                      host->replicas, host);
  });
  for (const Host* primary : candidates) {
    Layout layout{sizes, primary->name(), {}, prefer_site};
    Hosts chosen{primary};
    while (chosen.size() < kReplicas) {
      const Host* backup = best_backup(layout, chosen);
      if (backup == nullptr || !backup->has_memory_to_back(sizes, primary->domain)) break;
      chosen.push_back(backup);
    }
    if (chosen.size() < kReplicas) continue;
    for (const Host* host : chosen) layout.hosts.push_back(host->name());
    return layout;
  }
  return why_full(sizes);
}

Result<HostId> Placer::replacement(const Layout& layout, const HostId& leaving,
                                   std::set<HostId> except) const {
  except.insert(leaving);
  const Hosts others = staying(layout, leaving);
  const Host* best = others.empty() ? nullptr : best_backup(layout, others, except);
  if (best != nullptr) return best->name();
  return fail(Errc::busy, "no other host {} is up, uncordoned and has {} MiB of disk free",
              sites_.one_for_each_replica() ? "in a third site" : "on a third rack",
              mib(footprint_of(layout.sizes)));
}

std::optional<HostId> Placer::in_further_site(const Layout& layout, const HostId& leaving) const {
  const Host* from = find(leaving);
  if (from == nullptr || sites_.standing().size() < 2) return std::nullopt;
  const Hosts others = staying(layout, leaving);
  const auto is_used = [&](const std::string& site) {
    return std::ranges::any_of(others, [&](const Host* other) { return other->record().site == site; });
  };
  if (from->record().site.empty() || !is_used(from->record().site) ||
      std::ranges::all_of(sites_.standing(), is_used))
    return std::nullopt;
  const Host* best = best_backup(layout, others, {leaving});
  const bool helps = best != nullptr && !best->record().site.empty() && !is_used(best->record().site) &&
                     best->has_memory_to_back(layout.sizes, others.front()->domain);
  return helps ? std::optional(best->name()) : std::nullopt;
}

bool Placer::suits(const Layout& layout, const HostId& leaving, const HostId& name) const {
  const Hosts others = staying(layout, leaving);
  const Host* host = find(name);
  return host != nullptr && !others.empty() && name != leaving && can_join(*host, layout.sizes, others) &&
         host->has_memory_to_back(layout.sizes, others.front()->domain) && overreach(*host, others) == 0;
}

bool Placer::can_replace(const Layout& layout, const HostId& leaving, const HostId& name) const {
  const Host* host = find(name);
  return host != nullptr && name != leaving && can_join(*host, layout.sizes, staying(layout, leaving));
}

std::vector<Spare> Placer::choose_spares(const VmRecord& vm, const std::function<bool(const HostId&)>& keep) {
  const Layout layout = layout_of(vm, vm.goal);
  for (const Spare& spare : vm.goal.spares) count(spare, layout.sizes, -1);
  std::vector<Spare> spares;
  for (const HostId& name : vm.goal.hosts) {
    const Host* seat = find(name);
    const Hosts others = staying(layout, name);
    if (seat == nullptr || others.empty()) continue;
    const auto could = [&](const Host& host) {
      const int64_t disk =
          host.disk + host.standby[called_for(host, *seat)].spare_disk + footprint_of(layout.sizes);
      return &host != seat && can_join(host, layout.sizes, others) &&
             std::cmp_less_equal(disk, host.info->record.disk_bytes);
    };
    // One in the same domain is lost with it. The hash spreads a host's replicas over its neighbours.
    const auto cost = [&](const Host& host) {
      const bool has_just_failed = vm.goal.stand_in && vm.goal.stand_in->seat == host.name();
      return std::tuple(site_cost(host, layout, others).first, has_just_failed, host.domain == seat->domain,
                        host.rack == seat->rack,
                        !host.has_memory_to_back(layout.sizes, others.front()->domain),
                        overreach(host, others), hash64(host.name().value, vm.id.value));
    };
    const auto old = std::ranges::find(vm.goal.spares, name, &Spare::seat);
    const Host* best = old != vm.goal.spares.end() ? find(old->host) : nullptr;
    if (best == nullptr || !(could(*best) || (keeps_apart(*best, others) && keep(best->name())))) {
      best = nullptr;
      for (const Host& host : ring_) {
        if (could(host) && (best == nullptr || cost(host) < cost(*best))) best = &host;
      }
    }
    if (best != nullptr) count(spares.emplace_back(Spare{name, best->name()}), layout.sizes, 1);
  }
  return spares;
}

void Placer::count(const Spare& spare, ImageSizes sizes, int64_t sign) {
  const Host* seat = find(spare.seat);
  const auto found = index_.find(spare.host);
  if (seat == nullptr || found == index_.end()) return;
  Host& host = ring_[found->second];
  host.standby[called_for(host, *seat)].spare_disk += sign * footprint_of(sizes);
}

// The largest loss that takes the seat and leaves the spare.
size_t Placer::called_for(const Host& spare, const Host& seat) {
  return spare.domain == seat.domain ? seat.rack : seat.domain;
}

bool Placer::can_promote(const Layout& layout, const HostId& name) const {
  const Host* host = find(name);
  return host != nullptr && host->has_memory_to_run(layout.sizes) &&
         std::ranges::all_of(staying(layout, name), [&](const Host* backup) {
           return backup->name() == layout.primary || backup->has_memory_to_back(layout.sizes, host->domain);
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
                                      : host->has_memory_to_back(more.sizes, primary->domain);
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
    return fail(Errc::busy, "{} does not have {} MiB of memory free, beyond what it keeps for a {}'s loss",
                name, mib(memory_of(sizes)), sites_.one_for_each_replica() ? "site" : "rack");
  }
  return {};
}

bool Placer::is_outgrown(const HostId& name) const {
  const Host* host = find(name);
  return host != nullptr && std::cmp_greater(host->disk, host->record().disk_bytes) &&
         std::cmp_less_equal(host->disk - host->tables, host->record().disk_bytes);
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
      host.standby[primary->domain].vms += sign;
      host.standby[primary->domain].memory += sign * memory_of(layout.sizes);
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

bool Placer::keeps_apart(const Host& host, const Hosts& others) const {
  return std::ranges::all_of(
      others, [&](const Host* other) { return sites_.far_enough_apart(host.record(), other->record()); });
}

// Where replicas must share sites, the primary has its own, so that the commits which it takes part in span
// two. A host that names no site may be in that one. Next, the site that the VM prefers should have a
// replica.
std::pair<bool, bool> Placer::site_cost(const Host& host, const Layout& layout, const Hosts& others) {
  const auto preferred = [&](const Host* each) { return each->record().site == layout.prefer_site; };
  const std::string& primary_site = others.front()->record().site;
  return {!primary_site.empty() && (host.record().site == primary_site || host.record().site.empty()),
          !layout.prefer_site.empty() && !preferred(&host) && std::ranges::none_of(others, preferred)};
}

bool Placer::can_join(const Host& host, ImageSizes sizes, const Hosts& others) const {
  return host.info->accepting() && host.has_disk(sizes) && host.has_descriptors() &&
         keeps_apart(host, others);
}

size_t Placer::overreach(const Host& host, const Hosts& others) const {
  size_t farthest = kReach;
  for (const Host* other : others) {
    const auto apart = static_cast<size_t>(std::abs(other - &host));
    farthest = std::max(farthest, std::min(apart, ring_.size() - apart));
  }
  return farthest - kReach;
}

const Placer::Host* Placer::best_backup(const Layout& layout, const Hosts& others,
                                        const std::set<HostId>& except) const {
  const ImageSizes sizes = layout.sizes;
  const size_t primary_domain = others.front()->domain;
  // Counting the primary's domain again spreads that domain's VMs, so that its loss burdens no one host.
  const auto cost = [&](const Host& host) {
    return std::tuple(!host.has_memory_to_back(sizes, primary_domain), site_cost(host, layout, others),
                      overreach(host, others), host.replicas + host.standby[primary_domain].vms, host.disk);
  };
  const Host* best = nullptr;
  for (const Host& host : ring_) {
    if (except.contains(host.name()) || !can_join(host, sizes, others)) continue;
    if (best == nullptr || cost(host) < cost(*best)) best = &host;
  }
  return best;
}

tl::unexpected<Error> Placer::why_full(ImageSizes sizes) const {
  std::set<size_t> open;
  std::set<size_t> with_disk;
  std::set<size_t> with_descriptors;
  for (const Host& host : ring_) {
    if (host.info->accepting()) open.insert(host.domain);
    if (host.info->accepting() && host.has_descriptors()) with_descriptors.insert(host.domain);
    if (can_join(host, sizes, {})) with_disk.insert(host.domain);
  }
  const std::string_view domain = sites_.one_for_each_replica() ? "site" : "rack";
  if (open.size() < kReplicas && sites_.one_for_each_replica()) {
    return fail(
        Errc::busy, reason::kSiteDown,
        "a VM needs hosts that are up and uncordoned in 3 sites, and the cluster has them in {}. If a "
        "site will not return, see `keel site lost`",
        open.size());
  }
  if (open.size() < kReplicas) {
    return fail(Errc::busy,
                "a VM needs hosts that are up and uncordoned on 3 racks, and the cluster has them on {}",
                open.size());
  }
  if (with_descriptors.size() < kReplicas) {
    return fail(Errc::busy,
                "the cluster is full: the hosts' limits on open files leave room for a replica on {} {}s, "
                "and a VM needs 3",
                with_descriptors.size(), domain);
  }
  if (with_disk.size() < kReplicas) {
    return fail(Errc::busy,
                "the cluster is full: a VM this size needs {} MiB of disk on 3 {}s, and {} have it",
                mib(footprint_of(sizes)), domain, with_disk.size());
  }
  return fail(Errc::busy,
              "the cluster is full: no hosts on 3 {0}s have {1} MiB of memory free, beyond what they keep "
              "for the loss of a {0}",
              domain, mib(memory_of(sizes)));
}

}  // namespace keel
