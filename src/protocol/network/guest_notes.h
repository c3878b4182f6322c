// What a guest's kernel and its network device tell each other. Notes stand among the packets of a batch, so
// they keep their order with those, and the runner need not know of them. VMs outlive releases, so none of
// this may change.
#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>
#include <type_traits>

namespace keel::network::guest_notes {

// Whether a peer has come by an operator's tunnel (ipv4.h). The program sees it as one on the loopback
// address, as with `ssh -L`. That gives an operator, who can replace the program, nothing new.
constexpr bool is_operator(uint32_t peer) { return peer >> 24 == 243; }

// A note's first byte. That of an IPv4 packet is 0x40 or more.
enum Kind : uint16_t {
  kResumed = 1,
  kEnded = 2,
  kLookup = 3,
  kLost = 4,
  kDrained = 5,
  kUnasked = 6,
  kWrote = 7,
  kDelayed = 8
};

// To the guest, before anything else on each runner, and whenever packets may have been lost. The kernel
// sends a segment on each connection, and again all that is unacknowledged.
struct Resumed {
  static constexpr Kind kKind = kResumed;

  Kind kind = kKind;
  uint16_t unused = 0;
  uint32_t address = 0;  // The guest's own, or 0 if it has no rules. A copy's differs from its memory's.
};

// To the guest, again and again while its packets wait long for their commit. Its peers' silence then says
// nothing about them.
struct Delayed {
  static constexpr Kind kKind = kDelayed;

  Kind kind = kKind;
};

// From the guest, within each write to a connection that it has dialled. The bytes may leave much later.
// Kernels of 0.7.0 never say so.
struct Wrote {
  static constexpr Kind kKind = kWrote;

  Kind kind = kKind;
};

// From the guest, once for each connection on which it has sent a SYN, after the last segment of that.
struct Ended {
  static constexpr Kind kKind = kEnded;

  Kind kind = kKind;
  uint16_t port = 0;
  uint32_t peer = 0;
  uint16_t peer_port = 0;
  uint16_t unused = 0;
};

// From the guest: bytes have gone with a connection. This may come before or after its `Ended`, and once for
// each direction. With both counts at 0, the peer has all the bytes, but perhaps not the end of their stream.
struct Lost {
  static constexpr Kind kKind = kLost;

  Kind kind = kKind;
  uint16_t port = 0;
  uint32_t peer = 0;
  uint16_t peer_port = 0;
  uint16_t unused = 0;
  uint32_t unacknowledged = 0;  // The program wrote them.
  uint32_t unread = 0;          // The guest may have acknowledged them.
};

// From the guest, just before `Drained`: the program had ended before any signal from its host. Kernels of
// 0.7.0 never say so.
struct Unasked {
  static constexpr Kind kKind = kUnasked;

  Kind kind = kKind;
};

// From the guest, last of all. The program has ended, and each byte of its connections has reached the peer
// or the program, or has been in a `Lost`. No `Ended` follows for the connections that are left.
struct Drained {
  static constexpr Kind kKind = kDrained;

  Kind kind = kKind;
};

// A DNS message follows: a query from the guest, or the response to it. Either may be lost, as a datagram
// may.
struct Lookup {
  static constexpr Kind kKind = kLookup;

  Kind kind = kKind;
  uint16_t port = 0;  // Of the socket that asks.
};

template <class Note>
std::string_view bytes_of(const Note& note) {
  static_assert(std::has_unique_object_representations_v<Note>);
  return {reinterpret_cast<const char*>(&note), sizeof note};
}

// Nothing if the record is of another kind. Whatever follows the note is left alone.
template <class Note>
std::optional<Note> read(std::string_view record) {
  Note note;
  if (record.size() < sizeof note) return std::nullopt;
  std::memcpy(&note, record.data(), sizeof note);
  return note.kind == Note::kKind ? std::optional(note) : std::nullopt;
}

}  // namespace keel::network::guest_notes
