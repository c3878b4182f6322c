#include "control/placement_desk.h"

#include <algorithm>

namespace keel {
namespace {

constexpr Duration kPromiseLasts = 60s;
constexpr size_t kMaxPromises = 65536;
// For this long after a host's record changes, a view in which some host is down is soon out of date.
constexpr Duration kStartingUp = 5s;
constexpr Duration kRecent = 100ms;

}  // namespace

Placer& PlacementDesk::refresh(FleetView fleet, Time now) {
  placer_.emplace(*fleet);
  fleet_ = std::move(fleet);
  refreshed_ = now;

  std::map<std::string, Revision> revisions;
  for (const auto& [name, host] : fleet_->hosts) revisions[host_key(name)] = host.record.revision;
  if (revisions != host_revisions_) hosts_changed_ = now;
  host_revisions_ = std::move(revisions);

  std::erase_if(promises_, [&](const auto& named) {
    return named.second.revision != revision_of(named.first) || now - named.second.made > kPromiseLasts;
  });
  for (const auto& [name, promise] : promises_) placer_->add(promise.layout);
  return *placer_;
}

bool PlacementDesk::up_to_date(const std::vector<Entry>& host_entries, Time now) const {
  if (!fleet_) return false;
  std::map<std::string, Revision> revisions;
  for (const Entry& entry : host_entries) revisions[entry.key] = entry.revision;
  const bool all_up = std::ranges::all_of(fleet_->hosts, [](const auto& host) { return host.second.up(); });
  return revisions == host_revisions_ &&
         (all_up || now - hosts_changed_ > kStartingUp || now - refreshed_ < kRecent);
}

Result<Placement> PlacementDesk::place(const PlacementRequest& request, Time now) {
  // A create that asks again may have found its first host dead.
  if (const auto earlier = promises_.extract(request.name); earlier && request.grows_on.empty())
    placer_->remove(earlier.mapped().layout);
  if (promises_.size() >= kMaxPromises) return fail(Errc::busy, "too many VMs are being created");
  const Result<Layout> placed =
      request.grows_on.empty()
          ? placer_->place(request.sizes, request.prefer_site)
          : placer_->check_growth({request.sizes, request.grows_on.front(), request.grows_on});
  return placed.map([&](const Layout& layout) {
    placer_->add(layout);
    promises_[request.name] = {layout, revision_of(request.name), now};
    return layout.hosts;
  });
}

Revision PlacementDesk::revision_of(const std::string& name) const {
  const VmRecord* vm = fleet_->vm(name);
  return vm == nullptr ? 0 : vm->revision;
}

}  // namespace keel
