// A kind (vm/layout.h) for each page of the address space.
#pragma once

#include <map>

#include "vm/layout.h"

namespace keel::kernel {

class PageKinds {
 public:
  bool empty() const { return starts_.empty(); }
  size_t regions() const { return starts_.size(); }  // With the gaps between them.
  size_t mapped_regions() const { return starts_.size() - gaps_; }

  // The longest run of one kind around the page.
  vm::Region at(uint32_t page) const {
    const auto next = starts_.upper_bound(page);
    const uint32_t end = next == starts_.end() ? UINT32_MAX : next->first;
    if (next == starts_.begin()) return {{0, end}};
    return {{std::prev(next)->first, end}, std::prev(next)->second};
  }

  void set(vm::PageRun run, uint32_t kind) {
    if (run.empty()) return;
    const uint32_t after = at(run.end).kind;
    for (auto start = starts_.lower_bound(run.first); start != starts_.end() && start->first <= run.end;) {
      gaps_ -= start->second == vm::kUnmapped ? 1 : 0;
      start = starts_.erase(start);
    }
    if (at(run.first).kind != kind) add(run.first, kind);
    if (after != kind) add(run.end, after);
  }

 private:
  void add(uint32_t start, uint32_t kind) {
    starts_[start] = kind;
    gaps_ += kind == vm::kUnmapped ? 1 : 0;
  }

  size_t gaps_ = 0;
  std::map<uint32_t, uint32_t> starts_;  // Each kind lasts until the next. Before the first, none is mapped.
};

// Calls `use` with each region that `region_at` gives within the run, cut to fit. `use` may change them.
template <class RegionAt, class Use>
void for_each_region(vm::PageRun run, RegionAt region_at, Use use) {
  while (!run.empty()) {
    vm::Region region = region_at(run.first);
    region.pages = region.pages.within(run);
    run.first = region.pages.end;
    use(region);
  }
}

}  // namespace keel::kernel
