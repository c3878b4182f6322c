// Whether this host gets a processor when it needs one. The pulse's thread has no other work, and the
// scheduler prefers it, so it is late only if the whole machine is kept waiting, as by its hypervisor. A host
// that its own VMs keep busy is therefore not starved, though it is no place for more. None of this affects
// safety. See journal/decisions/failover/starved-hosts.md.
#pragma once

#include "protocol/timing.h"

namespace keel {

// A busy machine, or a busy hypervisor, keeps the pulse's thread waiting for less than this.
inline constexpr Duration kPulseStall = 4 * timing::kBeat;

struct Vigour {
  enum class Level : uint8_t {
    fresh,    // Nothing has been late for a while.
    tired,    // It is busy, or has lately been worse.
    stalled,  // It has just stood still, once.
    starved,  // It waits for a processor all the time.
    choked,   // It stands still again and again, for which its backups will soon take its VMs.
  };

  Level level = Level::tired;
  Time since = kLongAgo;  // What other hosts said before this is no proof that they are doing better.
};

class VigourGauge {
 public:
  // Each takes the time since the last tick of that thread.
  void note_pulse(Duration since, Time now);
  void note_node(Duration since, Time now);
  Vigour read(Time now) const;

 private:
  struct Stalls {
    Time began;
    Time ended;  // The latest.
  };

  Duration pulse_wait_{};  // Recent means.
  Duration node_wait_{};
  Stalls stalls_{kLongAgo, kLongAgo};
  Time choked_until_ = kLongAgo;
  Time tired_until_ = kLongAgo;
  Time pulse_at_ = Time::max();
};

}  // namespace keel
