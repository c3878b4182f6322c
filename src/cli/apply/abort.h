// keel apply --abort
#pragma once

#include "cli/apply/rollout.h"

namespace keel::cli {

struct Unfinished {
  RolloutRecord record;  // With no digest, if only the VMs' marks show it.
  uint64_t fence = 0;    // The highest among its VMs.
};

// The one rollout that has any of these VMs, or with none the only one. Nothing if there is none.
Result<std::optional<Unfinished>> find_unfinished(Crew& crew, const Names& vms);
// Takes it over from any command that drives it, and gives a claim that is aborting.
Result<Claim> claim_to_abort(Crew& crew, Unfinished rollout);
// Removes what is left of the committed rollouts that have any of these VMs, or with none of all.
Result<> close_committed(Crew& crew, const Names& vms);

}  // namespace keel::cli
