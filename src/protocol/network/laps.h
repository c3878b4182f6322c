// The age of a packet that an edge has kept.
//
// TCP takes an old segment for a new one once its numbers have come round, which takes 4 GiB. A wire loses it
// long before, but an edge keeps packets for as long as the VM may be paused. So age is counted in laps of
// the VM's own traffic. The count is in its state, and edges hear only one that has committed. So it holds
// across failovers, and for an edge that has missed any number of announcements.
#pragma once

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/state/journal.h"

namespace keel::network {

// Hosts of 0.7.0 count none.
inline constexpr uint64_t kUnknownLap = 0;

// Whether a packet that reached an edge in one lap may reach the guest in another.
inline bool is_recent(uint64_t arrival, uint64_t now) {
  constexpr uint64_t kLapsOfLife = 4;
  return arrival != kUnknownLap && arrival <= now && now - arrival < kLapsOfLife;
}

class Laps {
 public:
  static constexpr size_t kBytes = 256 * MiB;  // Both ways.
  static constexpr Duration kTime = 5s;

  explicit Laps(Journal& journal);

  uint64_t committed() const { return committed_; }
  void count(size_t bytes) { bytes_ += bytes; }
  bool is_full() const { return bytes_ >= kBytes; }
  // For an epoch with packets, so a guest that stands still ends no lap. If true, call `note_committed` in
  // time.
  bool end_if_due(Time now);
  void note_committed() { committed_ = recorded_; }

 private:
  Journal& journal_;
  uint64_t recorded_;
  uint64_t committed_;
  size_t bytes_ = 0;
  Time began_ = kLongAgo;  // What an earlier holder had counted is not known, so its lap ends at once.
};

}  // namespace keel::network
