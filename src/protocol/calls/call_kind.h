// Which requests are payments. A call is judged once, as it is recorded, and keeps its kind whatever becomes
// of its outlet's terms.
#pragma once

#include "protocol/ports/call_outlet.h"

namespace keel {

enum class CallKind : uint8_t {
  payment,     // Anything that is not known to be one of the others.
  repeatable,  // It has no effect, so Keel may send it any number of times.
  // A token request whose grant may be good for one use. A server can take a second for theft, and revoke the
  // client's tokens (RFC 9700, 4.14.2), so only the program may repeat it.
  single_use,
};

// `declared` are the outlet's `repeatable`, each as "METHOD PATH".
CallKind kind_of(const CallRequest& request, bool has_key, const std::vector<std::string>& declared);

// Of a POST whose whole body is a form of OAuth's fields, with a grant that an RFC defines. Otherwise empty.
std::string_view grant_in(const CallRequest& request);

}  // namespace keel
