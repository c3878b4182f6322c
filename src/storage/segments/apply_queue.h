// Applying a checkpoint keeps no output waiting, but it takes the thread on which appends begin and end. So
// applies run in short slices, and that thread's other work goes between them.
#pragma once

#include <deque>
#include <functional>

#include "storage/disk.h"

namespace keel::storage::segments {

// For the core thread. It holds at most one apply of each replica, whose Sequencer keeps the rest in line.
class ApplyQueue {
 public:
  explicit ApplyQueue(Disk& disk) : disk_(disk) {}

  // Runs `apply` later, and never from inside this call. The store was asked for it at `asked_at`.
  void add(Time asked_at, std::function<void()> apply);

 private:
  struct Waiting {
    Time asked_at;
    std::function<void()> apply;
  };

  void run_slice_soon();
  void run_slice();

  Disk& disk_;
  std::deque<Waiting> waiting_;
  bool slicing_ = false;  // A slice is running, or about to.
};

}  // namespace keel::storage::segments
