// Every connection's next deadline, in a tournament tree. It is one dense array, so that a change writes to a
// few pages that all connections share. A heap or a tree of nodes would write to other connections' pages.
#pragma once

#include <span>
#include <vector>

#include "tcp/commons.h"

namespace keel::tcp {

class ControlBlock;

class Timetable {
 public:
  using Slot = uint32_t;

  explicit Timetable(std::pmr::memory_resource* memory) : blocks_(memory), free_(memory), tree_(memory) {}

  Slot add(ControlBlock& block);  // Only this allocates. If it throws, nothing has changed.
  void remove(Slot slot);
  void set(Slot slot, Time deadline);

  Time earliest() const { return tree_.empty() ? kNoDeadline : tree_[1]; }
  ControlBlock& take_earliest();  // It then has no deadline.

  std::span<ControlBlock* const> blocks() const { return blocks_; }  // A free slot's is null.

 private:
  void grow();

  std::pmr::vector<ControlBlock*> blocks_;
  std::pmr::vector<Slot> free_;
  // Entry i is the earlier of 2i and 2i + 1. The second half has one for each slot.
  std::pmr::vector<Time> tree_;
};

}  // namespace keel::tcp
