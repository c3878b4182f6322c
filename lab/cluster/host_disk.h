// A local cluster is its hosts' operator, and their block devices too.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace keel::cluster {

// Runs what an operator would before a host starts: `keeld init-disk` if `data` is missing, and `keeld
// adopt-disk` if told to, or if it is a copy with no replica in it. Anything else is for the daemon to judge.
Result<> prepare_disk(const std::filesystem::path& data, bool adopt);

// Gives `copy` the place of the store in `original`, if that has one. A snapshot of a block device keeps its
// folder's inode and birth time, so no daemon can tell it from the original. Copied files must be made to
// lie.
Result<> pass_for_block_copy(const std::filesystem::path& copy, const std::filesystem::path& original);

}  // namespace keel::cluster
