#pragma once

#include "sim/world/world.h"

namespace keel::sim {

// Gives every seat of a VM that has no spares the same one, as a controller may where each host has its own
// rack.
inline void choose_spares(World& world, const std::string& vm, std::vector<HostId> among = {}) {
  if (among.empty()) among = world.names();
  const auto with_spares = [names = std::move(among)](const VmRecord& record) -> Result<Goal> {
    Goal goal = record.goal;
    const auto unused = std::ranges::find_if(
        names, [&](const HostId& host) { return std::ranges::count(goal.hosts, host) == 0; });
    if (unused == names.end() || !goal.spares.empty()) return goal;
    for (const HostId& seat : goal.hosts) goal.spares.push_back({seat, *unused});
    return goal;
  };
  Host& host = world.any_host();
  host.run([&host, vm, with_spares] { host.node().change_goal(vm, with_spares, [](const auto&) {}); });
}

}  // namespace keel::sim
