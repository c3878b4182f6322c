// mmap and its kin in a VM with a root. The runner does the work for pages that no other process maps. For
// the rest, only the process's own record changes.
#pragma once

#include "kernel/services/files/disk_file.h"

namespace keel::kernel {

// mmap, once the file has been checked.
int64_t map_pages(uint64_t address, size_t size, int protection, int flags, DiskFile* file = nullptr,
                  uint64_t offset = 0);

}  // namespace keel::kernel
