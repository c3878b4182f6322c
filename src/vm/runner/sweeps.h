// Notices where a guest writes page after page, as a runtime does when it allocates. Opening the next pages
// together costs a fifth of what their faults would.
#pragma once

#include "vm/layout.h"

namespace keel::vm {

class Sweeps {
 public:
  // The pages to open for a write fault at the first of `most`.
  PageRun fault_in(PageRun most) {
    auto* sweep = std::ranges::find(sweeps_, most.first, &Sweep::next);
    if (sweep == sweeps_.end()) *--sweep = {};
    const PageRun run = most.within({most.first, most.first + sweep->step});
    *sweep = {run.end, std::min(sweep->step * kGrowth, kLongestStep)};
    std::rotate(sweeps_.begin(), sweep, sweep + 1);
    return run;
  }

 private:
  static constexpr uint32_t kGrowth = 3;
  static constexpr uint32_t kLongestStep = 16;

  struct Sweep {
    uint32_t next = 0;
    uint32_t step = 1;
  };

  std::array<Sweep, 32> sweeps_;  // The latest first. Each thread may have its own.
};

}  // namespace keel::vm
