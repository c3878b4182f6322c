// Decides what the controller does about a fleet. No I/O; docs/operations/placement.md has the rules.
#pragma once

#include <set>

#include "control/goals.h"
#include "control/streaks.h"
#include "control/turn.h"

namespace keel {

// Copies under way at once, for repairs and drains.
inline constexpr int kCopiesFromAHost = 2;
inline constexpr int kCopiesToAHost = 2;
inline constexpr int kCopiesInTheFleet = 512;
inline constexpr size_t kSpareChangesInARound = 128;
// A move or a copy is given up when its destination has been away this long.
inline constexpr Duration kAbandonAfter = 3s;

struct Plan {
  std::vector<GoalChange> changes;
  std::vector<GoalChange> spares;  // These move nothing.
  std::vector<std::pair<HostId, const VmRecord*>> announcements;
  std::vector<HostId> returned;  // Hosts that were away at the last look.
  bool busy = false;             // Something is under way, or waiting for its turn.
  Duration calm_for{};           // Since a host came or went, or a VM last needed help.
};

// It remembers only how long things have been wrong, so a new controller merely waits longer.
// It does not for a silent host, since the holders tell it when they last heard that.
class Planner {
 public:
  explicit Planner(Duration repair_after, bool stand_ins = true);
  ~Planner();

  // Counts its changes in `placer`. Hosts that an operator has declared `lost` get no grace period.
  Plan plan(const Fleet& fleet, Placer& placer, Time now, const std::set<HostId>& lost = {});
  // The same over several turns. The fleet and the placer must last until `go_on` gives the plan.
  void begin(const Fleet& fleet, Placer& placer, Time now, const std::set<HostId>& lost = {});
  std::optional<Plan> go_on(Turn& turn);

 private:
  class Look;

  Duration repair_after_;
  bool stand_ins_;
  Streaks<HostId> away_;
  Streaks<std::pair<VmId, HostId>> lagging_;
  // For each VM that is not at rest, the destinations that its holder could not reach.
  std::map<VmId, std::set<HostId>> out_of_reach_;

  std::unique_ptr<Look> look_;
  Time looked_at_;
  std::optional<Time> calm_since_;
  size_t hosts_up_ = 0;
};

}  // namespace keel
