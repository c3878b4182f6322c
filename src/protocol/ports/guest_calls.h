// What a service's kernel and its holder tell each other of the program's calls to HTTP outlets. The kernel
// only carries them: the holder decides which are new, which are repeats and which are refused.
#pragma once

#include <vector>

#include "protocol/limits.h"
#include "protocol/ports/owed.h"

namespace keel {

// Guests' memories hold these numbers.
enum class CallStep : uint8_t {
  made,
  unattended,  // Its caller has closed the connection, or has left the response unread and gone to sleep.
  attended,    // It has read the response after all.
  consumed,    // As in owed.h.
};

struct GuestCall {
  CallStep step = CallStep::made;
  uint64_t ticket = 0;  // Rises from 1 in one program's life.
  // The rest are for `made`.
  uint32_t outlet = 0;  // Its place in the program's list.
  uint64_t serial = 0;  // Of the outcome that is owed, or 0.
  std::string request;  // "METHOD TARGET", each "NAME:VALUE" and an empty line, ended by \n. Then the body.
};

// A piece of the response for a ticket. After a failover it starts again, and may be another response.
struct CallAnswer {
  uint64_t ticket = 0;
  SwapVerdict verdict = SwapVerdict::open;  // With `open`, the program is not owed this response.
  uint64_t replaces = 0;                    // An earlier ticket for the same call, which is owed no more.
  uint32_t offset = 0;
  uint32_t total = 0;
  Bytes piece;

  bool is_last() const { return offset + piece.size() == total; }
};

// `whole` has the response as its piece.
inline std::vector<CallAnswer> in_pieces(const CallAnswer& whole) {
  std::vector<CallAnswer> pieces;
  const auto total = static_cast<uint32_t>(whole.piece.size());
  for (uint32_t offset = 0; offset < total; offset += limits::kRequest) {
    pieces.push_back({whole.ticket, whole.verdict, whole.replaces, offset, total,
                      whole.piece.slice(offset, limits::kRequest)});
  }
  return pieces;
}

}  // namespace keel
