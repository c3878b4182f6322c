#pragma once

#include <algorithm>
#include <string_view>

namespace keel::gateway {

// Whether it can be the name of an HTTP field.
constexpr bool is_token(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') ||
           std::string_view("-_.!#$%&'*+^`|~").find(c) != std::string_view::npos;
  });
}

}  // namespace keel::gateway
