// How promptly another host answers this one, whatever is wrong between them: delay, loss, or large packets
// that vanish. Neither heartbeats nor soundings wait for a disk or behind other flows, so load hardly shows.
#pragma once

#include <vector>

#include "protocol/timing.h"

namespace keel {

class Link {
 public:
  // Each of these comes once for each heartbeat, while this host has an interest in the other.
  void sample(Time now);
  void heartbeat_sent(Time now);
  bool sounds(Time now, bool eagerly);  // Whether to send a Sounding, which it then expects an echo of.

  void heartbeat_answered(Time sent_at, Time now);
  void echoed(Time sent_at, Time now);
  void end_heartbeats() { heartbeats_.clear(); }
  void excuse();  // This host has stalled, so what it waits for may have come long ago.

  Duration delay(Time now) const;            // How long answers take at present.
  Duration usual() const { return usual_; }  // The same, over the last half second or so.
  Duration lasting(Time now) const { return std::min(delay(now), usual_); }
  // A heartbeat has gone unanswered for much longer than the distance explains.
  bool overdue(Time now) const;
  Time echoed_at() const { return echoed_at_; }
  // The quickest heartbeat of the last second, which is the least that any answer can take.
  Duration round_trip() const;

 private:
  // When each was sent, oldest first.
  std::vector<Time> heartbeats_;
  std::vector<Time> soundings_;
  std::vector<Duration> round_trips_;
  Time sounded_at_ = kLongAgo;
  Time echoed_at_ = kLongAgo;
  Duration latest_echo_{};
  Duration usual_{};
};

}  // namespace keel
