// The little of DNS (RFC 1035) that a guest's resolver needs. No such message ever leaves the host.
#pragma once

#include <optional>
#include <span>

#include "protocol/network/ipv4.h"

namespace keel::network::dns {

// With the longest name, a response with so many still fits in 512 bytes, and so is never truncated.
inline constexpr size_t kMostAddresses = 15;

enum class Code : uint8_t { ok = 0, server_failure = 2, no_such_name = 3 };

struct Query {
  uint16_t id = 0;
  bool wants_recursion = false;
  std::string name;         // In lower case, with no dot at its end.
  bool wants_ipv4 = false;  // It asks for records of type A.
  std::string question;     // As it came, since a resolver compares the response's with it.
};

std::optional<Query> parse_query(std::string_view message);
std::string respond(const Query& query, Code code, std::span<const Ipv4> addresses = {});

}  // namespace keel::network::dns
