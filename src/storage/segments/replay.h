// Reads the bodies that a replica has logged since the root, and saves what it can if some are damaged.
#pragma once

#include "storage/segments/survey.h"

namespace keel::storage::segments {

enum class Saved : uint8_t {
  nothing,
  tail,   // The end of its log, perhaps with holes. Its images do not lead there.
  holed,  // Its images as they were before the first hole, and all of the log from there.
  all,
};

// Fills the replica's index and log. It changes only that replica's part of the survey, so several may run at
// once. Unless all is saved, the replica's `damage` says why.
Result<Saved> replay(FileSystem& files, Survey& survey, VmId vm);

}  // namespace keel::storage::segments
