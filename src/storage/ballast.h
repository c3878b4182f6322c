// Room that is set aside for a start. After `cp` on XFS a store shares its blocks with the copy, so even to
// write its roots again takes new ones, which a full volume lacks. No copy shares blocks that were never
// written.
#pragma once

#include "storage/data_folder.h"

namespace keel::storage {

class Ballast {
 public:
  explicit Ballast(DataFolder& files) : files_(files) {}

  // For an open store. Takes as much as its roots now call for, if the volume can well spare that.
  Result<> top_up();
  Result<> drop();  // It fails if there is none.

 private:
  DataFolder& files_;
  uint64_t reserved_ = 0;  // The file's size does not show it, as a copy of the file is a hole.
  bool needed_ = true;
};

}  // namespace keel::storage
