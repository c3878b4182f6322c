#pragma once

#include "cli/apply/plan.h"

namespace keel::cli {

// Refuses a plan whose new and grown VMs would not all fit. Those that it prunes go last, and so free
// nothing.
Result<> check_room(Crew& crew, const Plan& plan);

}  // namespace keel::cli
