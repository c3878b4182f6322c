// Spreads the room that the log has over the time that a sweep takes.
#pragma once

#include <map>

#include "base/ids.h"
#include "storage/disk.h"

namespace keel::storage::segments {

// For the core thread. Only the end of a sweep frees room, so a log that took its room at full speed would
// then stand still. Held to a pace, it looks like a slower disk, and flow control slows the guests in time.
// The rate falls with the room that is left, and as a sweep overruns, so the room does not run out.
// This decides only when bytes are logged. Whether they fit is the Sweeper's to say.
class Pace {
 public:
  // A turn is for no less than `least` bytes. `on_due` runs some time after each refusal.
  Pace(Disk& disk, uint64_t least, std::function<void()> on_due)
      : disk_(disk), least_(least), on_due_(std::move(on_due)) {}

  void sweep_began();
  void sweep_ended();

  // Both are for the time of a sweep. `room` is what the VM could still log before its end.
  // How many bytes the VM may log now. None if it must wait.
  uint64_t allows(VmId vm, uint64_t room);
  void charge(VmId vm, uint64_t bytes, uint64_t room, uint64_t replicas);

  bool has_held() const { return has_held_; }  // It has refused since the last sweep began.

 private:
  Duration time_for_room(Time now) const;

  Disk& disk_;
  const uint64_t least_;
  const std::function<void()> on_due_;
  Time began_;
  Duration usual_{};            // What sweeps have lately taken.
  Time paid_until_ = kLongAgo;  // The log's next turn.
  // A VM that takes little need not wait for that, but only for its own. Kept only while the log is held.
  std::map<VmId, Time> own_turns_;
  bool has_held_ = false;
  bool waking_ = false;
};

}  // namespace keel::storage::segments
