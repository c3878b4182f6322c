// Where a VM without a root keeps its releases' executables: the pages of the state image after the journal.
// They are replicated, copied and exported like any others, and no host holds them in memory.
#pragma once

#include "base/changes.h"
#include "protocol/limits.h"

namespace keel::shelf {

// For the present release, the one before, and one that is being started and may yet fail.
inline constexpr uint32_t kSlots = 3;
inline constexpr uint32_t kSlotPages = limits::kProgram / kPageSize;
static_assert(kSlots * kSlotPages == ImageSizes::kShelfPages);

struct Place {
  uint32_t slot = 0;
  uint32_t bytes = 0;

  uint32_t first_page() const { return ImageSizes::kStatePages + slot * kSlotPages; }
  uint32_t pages() const { return (bytes + kPageSize - 1) / kPageSize; }
  bool valid() const { return slot < kSlots && bytes <= limits::kProgram; }
  bool operator==(const Place&) const = default;
};

// The console's pages and the inbox's tables count too: they follow the shelf, and are treated alike.
inline bool holds(const PatchHeader& header) {
  return header.space == Space::state && header.page >= ImageSizes::kStatePages;
}

// Changes that put up to `pages` pages of `file` in its place, from its page `first` on.
Bytes write(Place place, std::string_view file, uint32_t first = 0, uint32_t pages = kSlotPages);
Bytes erase(Place place);

// Whether the changes are valid, and touch only what an import brings as pages: memory, disk and shelf.
bool importable(std::string_view changes, const ImageSizes& sizes);

}  // namespace keel::shelf
