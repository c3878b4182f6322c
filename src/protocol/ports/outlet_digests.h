#pragma once

#include <string>
#include <vector>

namespace keel {

// Two hosts have the same one if they would send the same requests to the same place, on the same terms.
struct OutletDigest {
  std::string outlet;
  uint64_t digest = 0;
};

using OutletDigests = std::vector<OutletDigest>;

}  // namespace keel
