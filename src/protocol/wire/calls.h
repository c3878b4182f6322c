// What hosts tell each other of a VM's calls to HTTP outlets (calls/calls.h).
#pragma once

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace keel {

// A forced recovery winds counters back, but never generations.
struct CallId {
  Generation generation;  // That took the call from the guest.
  uint64_t number = 0;    // From 1 in each.

  auto operator<=>(const CallId&) const = default;
};

enum class Delivery : uint8_t {
  pending,
  unsent,   // No byte of the request has left, or ever will.
  unknown,  // It may have arrived.
  answered,
};

// How one attempt at a call has ended.
struct Attempt {
  Delivery delivery = Delivery::pending;
  std::string why;  // There is no response. Empty for an attempt whose permit had run out.
  uint32_t status = 0;
  Bytes response;  // As the program is to read it. Empty if it was over the limit.
  Duration retry_after{};
  // It counts as unsent: the host got no OAuth token, or the service turned each one away with 401.
  bool lacks_token = false;
  bool is_unreadable = false;  // A response came, but its head is over the limit, or it is not HTTP.
  bool stream_broke = false;   // HTTP/2 may be to blame.
};

// From a host that has ceased to hold a VM, to its holder. It is repeated until it has been taken.
struct CallReport {
  VmId vm;
  CallId call;
  Generation sender;         // The one that was allowed to send the call.
  bool sent_before = false;  // An attempt before this one may have arrived.
  Attempt attempt;
};

struct CallReportTaken {
  VmId vm;
  CallId call;
  Generation sender;
};

// Of a host's monotonic clock.
struct ClockReading {
  uint64_t clock = 0;  // Only readings of the same one can be compared. 0 for none.
  Time time;
};

}  // namespace keel
