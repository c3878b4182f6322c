// The clock by which idempotency keys age, both those of requests and those of calls.
//
// It counts only while the VM has a primary, and a successor takes it up from its last committed reading. So
// it is never ahead of real time, and no jump of a host's date can end a key early. A failover sets it back
// by what was unrecorded, which only keeps keys for longer.
#pragma once

#include <functional>

#include "protocol/state/journal.h"

namespace keel {

class KeyClock {
 public:
  // So long may pass unrecorded in a VM that has keys, before that is worth a checkpoint of its own.
  static constexpr Duration kLongestUnrecorded = 1min;

  KeyClock(extension::Kind kind, Journal& journal, std::function<Time()> now);

  Duration read() const { return now_() - began_; }
  Duration recorded() const { return note_.reading; }
  Duration unrecorded() const { return read() - recorded(); }
  void record();

  // Every key that has been dropped had expired by then, if its table says so.
  Duration forgotten_until() const { return note_.forgotten_until.value_or(Duration{}); }
  void note_forgotten(Duration until) { note_.forgotten_until = until; }

  struct Note {
    Duration reading{};
    std::optional<Duration> forgotten_until;
  };

 private:
  extension::Kind kind_;
  Journal& journal_;
  std::function<Time()> now_;
  Note note_;
  Time began_;
};

}  // namespace keel
