// Messages as bytes, and the path that each one takes.
#pragma once

#include "protocol/wire/messages.h"

namespace keel {

// Each lane is its own connection, so that heartbeats and acknowledgements never wait behind data, and no
// checkpoint behind guests' packets.
enum class Lane : uint8_t { control, data, packets };

// Messages of one flow keep their order. Flows share a lane fairly, so no VM starves its neighbours.
struct Flow {
  Lane lane = Lane::control;
  uint64_t id = 0;
  bool background = false;  // Yields to the others.
  bool hurried = false;     // An output waits for this message, and so for those before it.
};

Flow flow_of(const Message& message);
std::vector<Bytes> encode_message(const Message& message);
// Errc::not_found is for a message that only later versions have, which the caller skips.
Result<Message> decode_message(Bytes bytes);

}  // namespace keel
