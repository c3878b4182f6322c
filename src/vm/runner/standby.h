// Loads the memory of a guest that still runs on another host, so that after a planned move it waits for
// none. The image changes meanwhile, so this goes in rounds, and each begins by forgetting what has changed.
//
// Whatever the pager knows of a page is right, or else the page has its mark in PageDesk::changed. So marks
// are cleared only while no batch is under way that could bring older bytes.
#pragma once

#include "vm/runner/batches.h"

namespace keel::vm {

class Standby {
 public:
  Standby(const Image& image, const AddressSpace& space, Pager& pager, Batches& batches)
      : image_(image), space_(space), pager_(pager), batches_(batches) {}

  // Does a little of that if the daemon wants it, and says when to go on.
  Time step();
  // For when the image stands still, and the page table has been read. The pager then has only what is right.
  void end();

 private:
  void begin_round();
  void forget_changes();
  void read_loans();
  uint32_t place_of(uint32_t page) const;

  const Image& image_;
  const AddressSpace& space_;
  Pager& pager_;
  Batches& batches_;
  uint32_t rounds_ = 0;
  uint32_t next_ = UINT32_MAX;       // All of the image before this page has been ordered in this round.
  std::vector<uint32_t> borrowers_;  // As in the page table, when this round began.
  Time next_round_;
};

}  // namespace keel::vm
