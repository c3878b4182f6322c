// Gives hosts that have joined or returned their share, and brings VMs to the sites that they prefer. Nothing
// else is ever evened out, so a steady cluster stays as its operators left it.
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

// The next step for each filling host that has none under way, and for each of the `strays`, which run
// outside the sites that they prefer. Counts its changes in `placer`.
Rebalancing rebalance(const Fleet& fleet, const Pins& pins, Placer& placer,
                      const std::set<VmId>& strays = {});

}  // namespace keel
