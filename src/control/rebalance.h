// Gives hosts that have joined or returned their share, and brings VMs to the sites that they prefer. Nothing
// else is ever evened out, so a steady cluster stays as its operators left it.
#pragma once

#include "control/goals.h"
#include "control/turn.h"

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

// The same over several turns. The fleet and the placer must outlive it.
class Rebalancer {
 public:
  Rebalancer(const Fleet& fleet, const Pins& pins, Placer& placer, const std::set<VmId>& strays);
  std::optional<Rebalancing> go_on(Turn& turn);

 private:
  using Vm = std::shared_ptr<const VmRecord>;

  bool may_change_more() const { return under_way_ + result_.changes.size() < kRebalancingAtOnce; }
  void add(GoalChange change);
  void fill(const HostId& name, const FleetHost& host);

  const Fleet& fleet_;
  Placer& placer_;
  std::vector<Vm> movable_;
  std::vector<Vm> strays_;
  std::set<HostId> occupied_;  // With a change under way.
  size_t under_way_ = 0;
  size_t next_stray_ = 0;
  std::map<HostId, FleetHost>::const_iterator next_host_ = fleet_.hosts.begin();
  Rebalancing result_;
};

}  // namespace keel
