// Mappings of files.
#pragma once

#include "kernel/file.h"

namespace keel::kernel {

// Like mmap, for a private mapping: it holds a copy of `file_bytes` from `offset` on, and then zeros.
int64_t map_copy(uint64_t address, size_t size, int protection, int flags, File& file, uint64_t offset,
                 size_t file_bytes);

// The two halves of that. If the first fails, it has changed nothing. If the second does, it unmaps the
// pages.
int64_t map_blank(uint64_t address, size_t size, int flags);
int64_t fill_copy(uint64_t start, size_t size, int protection, File& file, uint64_t offset,
                  size_t file_bytes);

}  // namespace keel::kernel
