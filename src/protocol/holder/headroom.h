// How many requests an HTTP service may have open. Such a program accepts whatever it is offered, and spends
// a thread or a goroutine on each, so only the host can keep a backlog from using up its memory.
//
// The rule is that open requests must be matched by as much free memory as they cost, which leaves a
// collector room to double its heap. Their cost is a guess, or what they have been seen to take if that is
// more. journal/waiting-work.md has the reasons.
#pragma once

#include "protocol/devices/inbox.h"

namespace keel {

class Headroom {
 public:
  // What is known of the present program. It is stored, since a failover may come at the worst time.
  struct Measure {
    uint64_t peak = 0;     // The most requests that it has had open in the present crowd.
    uint64_t spent = 0;    // The memory that it took on the way there.
    uint64_t dearest = 0;  // The most that a request cost in an earlier crowd, whose heap it may have kept.
  };

  explicit Headroom(Journal& journal);

  void reset();  // For a new program.
  // Call it once an epoch is in the journal, and before `admits`. `replied` is for an epoch with replies.
  void observe(const Vitals& vitals, Duration cpu_time, bool replied, Time now);
  bool admits(const Demand& demand, Time now);

 private:
  uint64_t cost_each(uint64_t payers) const;
  bool waits_for_requests(Time now) const;

  Journal& journal_;
  Measure measure_;
  // The peak whose cost has been seen whole. At most twice as many may be open, so that a cost is seen before
  // it has been paid many times.
  uint64_t settled_;
  std::optional<uint64_t> free_;
  // Memory is watched by the guest's processor time, since a starved guest's stands still whatever it needs.
  Duration worked_{};
  Duration cpu_time_{};           // Of the present machine.
  uint64_t steady_free_ = 0;      // The peak has stood, and free memory has stayed near this,
  Duration steady_since_{};       // since then.
  Duration climbing_until_{};     // Memory that goes before then is put down to the peak.
  std::optional<Time> moved_at_;  // The last reply, or the last time that none was due.
};

}  // namespace keel
