// Mappings of files.
#pragma once

#include "kernel/file.h"

namespace keel::kernel {

// The two halves of a private mapping, which holds a copy of the file from `offset` on, and then zeros. If
// the first fails, it has changed nothing. If the second does, it unmaps the pages.
int64_t map_blank(uint64_t address, size_t size, int flags);
int64_t fill_copy(uint64_t start, size_t size, int protection, File& file, uint64_t offset);

}  // namespace keel::kernel
