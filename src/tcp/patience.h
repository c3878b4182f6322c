// How long a connection has waited for its peer, for TCP_USER_TIMEOUT (RFC 5482).
#pragma once

#include <utility>

#include "tcp/commons.h"
#include "tcp/position.h"

namespace keel::tcp {

// It counts whole periods, of which a pause of this end uses up only one.
class Patience {
 public:
  static constexpr Duration kPeriod = 1s;
  // On top of what the user asks for. The loss of a host may silence the peer for some seconds and must end
  // no connection, while some clients ask for a second.
  static constexpr Duration kAllowance = 5s;

  Time deadline() const { return period_ends_; }
  void reset() { period_ends_ = kNoDeadline; }

  // While the connection waits, having come as far as `progress`. A change of that begins the wait anew.
  bool runs_out(Duration timeout, Position progress, Time now) {
    if (std::exchange(progress_, progress) != progress || period_ends_ == kNoDeadline) {
      waited_ = {};
    } else if (now >= period_ends_) {
      waited_ += kPeriod;
    } else {
      return false;
    }
    period_ends_ = now + kPeriod;
    return waited_ >= timeout + kAllowance;
  }

 private:
  Position progress_ = 0;
  Time period_ends_ = kNoDeadline;
  Duration waited_{};
};

}  // namespace keel::tcp
