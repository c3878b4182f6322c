// VMs that have their release, and have not run it. A command must not call those well, however often it is
// repeated, so these checks look only at the VMs as they are. Each fails with Errc::io.
#pragma once

#include "cli/apply/plan.h"
#include "cli/apply/record.h"

namespace keel::cli {

// Those that Keel has left down, because only an operator can know whether they may run.
Result<> check_none_is_left_down(Crew& crew, const Names& vms);
// The same for all of a file's, and that each of its declared runs has started.
Result<> check_all_have_run(Crew& crew, const Plan& plan);

}  // namespace keel::cli
