#pragma once

#include <filesystem>

#include "base/result.h"

namespace keel::cluster {

// Makes the directory `copy` equal to `source`, keeping holes, and writing only what differs. A first call
// may run while the source changes, and fail for that; it leaves a second call little to do.
Result<> mirror(const std::filesystem::path& source, const std::filesystem::path& copy);

}  // namespace keel::cluster
