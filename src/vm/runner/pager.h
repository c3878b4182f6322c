// Loads the guest's memory from the local image when it is first touched, so that resuming takes the
// same time for any size. The image changes only where this guest has written, and such pages are loaded
// already and never dropped.
//
// Each frame of the image is attached at one place in this process: at its direct address, or at the sparse
// address that has borrowed it. So the process never needs more address space than the VM has memory.
#pragma once

#include <vector>

#include "vm/runner/image.h"
#include "vm/runner/mapping.h"

namespace keel::vm {

class Pager {
 public:
  Pager(const Image& image, const AddressSpace& space, Mapping& mapping);

  // Whether a page of the image is present at the guest's page `place`.
  bool present(uint32_t page, uint32_t place) const {
    return loaded_[page / chunk_pages_] && place_of(page) == place;
  }
  // Whether a page that is not present is known to hold zeros.
  bool blank(uint32_t page) const { return !loaded_[page / chunk_pages_] && blank_[page / Image::kMaxRead]; }
  // Whether only the image knows what a page holds.
  bool lacks(uint32_t page) const { return !loaded_[page / chunk_pages_] && !blank_[page / Image::kMaxRead]; }
  // Makes a page present. Returns the guest's pages that need their protections applied, if any.
  PageRun load(uint32_t page, uint32_t place, const Image::Batch& at_hand = {});
  // Makes a whole frame present from `place` on, as zeros, whatever it held.
  void load_zeros(PageRun frame, uint32_t place);

  // For an aligned run of the image that the daemon has found to be zeros.
  void note_zeros(PageRun run);

  // These two are for before the guest has run, and undo loading that the image has overtaken.
  void forget(uint32_t page);  // With all that was loaded together with it.
  // Unless the frame is attached at `place`, forgets it, so that it can be loaded there.
  void expect_at(PageRun frame, uint32_t place);

  // The parts of a run of the guest's pages that are attached, and the parts of such a part that are present.
  std::vector<PageRun> attached(PageRun places) const;
  std::vector<PageRun> present(PageRun places) const;

  // For direct pages that a tracker has just taken over. Until then a debugger's or a scanner's read could
  // map zeros in place of one not yet loaded, and the guest would use those without a fault. Linux 6.14 and
  // later also free the page tables that scanning made for such pages: 4 MiB for 2 GiB.
  void drop_unloaded(PageRun run) const;

 private:
  uint32_t place_of(uint32_t page) const {
    return page + displacements_[page >> std::countr_zero(space_.frame_size())];
  }
  void attach(PageRun places);
  void move(PageRun frame, uint32_t place);
  void load_run(PageRun run, const Image::Batch& at_hand);

  const Image& image_;
  const AddressSpace& space_;
  Mapping& mapping_;
  uint32_t chunk_pages_;  // Loaded together. It divides a frame.
  std::vector<bool> loaded_;
  std::vector<bool> blank_;  // For each kMaxRead pages, whether the daemon has said that they are zeros.
  std::span<uint32_t> displacements_;  // For each frame, from its place in the image to where it is attached.
};

}  // namespace keel::vm
