// One host's chart of another's health, kept from the beats between them.
//
// Beats come from a thread that has no other work, so a host that is only busy sends them on time. They are
// missing or late if its link loses or queues packets, if it cannot receive, or if its whole daemon is being
// starved. Silence alone is left to the lease. None of this affects safety.
#pragma once

#include <optional>

#include "protocol/timing.h"
#include "protocol/wire/messages.h"

namespace keel {

enum class Condition : uint8_t {
  unknown,  // Its beats have lately been irregular or absent, and it is not to blame for that.
  well,
  ailing,  // They are irregular, and those of most other hosts are not.
  sick,    // That has gone on for long enough to take its VMs away.
};

class Chart {
 public:
  void heard(const Beat& beat, Time now);

  // These two come in turn, at each tick of the pulse. `answered` is when this host sent the latest beat that
  // the other has answered.
  void examine(Time answered, Time now);
  void judge(bool others_are_well, Time now);

  bool in_touch(Time now) const { return now - heard_at_ < timing::kLongestLease; }
  bool has_just_gone(Time now) const {
    return now - heard_at_ > 4 * timing::kBeat && now - heard_at_ < timing::kStall;
  }
  Condition condition(Time now) const;
  // A host that ails asks for long leases, which a takeover would have to wait out.
  Duration longest_lease(Time now) const;

 private:
  // What the beats of one tick show.
  struct Signs {
    int64_t missed = 0;
    bool late = false;
    bool excused = false;
    bool loaded = false;
  };

  bool answers_late(Time answered, Time now);

  Time heard_at_ = kLongAgo;
  Time sent_at_ = kLongAgo;            // Of that beat, by the other host's clock.
  std::optional<Signs> signs_;         // If any beat has come since the last tick.
  std::optional<Duration> usual_age_;  // Of its latest answer.
  Time irregular_at_ = kLongAgo;

  int64_t blame_ = 0;
  Time blamed_since_;
  Time blamed_at_;
};

// Whether this host's own link carries so much that load could explain late beats.
class LinkLoad {
 public:
  // A link that returns a sounding within this time is faster than the least rate that counts as load.
  static constexpr Duration kRoomySounding = 24ms;

  void carried(uint64_t bytes, Time now);
  bool heavy(Time now) const { return now < heavy_until_; }

 private:
  Time heavy_until_ = kLongAgo;
};

// A gap this long between two beats means that one was lost, or that the pulse's thread did not run.
inline constexpr Duration kMissedBeat = 2 * timing::kBeat - 2ms;

}  // namespace keel
