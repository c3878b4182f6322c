#pragma once

#include <charconv>

#include "base/result.h"

namespace keel {

// Decimal digits and nothing else. `what` is for the message.
inline Result<uint64_t> parse_number(std::string_view text, std::string_view what) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end()) return value;
  return fail(Errc::invalid, "{} must be a whole number from 0 to 2^64 - 1", what);
}

}  // namespace keel
