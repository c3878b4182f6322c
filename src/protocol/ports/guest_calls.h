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
  attended,    // It has read the response after all, or else its status, and `unattended` follows.
  consumed,    // As in owed.h.
  wants,       // A part of a response that it has been offered.
};

// From the eighth level, a kernel of version 4 gets a larger response only as it asks for it. The first
// CallAnswer is then an offer, which has no piece.
inline constexpr size_t kLargestUnasked = 8 * KiB;

// A part has at least one byte. So one that begins at kEnd is the last byte, which ends the call.
struct WantedPart {
  static constexpr uint32_t kEnd = UINT32_MAX;

  uint32_t first = 0;
  uint32_t end = kEnd;

  uint64_t pack() const { return uint64_t{first} << 32 | end; }
  static WantedPart unpack(uint64_t both) {
    return {static_cast<uint32_t>(both >> 32), static_cast<uint32_t>(both)};
  }
};

struct GuestCall {
  CallStep step = CallStep::made;
  uint64_t ticket = 0;  // Rises from 1 in one program's life.
  // The rest are for `made`.
  uint32_t outlet = 0;  // Its place in the program's list.
  uint64_t serial = 0;  // Of the outcome that is owed, or 0. For `wants`, a packed WantedPart.
  std::string request;  // "METHOD TARGET", each "NAME:VALUE" and an empty line, ended by \n. Then the body.
  bool asks = false;    // The holder sets it, if the kernel is to be offered a large response.
};

// A piece of the response for a ticket. After a failover it starts again, and may be another response
// unless it is stored.
struct CallAnswer {
  uint64_t ticket = 0;
  SwapVerdict verdict = SwapVerdict::open;  // With `open`, the program is not owed this response.
  uint64_t replaces = 0;                    // An earlier ticket for the same call, which is owed no more.
  uint32_t offset = 0;
  uint32_t total = 0;
  Bytes piece;
  bool is_stored = false;  // Any checkpoint whose guest has this piece also has the whole response.

  bool is_last() const { return offset + piece.size() == total; }
};

// `whole` has the response as its piece.
inline std::vector<CallAnswer> in_pieces(const CallAnswer& whole, WantedPart part = {}) {
  std::vector<CallAnswer> pieces;
  const auto total = static_cast<uint32_t>(whole.piece.size());
  const uint32_t end = std::min(part.end, total);
  for (uint32_t offset = std::min(part.first, total - 1); offset < end; offset += limits::kRequest) {
    pieces.push_back({whole.ticket, whole.verdict, whole.replaces, offset, total,
                      whole.piece.slice(offset, std::min<size_t>(end - offset, limits::kRequest)),
                      whole.is_stored});
  }
  return pieces;
}

}  // namespace keel
