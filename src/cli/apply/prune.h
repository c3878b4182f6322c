// keel apply --prune
#pragma once

#include "cli/apply/serving.h"

namespace keel::cli {

struct Pruning {
  std::string selector;
  bool kills = false;  // It may delete a job that is unfinished.
};

// Whether the file's VMs have shown enough for the others to go.
Result<> may_prune(Crew& crew, const Plan& plan, const Watch& watch);
// Deletes those of the plan's that still match.
Result<> prune(Crew& crew, const Plan& plan, const Pruning& how);

}  // namespace keel::cli
