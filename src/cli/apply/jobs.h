// Whether a file's job has run on its VM before. The VM decides that again at the restart
// (protocol/devices/work.h), and the plan asks first, so that it can say so before anything has changed.
#pragma once

#include "cli/apply/plan.h"
#include "cli/root_sender.h"

namespace keel::cli {

std::string how_to_run_again(const Json& vm);

// For a step whose `replaces` is known.
Result<> compare_with_past_jobs(ApiClient& api, Step& step, const RootCheck& files);

}  // namespace keel::cli
