// A VM's calls, as an operator sees them.
#pragma once

#include <boost/describe/enum.hpp>
#include <optional>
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

struct TracedAttempt {
  Time ended;
  Delivery delivery = Delivery::unknown;
  uint32_t status = 0;
  std::string why;
};

struct TracedCall {
  enum class State : uint8_t { unknown, open, in_doubt, ran, refused, not_sent };
  BOOST_DESCRIBE_NESTED_ENUM(State, unknown, open, in_doubt, ran, refused, not_sent)

  std::optional<CallId> id;  // Only its key is left of an old call.
  std::string outlet;
  State state = State::unknown;
  std::string request;  // The method and the path, while they are kept.
  uint32_t status = 0;
  std::string why;
  std::vector<TracedAttempt> attempts;  // The latest of those that this holder made.
  uint64_t earlier_attempts = 0;
};

struct TracedRequest {
  enum class State : uint8_t { queued, taken, replied, abandoned };
  BOOST_DESCRIBE_NESTED_ENUM(State, queued, taken, replied, abandoned)

  std::string hostname;
  State state = State::queued;
  std::string request;  // As in OpenRequest.
  uint32_t status = 0;
};

// All that a VM has under one idempotency key.
struct KeyTrace {
  std::vector<TracedRequest> requests;
  std::vector<TracedCall> calls;
  std::string gap;  // Why it may not know of all that has run under its name, if it may not.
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
