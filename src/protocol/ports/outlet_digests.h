#pragma once

#include <string>
#include <vector>

namespace keel {

// Two hosts have the same one if they would send the same requests to the same place, on the same terms.
struct OutletDigest {
  std::string outlet;
  uint64_t digest = 0;
  uint64_t transport = 0;  // Of how it uses connections. 0 from a host of 0.7.0 or before.
};

using OutletDigests = std::vector<OutletDigest>;

}  // namespace keel
