#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

namespace keel {

// The text, less a last character of UTF-8 that is cut short.
inline std::string_view whole_characters(std::string_view text) {
  for (size_t back = 1; back < 4 && back <= text.size(); ++back) {
    const size_t length = std::countl_one(static_cast<uint8_t>(text[text.size() - back]));
    if (length == 1) continue;  // It is not a character's first byte.
    return length > back && length <= 4 ? text.substr(0, text.size() - back) : text;
  }
  return text;
}

}  // namespace keel
