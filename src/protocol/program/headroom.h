// How many requests an HTTP service may have open. Such a program accepts whatever it is offered, and spends
// a thread or a goroutine on each, so only the host can keep a backlog from using up its memory.
//
// Only a reply shows that a request's whole cost has been seen, so open requests have a window that replies
// widen, as in TCP's slow start. They must also be matched by as much free memory as they cost, which leaves
// a collector room to double its heap. Replies say nothing sure of later requests, so they never widen it
// past a bound that follows from the VM's memory alone, and those that have yet to reach a swap must be
// covered by what is really free. Silence says even less: a handler may be asleep, with its memory yet to
// take. But a dormant program has no sleepers, so its requests are at rest and make way for more. So do
// long polls, once some have ended and shown that they take little.
// journal/waiting-work.md and journal/sleeping-handlers-ended-a-service.md have the reasons.
#pragma once

#include "protocol/devices/inbox.h"

namespace keel {

class Headroom {
 public:
  // What is known of the present program. It is stored, since a failover may come at the worst time.
  struct Measure {
    uint64_t peak = 0;     // The most requests that it has had open in the present crowd.
    uint64_t spent = 0;    // The memory that it took until all of those were paid for.
    uint64_t dearest = 0;  // The most that a request cost in an earlier crowd, whose heap it has kept.
    uint64_t replies = 0;  // In the present crowd, up to twice its peak.
    uint64_t highest = 0;  // The most that a request has cost at any moment of the present crowd.

    // How many of the peak have shown their cost. Doubling up to a peak takes as many replies as its own.
    uint64_t paid() const { return replies / 2; }
    bool operator==(const Measure&) const = default;
  };

  struct Sample {
    uint64_t free_bytes = 0;
    uint64_t untaken = 0;  // Requests that the guest has been given, and the journal does not have yet.
    uint64_t replies = 0;  // Since the last sample.
    bool dormant = false;  // As in Vitals.
  };

  explicit Headroom(Journal& journal);

  void reset();  // For a new program.
  // Call it once an epoch is in the journal, and before `admits`.
  void observe(const Sample& sample, Time now);
  bool admits(const Demand& demand, uint64_t memory_bytes, Time now);
  // The tickets of requests that have been open for a second. They may be waiting for one that is behind
  // them.
  const std::vector<uint64_t>& silent() const { return silent_; }
  // How many requests that are unlike the silent ones may be open besides those that it admits.
  size_t most_out_of_turn(uint64_t memory_bytes) const;

 private:
  struct OldestSwap {
    uint64_t number = 0;
    Time since;
  };

  uint64_t cost_each(uint64_t payers) const;
  void note_ended(Time now);
  void watch_silence(bool dormant, Time now);
  // Nothing if all the program's outlets are stalled.
  std::optional<uint64_t> swaps_at_stalled_outlets(Time now) const;

  Journal& journal_;
  Measure measure_;
  Measure stored_;
  uint64_t window_;
  bool window_full_ = false;             // It has refused the request that is next in line.
  std::map<uint64_t, Time> open_since_;  // By ticket. Set back for those that are known to be at rest.
  std::map<std::string, OldestSwap> oldest_swaps_;  // By outlet, for those that have one open.
  std::vector<uint64_t> silent_;
  uint64_t parked_ = 0;   // Of the silent requests, those that are too old to be at work.
  uint64_t vouched_ = 0;  // So many silent requests are at rest, since as many have ended cheaply.
  Time doubted_at_{};     // The last time that memory was short, or an outlet stalled.
  uint64_t swaps_ = 0;    // Issued, in all.
  Time swapped_at_{};
  Time poll_ended_at_{};
  Time replied_at_{};
  Time silent_ended_at_{};
  Time oldest_since_{};        // Of the open requests.
  uint64_t memory_bytes_ = 0;  // As `admits` was last told.
  std::optional<uint64_t> free_;
  Time crowded_at_{};             // When over half of the peak was last open.
  std::optional<Time> moved_at_;  // The last reply or widening, or the last time that no reply was due.
};

}  // namespace keel
