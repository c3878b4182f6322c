// A VM takes no new call from a generation of its caller that a later one has replaced, just as a bank does.
// After a forced recovery the later one makes the same calls under new numbers, and hosts that were given up
// may yet return and send theirs.
#pragma once

#include "protocol/records/directory.h"
#include "protocol/state/journal.h"
#include "protocol/wire/submission.h"

namespace keel {

// For a call from a VM, it also notes the latest generation that it has seen of that VM.
bool is_from_replaced_caller(Journal& journal, const Submission& submission, const Directory& directory);

}  // namespace keel
