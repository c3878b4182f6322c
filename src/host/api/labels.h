#pragma once

#include "host/api/exchange.h"
#include "protocol/records/record.h"

namespace keel::host {

// What the parameter `labels` makes of `old`.
Result<Labels> read_labels(const Exchange& exchange, Labels old = {});

}  // namespace keel::host
