// What a VM knows of the rollout that it is in. It is part of the VM's state, so it changes in order with the
// VM's restarts, and outlives a rebuild of the lease store.
#pragma once

#include "protocol/state/state.h"

namespace keel {

struct RolloutMark {
  uint64_t fence = 0;  // The highest revision of a rollout's record that it has been told of.
  std::string base;    // What it would go back to, in the words of `keel apply`. Empty outside a rollout.

  static RolloutMark in(const DeviceState& state);
  device::Extension as_event() const;
  // Refuses a revision below the fence. A call that has none belongs to no rollout, and passes.
  Result<> admit(std::optional<uint64_t> revision) const;
};

}  // namespace keel
