// The bookkeeping behind brk, mmap and munmap.
#pragma once

#include <optional>

#include "vm/layout.h"

namespace keel::vm {

uint32_t longest_free_run(const FreePages& free);
bool all_free(const FreePages& free, PageRun run);
// The highest free place for `count` pages, which leaves the heap the most room to grow.
std::optional<PageRun> find_free(const FreePages& free, uint32_t count);
// Marks pages as free or used, whatever they were. False, and no change, if that needs too many runs.
bool mark(FreePages& free, PageRun run, bool as_free);

}  // namespace keel::vm
