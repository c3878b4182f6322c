// The names of all the copies that a disk has had, in one sparse file of its hidden folder.
//
// The file is a series of hash tables, each with twice the blocks of the one before. A name is in the first
// table in which its block had room, so none ever moves, and a search reads one block of each.
#pragma once

#include "files/copy_steps.h"
#include "files/volume.h"

namespace keel::files {

// The contents of the copy that was made for this request, if one was.
std::optional<uint64_t> find_copy_name(Volume& volume, uint64_t request);
// Only within a transaction, and for a request that has none.
void add_copy_name(Volume& volume, CopyName name);

}  // namespace keel::files
