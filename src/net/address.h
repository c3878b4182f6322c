#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace keel {

struct Address {
  std::string host;  // An IPv4 or IPv6 address, or a name that is resolved for each new connection.
  uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
};

// Takes "10.0.0.1:7000", "[::1]:7000" or "host.example:7000".
Result<Address> parse_address(std::string_view text);
std::string to_string(const Address& address);

}  // namespace keel

template <>
struct fmt::formatter<keel::Address> : fmt::formatter<std::string> {
  auto format(const keel::Address& address, format_context& context) const {
    return fmt::formatter<std::string>::format(keel::to_string(address), context);
  }
};
