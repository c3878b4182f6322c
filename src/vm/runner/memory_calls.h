// brk, mmap and their kin, with Linux's results.
//
// Zeroing and copying may be cut in the middle, and a guest that is resumed from there makes its call again.
// So each call does those first, and changes the page table only when it cannot be cut any more.
#pragma once

#include "vm/runner/scheduler.h"

namespace keel::vm {

class MemoryCalls {
 public:
  MemoryCalls(Guest& guest, Scheduler& scheduler) : guest_(guest), scheduler_(scheduler) {}

  // The program and the kernel each have a heap.
  int64_t brk(uint64_t end, uint64_t heap_start, uint64_t& heap_end);
  int64_t mmap(uint64_t address, uint64_t size, uint64_t protection, uint64_t flags);
  int64_t munmap(uint64_t address, uint64_t size);
  int64_t mprotect(uint64_t address, uint64_t size, uint64_t protection);
  int64_t mremap(uint64_t address, uint64_t size, uint64_t new_size, uint64_t flags, uint64_t target);
  int64_t madvise(uint64_t address, uint64_t size, uint64_t advice);
  // For msync and mlock, which have nothing to do but check their pages.
  int64_t check_mapped(uint64_t address, uint64_t size) const;

  // Does what a call left for after its return. The guest must not run before this.
  void finish() {
    if (!guest_.state.being_freed.empty()) free_frames();
  }

 private:
  bool affordable(PageRun run) const;
  int64_t refuse_vast(uint64_t size);
  bool may_replace(PageRun run) const;
  bool raise_frame(PageRun among, uint32_t floor);
  std::optional<PageRun> find_place(uint32_t count, bool sparse);
  template <class Use>
  void for_each_in_image(PageRun run, Use use);
  void zero(PageRun run);
  void copy(PageRun from, uint32_t to);
  void map(PageRun run, uint32_t kind);
  bool unmap(PageRun run);
  void free_frames();
  uint32_t frames_to_copy(PageRun from, uint32_t to);
  int64_t move(PageRun from, PageRun to, uint32_t kind);
  void free_if_blank(uint32_t page);
  int64_t discard(PageRun run, bool shared);

  Guest& guest_;
  Scheduler& scheduler_;
  Memory& memory_ = guest_.memory;
  const AddressSpace& space_ = memory_.space();
  bool refused_vast_ = false;
};

}  // namespace keel::vm
