#include "bench/placements.h"

#include <boost/algorithm/string/split.hpp>

namespace keel::bench {

Placements::Placements(const History& history) : Placements(history.vms.size()) {
  std::vector<const HostEvent*> in_order;
  in_order.reserve(history.events.size());
  for (const HostEvent& event : history.events) in_order.push_back(&event);
  std::ranges::stable_sort(in_order, {}, &HostEvent::at);
  for (const HostEvent* event : in_order) add(*event);
}

void Placements::add(const HostEvent& event) {
  const bool lists_members =
      event.kind == "resumed" || event.kind == "members_changed" || event.kind == "fully_protected";
  if (!event.vm || !(lists_members || event.kind == "degraded")) return;
  Placement next = latest(*event.vm);
  if (event.generation < next.generation) return;

  next.from = std::max(next.from, event.at);
  next.generation = event.generation;
  next.primary = event.host;
  if (lists_members) boost::split(next.members, event.detail, [](char letter) { return letter == ','; });
  if (event.kind == "resumed") next.resumed = next.from;
  if (event.kind != "members_changed") next.is_protected = event.kind == "fully_protected";
  if (event.kind == "fully_protected") next.last_protected = next.from;
  changes_[*event.vm].push_back(std::move(next));
}

const Placement& Placements::at(VmIndex vm, Seconds time) const {
  const auto& changes = changes_[vm];
  return *std::prev(
      std::upper_bound(changes.begin() + 1, changes.end(), time,
                       [](Seconds time, const Placement& change) { return time < change.from; }));
}

}  // namespace keel::bench
