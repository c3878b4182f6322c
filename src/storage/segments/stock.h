// What the replicas hold and owe, as running sums. The sweeper looks at these after every frame, and most
// frames change few of a host's replicas.
#pragma once

#include "storage/segments/contents.h"

namespace keel::storage::segments {

// For the core thread.
class Stock {
 public:
  // All but the first are in bytes.
  struct Counts {
    uint64_t pages = 0;
    uint64_t leaves = 0;
    uint64_t owed = 0;       // The most that a sweep must write.
    uint64_t memory = 0;     // That the indexes take.
    uint64_t unapplied = 0;  // Of logged checkpoints.

    bool operator==(const Counts&) const = default;
  };

  explicit Stock(const Contents& contents);

  // Must follow or just precede each change to a replica's log or index, and its creation and removal.
  void note_change(VmId vm) { changed_.push_back(vm); }
  void update();

  // As of the last `update`.
  const Counts& totals() const { return totals_; }
  uint64_t largest() const { return largest_; }  // The greatest `size_of` a replica.

  static uint64_t size_of(const Held& held) { return held.index->pages() * kPageSize + held.unswept; }

 private:
  struct Counted {
    Counts counts;
    uint64_t size = 0;
  };

  Counted count(VmId vm) const;

  const Contents& contents_;
  std::vector<VmId> changed_;
  std::map<VmId, Counted> counted_;
  Counts totals_;
  uint64_t largest_ = 0;
};

}  // namespace keel::storage::segments
