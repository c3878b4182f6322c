// Lifts a cluster whose level this build no longer has to the lowest that it does. Its hosts were stopped
// and upgraded together, and begin no life until then.
#pragma once

#include "base/lifetime.h"
#include "control/host_record.h"
#include "protocol/ports/ports.h"

namespace keel {

// Whether that host's daemon answers at its address. It is asked one question at a time.
using Knock = std::function<void(const HostRecord& host, std::function<void(bool answers)> done)>;

class Lift {
 public:
  Lift(Clock& clock, LeaseStore& store, Knock knock)
      : clock_(clock), store_(store), knock_(std::move(knock)) {}

  void tick();  // While the level is too low.

 private:
  void knock_on_next(const Entry& seal, std::vector<HostRecord> older);
  void end_try();

  Clock& clock_;
  LeaseStore& store_;
  Knock knock_;
  std::optional<Time> next_try_ = kLongAgo;  // Nothing while one is under way.
  Lifetime lifetime_;
};

}  // namespace keel
