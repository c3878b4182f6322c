// TCP rules that change with a release. Such a change is recorded in the checkpoint that loads the program,
// and overlays the VM's record until that has it too (holder/rule_keeper.h). So no program runs under another
// release's rules, even for a moment.
#pragma once

#include "protocol/network/rules.h"
#include "protocol/state/state.h"

namespace keel {

// Only their `listen` and `connect` count.
struct RuleChange {
  network::Rules from;
  network::Rules to;

  static std::optional<RuleChange> between(const network::Rules& from, const network::Rules& to);
  RuleChange reversed() const { return {to, from}; }
  // A list that is not as in `from` has been set by an operator since, and stays.
  network::Rules applied_to(network::Rules rules) const;
};

namespace rule_changes {

// Those that the VM's record may lack, the oldest first.
std::vector<RuleChange> in(const DeviceState& state);
bool any_in(const DeviceState& state);
device::Extension as_event(std::vector<RuleChange> changes);
network::Rules apply(const std::vector<RuleChange>& changes, network::Rules rules);

}  // namespace rule_changes
}  // namespace keel
