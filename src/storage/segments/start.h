// Opens the store: reads the root, follows the log from there, and records any damage. A crash at any step
// leaves it to be done again.
#pragma once

#include "storage/segments/contents.h"

namespace keel::storage::segments {

struct Started {
  Contents contents;
  OpenPool pool;
  OpenLog log;
  stored::Root root;
};

Result<Started> start(FileSystem& files, Workers& workers, const Settings& settings, uint64_t random);

bool is_segment_store_file(std::string_view name);

}  // namespace keel::storage::segments
