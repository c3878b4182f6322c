// Tracks memory by scanning while the guest is rewriting whole pages at speed. That takes less than half
// the time of a signal for each page, but gives no twins, and makes even the smallest cut walk the page
// tables. Changing sides costs 70 ns a page, so it goes a step at a time, between cuts.
#pragma once

#include "vm/runner/open_pages.h"

namespace keel::vm {

class BurstTracker {
 public:
  BurstTracker(Scanning* scanning, OpenPages& open, uint32_t memory_pages)
      : scanning_(scanning), open_(open), memory_pages_(memory_pages) {}

  bool active() const { return end_ > kFirstGuestPage; }
  bool tracks(uint32_t page) const { return page < end_; }
  // At least the number of scanned pages written since the last cut. It costs a system call.
  size_t count_written() const;
  // Returns how many of the pages that it sent would not have been hot.
  size_t send_changes(DaemonLink& link, Packer& packer);

  // These are for when the guest has not run since `send_changes`.
  void after_cut(Time now, size_t whole_pages, size_t epoch_pages);
  PageRun step_back();  // Returns the pages that are no longer scanned.
  // When the burst is over, unless a cut shows otherwise.
  Time step_back_due() const { return active() ? burst_until_ : Time::max(); }

 private:
  void move_end(uint32_t end);

  Scanning* scanning_;  // Null: this class does nothing.
  OpenPages& open_;
  uint32_t memory_pages_;
  uint32_t end_ = kFirstGuestPage;
  size_t faults_at_cut_ = 0;
  size_t evidence_ = 0;  // Whole pages in the latest run of fast epochs.
  Time last_cut_;
  Time began_;
  Time burst_until_;
};

}  // namespace keel::vm
