// What the owner of a stack chooses.
#pragma once

#include <array>
#include <cstdint>
#include <memory_resource>

#include "base/bytes.h"
#include "base/time.h"
#include "tcp/packet.h"

namespace keel::tcp {

using Secret = std::array<uint64_t, 2>;

struct Settings {
  Secret secret{};    // Must be random: it hides initial sequence numbers, timestamps and ports (RFC 6528).
  size_t mtu = 1500;  // From 576 to kLargestPacket.
  std::optional<uint32_t>
      unrouted_from;  // No wire leads to this address or a higher one, so any packet fits.

  // The most for one connection. Each begins with 256 KiB, and gets more as it moves more. Towards an
  // unrouted peer it begins with 1 MiB, since it also keeps what is on its way beyond that peer.
  size_t send_buffer = 4 * MiB;
  size_t receive_buffer = 4 * MiB;
  // For all bytes that are unacknowledged, unread or out of order. Beyond it each connection may still hold
  // 4 KiB each way, so that those which are stuck cannot stop the rest.
  size_t budget = 64 * MiB;
  // At the first limit the oldest connection in TIME_WAIT gives way, or else the oldest incoming handshake.
  size_t most_connections = 65'536;
  size_t most_handshakes = 1024;
  size_t most_time_waits = 4096;

  // For a user that passes bytes on. The peer then learns that they have arrived only at `note_read`, and of
  // its FIN only at `note_end_read`.
  bool acknowledges_when_read = false;
  Duration ack_delay = 5ms;  // A lone ACK costs a checkpoint, so it waits this long for a reply to carry it.
  Duration least_timeout = 200ms;
  Duration longest_timeout = 60s;
  // A connection fails when so many repeats in a row get no answer. A pause of any length costs at most one.
  int tries = 15;
  int connect_tries = 7;

  std::pmr::memory_resource* memory = std::pmr::new_delete_resource();  // For all that the stack allocates.

  bool is_unrouted(uint32_t peer) const { return unrouted_from && peer >= *unrouted_from; }
  size_t mtu_to(uint32_t peer) const { return is_unrouted(peer) ? kLargestPacket : mtu; }
};

}  // namespace keel::tcp
