// Joins IPv4 fragments (RFC 791), so that the filter and the guest see only whole packets.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/time.h"
#include "protocol/network/ipv4.h"

namespace keel::network {

// A packet's fragments come back to back, so few wait, and briefly. That bounds the memory, and keeps a part
// from meeting a later packet whose 16-bit id has come round (RFC 4963).
class Fragments {
 public:
  static constexpr size_t kMostParts = 256;
  static constexpr Duration kLasts = 2s;

  // Its destination, if the packet is a sound fragment of a TCP segment.
  static std::optional<Ipv4> destination_of(std::string_view packet);
  // For such a fragment. Gives the whole packet if this completes one.
  std::optional<std::string> add(std::string_view fragment, Time now);

 private:
  struct Part {
    std::string key;  // Its addresses and id.
    size_t offset = 0;
    bool is_last = false;
    std::string packet;
    Time came_at;
  };

  std::deque<Part> parts_;  // The oldest first.
};

}  // namespace keel::network
