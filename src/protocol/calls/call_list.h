// A VM's calls, as an operator sees them.
#pragma once

#include <vector>

#include "protocol/ports/call_outlet.h"

namespace keel {

struct ListedCall {
  CallId id;
  std::string outlet;
  bool in_doubt = false;  // Or else it is open.
  std::string key;
  CallRequest request;
  std::vector<HostId> senders;
  uint32_t status = 0;  // The last that the service gave, or 0.
  std::string why;      // It is in doubt, or has yet to end.
};

struct CallList {
  std::vector<ListedCall> calls;
  bool held = false;  // See call_hold.
};

// What became of an open call that an operator has given up.
struct GivenUp {
  enum class Fate : uint8_t {
    in_doubt,
    not_sent,  // No attempt can have arrived.
    answered,  // The attempt that was running got an outcome, which stands.
    dropped,   // It was no payment.
  };

  Fate fate = Fate::in_doubt;
  uint32_t status = 0;  // Of that outcome.
};

// What an operator has found out from the service.
enum class Resolution : uint8_t {
  sent,
  not_sent,
  not_sent_without_proof,  // It stands even if Keel cannot tell how each attempt ended.
};

}  // namespace keel
