// What this host knows of the health of others.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/flow/link.h"
#include "protocol/lease/chart.h"
#include "protocol/timing.h"
#include "protocol/wire/messages.h"

namespace keel {

// A copy of what lease/pulse.h knows of another host, at most a tick old.
struct PulseStatus {
  Life life;
  bool lapsed = false;  // It has been silent for longer than its lease allows, or that life has ended.
  bool ended = false;
  Duration length{};  // Of the latest such grant.
  // What it has granted to this host.
  uint64_t held_term = 0;
  Time held_until = kLongAgo;
  Condition condition = Condition::unknown;
};

struct Peer {
  bool silent(Time now) const { return now - heard_at > timing::kSilence; }
  // It is heard from, but data sent to it does not arrive.
  bool data_hangs(Time now) const {
    return !silent(now) && probed_since && now - *probed_since > timing::kSilence;
  }
  // A holder that cannot hear a replica, or get data to it, stops renewing its lease there. That is how a
  // host that sends but cannot receive, or whose data path hangs, loses its VMs. To be heard from is not
  // enough: on a bad link that may be the replica's search for this very holder.
  bool deserves_renewal(Time now) const { return !silent(now) && !data_hangs(now) && !link.overdue(now); }
  void learn(Life newer, bool declared_lost = false) {
    if (newer >= life) lost = declared_lost || (lost && newer == life);
    life = std::max(life, newer);
  }

  Time heard_at = kLongAgo;
  std::optional<Time> probed_since;                      // Data sent to it has gone unanswered since then.
  std::pair<Life, Time> latest_heartbeat{{}, kLongAgo};  // Its sender's life, and when it was sent.
  Time answered = kLongAgo;  // When the latest heartbeat that it answered was sent.
  bool able = false;         // This and the next five are from that answer.
  std::vector<std::string> reachable_outlets;
  bool lease_store_reachable = false;
  bool disk_stalled = false;
  std::vector<HostId> heard_hosts;
  std::vector<HostDelay> delays;
  Life life;          // The newest that this host knows of.
  bool lost = false;  // That one is an operator's declaration.
  PulseStatus pulse;
  bool outlets_in_reach = false;  // This host reaches all that it may use. Looked at only while it ails.
  ClockReading clock;             // These two are from the answer to the heartbeat of `answered`.
  uint64_t memory_offered = 0;
  Link link;
};

using Peers = std::map<HostId, Peer>;

}  // namespace keel
