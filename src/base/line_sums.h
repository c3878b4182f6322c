// Checksums for lines of JSON. A line stays JSON, and has its sum as its last field.
#pragma once

#include <fmt/format.h>

#include <string>

#include "base/hash.h"

namespace keel::line_sums {

inline constexpr std::string_view kField = R"(,"line_sum":")";
inline constexpr size_t kEndingBytes = kField.size() + 16 + 3;

inline std::string ending_of(std::string_view fields) {
  return fmt::format("{}{:016x}\"}}\n", kField, hash64(fields));
}

// `object` has at least one field. The result ends in a line break.
inline std::string line_of(std::string object) {
  object.pop_back();
  return object + ending_of(object);
}

// A file has one writer, so either all its lines have sums or none has.
inline bool are_in(std::string_view file) {
  for (size_t at = 0; (at = file.find(kField, at)) != std::string_view::npos; ++at) {
    if (file.find('\n', at) == at + kEndingBytes - 1 && file[at + kEndingBytes - 3] == '"') return true;
  }
  return false;
}

// `line` includes its line break. Without a sum, only zeroed blocks show.
inline bool is_sound(std::string_view line, bool has_sum) {
  if (!has_sum) return line.find('\0') == std::string_view::npos;
  return line.size() > kEndingBytes && line.ends_with(ending_of(line.substr(0, line.size() - kEndingBytes)));
}

// It may end in the middle of a line.
inline bool is_sound_file(std::string_view file) {
  const bool has_sums = are_in(file);
  for (size_t end = 0; (end = file.find('\n')) != std::string_view::npos; file.remove_prefix(end + 1)) {
    if (!is_sound(file.substr(0, end + 1), has_sums)) return false;
  }
  return is_sound(file, false);
}

}  // namespace keel::line_sums
