// Loads the rest of a resumed guest's memory before it is touched. Otherwise the first pass over all of it,
// by a collector or for a report, would wait for the disk at every 64 KiB.
//
// The daemon reads while the guest runs, and the runner puts in place what is still not loaded. The guest
// cannot have written that, so it does not matter when it was read.
#pragma once

#include "vm/runner/batches.h"

namespace keel::vm {

class Preloader {
 public:
  using Load = Batches::Load;

  Preloader(const AddressSpace& space, const Pager& pager, Batches& batches)
      : space_(space), pager_(pager), batches_(batches) {}

  void start(Time now);
  Time due() const { return due_; }
  // Takes a fraction of a millisecond, and never waits for the daemon's reading.
  void step(const Load& load);
  // Loads the page if only the image has it. A guest that faults again and again is making such a pass
  // already, and gets the rest at full speed.
  void on_fault(uint32_t place, const Load& load);

 private:
  void order_after(uint32_t place);

  const AddressSpace& space_;
  const Pager& pager_;
  Batches& batches_;
  uint32_t next_ = kFirstGuestPage;  // All of the image before this page has been ordered.
  Time due_ = Time::max();
  Duration pause_{};
  uint32_t recent_faults_ = 0;
  Time served_at_;  // The last of those.
};

}  // namespace keel::vm
