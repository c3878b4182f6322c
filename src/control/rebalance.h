// Gives hosts that have joined or returned their share. Nothing else is ever evened out, so a steady
// cluster stays as its operators left it.
#pragma once

#include "control/goals.h"

namespace keel {

inline constexpr size_t kRebalancingAtOnce = 8;

// The host to which an operator last moved each VM. While the VM runs there, rebalancing leaves it alone.
using Pins = std::map<std::string, HostId>;

inline constexpr std::string_view kPinKeyPrefix = "/keel/pins/";

struct Rebalancing {
  std::vector<GoalChange> changes;
  std::vector<HostId> filled;  // Nothing more can usefully go to these.
};

// The next step for each filling host that has none under way. Counts its changes in `placer`.
Rebalancing rebalance(const Fleet& fleet, const Pins& pins, Placer& placer);

}  // namespace keel
