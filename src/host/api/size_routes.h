#pragma once

#include "base/changes.h"
#include "host/api/exchange.h"

namespace keel::host {

// From the parameters `memory_mib`, `disk_mib` and `key_room_mib`. Without `present`, the first is required.
Result<ImageSizes> read_sizes(const Exchange& exchange, std::optional<ImageSizes> present = {});
// 0 stands for the default. Without a fallback it is required.
Result<uint32_t> read_concurrency(const Exchange& exchange, std::optional<uint64_t> fallback);

}  // namespace keel::host
