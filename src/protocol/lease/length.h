// How long a lease a host asks for. A short one finds a death sooner, but turns a stall into a failover. So
// it is short only while nothing has lately been late. None of this affects safety.
#pragma once

#include "protocol/timing.h"

namespace keel {

// Only the simulator changes these, to reach short leases sooner.
struct LeasePolicy {
  Duration proving = 5s;     // A path is young until beats have been answered on it for this long.
  Duration half_life = 10s;  // Of what a delay adds to the lease.
};

// The largest of the values that it was given, each halving as it ages.
class Worst {
 public:
  void note(const LeasePolicy& policy, Duration value, Time now);
  Duration at(const LeasePolicy& policy, Time now) const;

 private:
  Duration value_{};
  Time noted_at_ = kLongAgo;
};

// The round trip that every answer of the last second or so has had, beyond the waits for a beat.
class Distance {
 public:
  void note(Duration round_trip, Time now);
  Duration value() const { return std::min(least_, least_before_); }

 private:
  Duration least_{};  // Since `since_`.
  Duration least_before_{};
  Time since_ = kLongAgo;
};

// How promptly another host has been renewing this one's lease.
class PathRecord {
 public:
  void answered(const LeasePolicy& policy, Time asked_at, Time now);
  void beat(Time now);  // An answer came in a datagram.
  bool beating(Time now) const { return now - beat_at_ <= timing::kLongestLease; }
  bool lacks_only_beats() const;  // Heartbeats have been answered since they stopped.
  Time answered_for() const { return asked_at_; }
  bool proven(const LeasePolicy& policy, Time now) const;
  Duration length(const LeasePolicy& policy, Time now) const;
  // The same, with a memory of about a second. It allows for the distance only once, as that has no tail.
  Duration present_need(Time now) const;
  Duration distance(Time now) const { return beating(now) ? distance_.value() : Duration{}; }

 private:
  Duration length(const LeasePolicy& policy, Duration extra, Time now) const;

  Time asked_at_ = kLongAgo;  // For the latest answer.
  Time beats_since_ = kLongAgo;
  Time beat_at_ = kLongAgo;
  Worst extra_;
  Worst present_extra_;
  Distance distance_;
};

// How late this host's own threads have been. Load shows here before it has delayed any renewal by much.
class Strain {
 public:
  // Each takes the time since the last tick of that thread.
  void note_pulse(const LeasePolicy& policy, Duration since, Time now);
  void note_node(const LeasePolicy& policy, Duration since, Time now);
  Duration length(const LeasePolicy& policy, Time now) const;

 private:
  Worst extra_;
};

}  // namespace keel
