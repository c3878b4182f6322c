#include "tcp/timetable.h"

#include "base/result.h"

namespace keel::tcp {

void Timetable::grow() {
  const size_t before = blocks_.size();
  const size_t slots = std::max<size_t>(2 * before, 16);
  blocks_.reserve(slots);
  free_.reserve(slots);
  std::pmr::vector<Time> tree(2 * slots, kNoDeadline, tree_.get_allocator());
  std::copy_n(tree_.data() + before, before, tree.data() + slots);
  for (size_t entry = slots - 1; entry > 0; --entry)
    tree[entry] = std::min(tree[2 * entry], tree[2 * entry + 1]);
  tree_.swap(tree);
  blocks_.resize(slots);
  for (size_t slot = slots; slot > before; --slot) free_.push_back(slot - 1);
}

Timetable::Slot Timetable::add(ControlBlock& block) {
  if (free_.empty()) grow();
  const Slot slot = free_.back();
  free_.pop_back();
  blocks_[slot] = &block;
  return slot;
}

void Timetable::remove(Slot slot) {
  set(slot, kNoDeadline);
  blocks_[slot] = nullptr;
  free_.push_back(slot);
}

void Timetable::set(Slot slot, Time deadline) {
  for (size_t entry = blocks_.size() + slot; entry > 0 && tree_[entry] != deadline; entry /= 2) {
    tree_[entry] = deadline;
    deadline = std::min(deadline, tree_[entry ^ 1]);
  }
}

ControlBlock& Timetable::take_earliest() {
  KEEL_ASSERT(earliest() != kNoDeadline);
  size_t entry = 1;
  while (entry < blocks_.size()) entry = tree_[2 * entry] == tree_[entry] ? 2 * entry : 2 * entry + 1;
  const Slot slot = entry - blocks_.size();
  set(slot, kNoDeadline);
  return *blocks_[slot];
}

}  // namespace keel::tcp
