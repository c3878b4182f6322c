// Whether a file's job has run on its VM before. The VM decides that again at the restart
// (protocol/devices/work.h), and the plan asks first, so that it can say so before anything has changed.
#pragma once

#include "cli/apply/plan.h"

namespace keel::cli {

std::string how_to_run_again(const Json& vm);

// For a step whose `replaces` is known. `outline` is that of its RootCheck, if it has one.
Result<> compare_with_past_jobs(ApiClient& api, Step& step, std::string outline);

}  // namespace keel::cli
