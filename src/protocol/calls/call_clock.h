// Bounds the age of a VM's calls across its holders, with no wall clock.
//
// The state has an anchor: a time of this clock, and for each member a reading of its monotonic clock from
// before that time. A later holder that can read any of those clocks knows how much time has passed at most.
// A reading includes the time for which its machine was suspended. A machine may not know of that, so of
// the readings that were fresh in the anchor, the one that shows the most time counts.
// An anchor is written, and read, only with fresh readings from a majority, so the two have a member in
// common. The clocks' rates differ by far less than the half of a key's lifetime that is left unused.
#pragma once

#include "protocol/context.h"
#include "protocol/state/journal.h"

namespace keel {

class CallClock {
 public:
  CallClock(Context& context, const VmRecord& record, Journal& journal)
      : context_(context), record_(record), journal_(journal), began_(context.now()) {}

  bool is_set() const { return zero_.has_value(); }
  bool hears_majority() const;  // Whether it has fresh readings of most members' clocks.
  // From the anchor. False if each of its clocks has been reset, or is of a host that has not answered.
  bool try_to_set();
  void start_afresh();  // It begins a new series.

  // The rest need it to be set.
  uint32_t series() const { return series_; }  // Only times of the same one can be compared. Never 0.
  Time host_time(Duration time) const { return zero_.value() + time - context_.ports.clock.slept(); }
  // The time now, for the state. It records an anchor if that needs one, so it must hear a majority.
  Duration stamp();
  void follow_members();

 private:
  bool has_fresh_reading(const HostId& host) const;
  void renew_anchor();

  Context& context_;
  const VmRecord& record_;
  Journal& journal_;
  const Time began_;
  std::optional<Time> zero_;  // As a reading of this host's clock.
  uint32_t series_ = 0;
  Time anchored_at_ = kLongAgo;
  std::vector<uint64_t> anchored_clocks_;  // Those whose readings were fresh.
};

}  // namespace keel
