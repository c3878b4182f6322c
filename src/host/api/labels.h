#pragma once

#include "host/api/exchange.h"
#include "protocol/records/record.h"

namespace keel::host {

// What the parameter `labels` makes of `old`.
Result<Labels> read_labels(const Exchange& exchange, Labels old = {});
// For a change that was chosen by labels: the parameter `labels`, if it is given, has all that its caller
// saw.
Result<> check_labels_are_as_seen(const Exchange& exchange, const VmRecord& record);

}  // namespace keel::host
