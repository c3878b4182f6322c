// A program's settings are variables in its environment whose names begin with KEEL_. So they change in the
// same checkpoint as the program, and it can read them.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace keel {

using Environment = std::vector<std::string>;  // Each is NAME=VALUE.

// The name that the VM had when it was given the program.
inline constexpr const char* kVmVariable = "KEEL_VM";

inline std::optional<std::string> variable_in(const Environment& environment, std::string_view name) {
  for (const std::string& text : environment) {
    if (text.starts_with(name) && text[name.size()] == '=') return text.substr(name.size() + 1);
  }
  return std::nullopt;
}

inline void remove_variable(Environment& environment, std::string_view name) {
  std::erase_if(environment,
                [&](const std::string& text) { return text.starts_with(name) && text[name.size()] == '='; });
}

}  // namespace keel
