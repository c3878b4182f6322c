// Loads the guest's memory from the local image when it is first touched, so that resuming takes the
// same time for any size. The image changes only where this guest has written, and such pages are loaded
// already and never dropped.
#pragma once

#include <vector>

#include "vm/runner/image.h"
#include "vm/runner/mapping.h"

namespace keel::vm {

class Pager {
 public:
  Pager(const Image& image, Mapping& mapping, uint32_t memory_pages);

  // Whether the guest may touch all of these bytes.
  bool addressable(uint64_t address, uint64_t size) const;
  // Makes an addressable page present.
  void load(uint32_t page) {
    if (!loaded_[page / chunk_pages_]) load_chunk(page / chunk_pages_);
  }
  // For pages that a tracker has just taken over. Until then a debugger's or a scanner's read could map
  // zeros in place of one not yet loaded, and the guest would use those without a fault. Linux 6.14 and
  // later also free the page tables that scanning made for such pages: 4 MiB for 2 GiB.
  void drop_unloaded(PageRun run) const;

 private:
  void load_chunk(uint32_t chunk);
  void load_run(PageRun run);

  const Image& image_;
  Mapping& mapping_;
  std::array<PageRun, 2> regions_;  // Below and above the stack's guard.
  uint32_t chunk_pages_;
  std::vector<bool> loaded_;
};

}  // namespace keel::vm
