// Finds the hosts whose outlets differ from the others'. A VM that fails over to one waits, or pays
// elsewhere.
#pragma once

#include <map>

#include "base/ids.h"
#include "protocol/ports/outlet_digests.h"

namespace keel {

// What most hosts have, by outlet. One that most of them lack is left out.
OutletDigests usual_outlets(const std::map<HostId, OutletDigests>& hosts);
// In words. Empty if there are none.
std::string differences(const OutletDigests& own, const OutletDigests& usual);

}  // namespace keel
