// Whether a new program gives more errors than the one before it. journal/decisions/releases/rollouts.md has
// the trade-offs.
#pragma once

#include "protocol/wire/status.h"

namespace keel::cli {

// `vms` is how many are being judged, each of which is another chance of a false alarm.
bool errors_have_risen(const LatestReplies& before, const LatestReplies& now, size_t vms);
// Most replies are errors, and too many to be the bad luck of a service that has always had some.
bool mostly_fails(const LatestReplies& before, const LatestReplies& now);

}  // namespace keel::cli
