// Who may add to the queue of a disk that is the limit. An output waits for all that is in it, so sweeps then
// take one of the log's places in flight, and both stand back until a hurried frame is acknowledged.
#pragma once

#include <deque>
#include <functional>

#include "storage/segments/pool.h"

namespace keel::storage::segments {

// For the core thread.
class RightOfWay {
 public:
  RightOfWay(const Pool& pool, size_t places) : pool_(pool), places_(places) {}

  void hurried_began(uint64_t bytes);
  void hurried_ended() { --hurried_; }

  // How many plain frames may be written at once now.
  size_t plain_places() const;
  void plain_began() { passed_ = 0; }

  // `begin` starts a sweep's write. It is called by some later `let_sweeps_go`.
  void queue_sweep(std::function<void()> begin) { sweeps_waiting_.push_back(std::move(begin)); }
  void let_sweeps_go();
  void sweep_ended() { --sweeps_; }

 private:
  bool must_stand_back() const;

  const Pool& pool_;
  const size_t places_;
  size_t hurried_ = 0;   // Not yet acknowledged.
  size_t sweeps_ = 0;    // Being written.
  uint64_t passed_ = 0;  // The hurried bytes since a plain frame began.
  std::deque<std::function<void()>> sweeps_waiting_;
};

}  // namespace keel::storage::segments
