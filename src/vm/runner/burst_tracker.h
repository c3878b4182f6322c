// Tracks memory by scanning while the guest is rewriting whole pages at speed. That takes less than half
// the time of a signal for each page, but gives no twins, and makes even the smallest cut walk the page
// tables. Changing sides costs 70 ns a page, so it goes a step at a time, between cuts.
#pragma once

#include "vm/runner/open_pages.h"
#include "vm/runner/pager.h"

namespace keel::vm {

class BurstTracker {
 public:
  BurstTracker(Mapping& mapping, const Pager& pager, OpenPages& open, uint32_t memory_pages)
      : mapping_(mapping),
        scanning_(mapping.scanning()),
        pager_(pager),
        open_(open),
        memory_pages_(memory_pages) {}

  bool active() const { return end_ > kFirstGuestPage; }
  bool tracks(uint32_t page) const { return page < end_; }
  // At least the number of scanned pages written since the last cut. It costs a system call.
  size_t count_written() const;
  // Returns how many of the pages that it sent would not have been hot.
  size_t send_changes(DaemonLink& link, Packer& packer, const ContentAt& content_at);

  // These are for when the guest has not run since `send_changes`. It was `held` for so long in that epoch.
  void after_cut(Time now, Duration held, size_t whole_pages, size_t epoch_pages);
  void step_back();
  // When the burst is over, unless a cut shows otherwise.
  Time step_back_due() const { return active() ? burst_until_ : Time::max(); }

 private:
  void move_end(uint32_t end);

  Mapping& mapping_;
  Scanning* scanning_;  // Null: this class does nothing.
  const Pager& pager_;
  OpenPages& open_;
  uint32_t memory_pages_;
  uint32_t end_ = kFirstGuestPage;
  size_t faults_at_cut_ = 0;
  size_t evidence_ = 0;  // Whole pages in the latest run of fast epochs.
  size_t unheld_pages_ = 0;
  Time cut_began_;  // The last one.
  Time cut_ended_;
  Time began_;
  Time burst_until_;
};

}  // namespace keel::vm
