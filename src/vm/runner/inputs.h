// The inputs that the daemon has delivered and the guest has not taken. A guest may take outcomes ahead of
// requests. The requests that it passes stay here, outside its memory, so they cost it nothing and the daemon
// can give them to a later program.
#pragma once

#include <deque>

#include "vm/kernel_interface.h"
#include "vm/runner/daemon_link.h"

namespace keel::vm {

class Inputs {
 public:
  struct Input {
    std::string_view event;  // The start of a keel_event, up to the zero after its data.
    std::string_view owner;
  };

  Inputs(DaemonLink& link, uint64_t& held_outlets) : link_(link), held_outlets_(held_outlets) {}

  // `kinds` are bits of InputKind.
  bool has(uint32_t kinds);
  // The oldest event, or else the oldest outcome. It stays valid until the next call.
  std::optional<Input> peek(bool outcomes_only);
  // Takes what `peek` has just given.
  void take(bool outcomes_only);
  // The ticket of a request that an operator has ended, or 0.
  uint64_t take_abandoned();
  // Gives no outcome, and nothing that is behind one, until `release_outcomes`, or until the runner has had
  // the processor for this long. On a busy host, the wall clock would run out before the guest had done
  // anything.
  void withhold_outcomes(Duration most);
  void release_outcomes() { withheld_until_.reset(); }

 private:
  bool withholds(std::string_view event);
  void abandon(uint64_t ticket);
  std::optional<Input> end_of_hold();

  DaemonLink& link_;
  uint64_t& held_outlets_;
  std::optional<Duration> withheld_until_;  // Of the runner's processor time.
  std::string made_up_;             // The event that `peek` has just given, if it is from `end_of_hold`.
  std::deque<std::string> passed_;  // All are older than what the link holds.
  std::vector<uint64_t> abandoned_;
};

}  // namespace keel::vm
