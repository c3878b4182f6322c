// An HTTP service's reply from its inbox, as it may be passed on to a gateway's client or a calling VM.
//
// A guest can write any reply, and its reader takes many responses from one connection. So Keel itself says
// where each ends, and passes on no line that could be read as two.
#pragma once

#include <cstdint>
#include <string>

namespace keel {

// A holder's reply in place of its guest (holder/loans.h). It reads as `not_run`.
inline constexpr std::string_view kNoMemoryInRing =
    "HTTP/1.1 400 Bad Request\r\nKeel-Error: invalid\r\nContent-Length: 9\r\n\r\nno memory";
// Likewise, to a call whose caller has withdrawn it.
inline constexpr std::string_view kWithdrawn =
    "HTTP/1.1 400 Bad Request\r\nKeel-Error: invalid\r\nContent-Length: 9\r\n\r\nwithdrawn";

struct ServiceReply {
  enum class Kind : uint8_t {
    response,
    not_run,  // The kernel is of a release that takes no whole requests.
    // After these, the request may have run.
    too_large,
    no_response,
    malformed,
  };

  Kind kind = Kind::response;
  int status = 0;
  std::string head;  // Each of its lines with its end, but not the empty one.
  std::string body;
};

ServiceReply read_service_reply(std::string reply, bool to_head);

}  // namespace keel
