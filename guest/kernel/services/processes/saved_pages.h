// Room for the copies of pages that processes take from each other.
//
// They can be as large as the program's memory, and malloc's heap shrinks only from its top. So they are kept
// in slabs of one frame each, and an empty slab's frame goes back to the runner.
#pragma once

#include <memory>

#include "kernel/services/files/mount.h"

namespace keel::kernel {

// Throws std::bad_alloc.
std::shared_ptr<files::Block> save_page(const files::Block& content);

}  // namespace keel::kernel
