// A Beat as a datagram: its sender's name, a zero byte, the Beat in Protobuf, and an HMAC of all that.
#pragma once

#include "protocol/wire/messages.h"

namespace keel::host {

// One for each receiver, so that none can sign for the sender towards another.
std::string beat_key(std::string_view secret, const HostId& receiver);

std::string sign_beat(const HostId& from, const Beat& beat, std::string_view key);
// Who it claims to be from. Only `verify_beat` with that host's key can show that.
HostId sender_of(std::string_view datagram);
std::optional<Beat> verify_beat(std::string_view datagram, std::string_view key);

}  // namespace keel::host
