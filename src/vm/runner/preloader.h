// Loads the rest of a resumed guest's memory before it is touched. Otherwise the first pass over all of it,
// by a collector or for a report, would wait for the disk at every 64 KiB.
//
// The daemon reads while the guest runs, and the runner puts in place what is still not loaded. The guest
// cannot have written that, so it does not matter when it was read.
#pragma once

#include "vm/runner/pager.h"

namespace keel::vm {

class Preloader {
 public:
  using Load = std::function<void(uint32_t page, const Image::Batch&)>;

  Preloader(const AddressSpace& space, const Pager& pager) : space_(space), pager_(pager) {}

  void start(Time now);
  Time due() const { return due_; }
  // Takes a fraction of a millisecond, and never waits for the daemon's reading.
  void step(const Load& load);

 private:
  void take(const Image::Batch& batch, const Load& load);
  void order_next();
  void end();
  Image::Batch* find(PageBatch::State state);

  const AddressSpace& space_;
  const Pager& pager_;
  std::vector<Image::Batch> batches_;
  uint32_t next_ = kFirstGuestPage;  // The first page of the image that has not been ordered.
  Time due_ = Time::max();
  Duration pause_{};
};

}  // namespace keel::vm
