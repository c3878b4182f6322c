#pragma once

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "base/result.h"

namespace keel {

using Json = nlohmann::json;

// Never throws: bytes that are not UTF-8 become U+FFFD.
inline std::string to_text(const Json& value, int indent = -1) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

inline bool nests_deeper(const Json& value, int levels) {
  const auto too_deep = [levels](const Json& part) { return nests_deeper(part, levels - 1); };
  return value.is_structured() && (levels == 0 || std::any_of(value.begin(), value.end(), too_deep));
}

// The library can parse and free a value of any depth, but it recurses to copy or print one.
inline Result<Json> parse_json(std::string_view text) {
  constexpr int kMostLevels = 32;
  try {
    Json value = Json::parse(text);
    if (nests_deeper(value, kMostLevels))
      return fail(Errc::invalid, "JSON nested more than {} levels deep", kMostLevels);
    return value;
  } catch (const Json::exception& error) {
    return fail(Errc::invalid, "not JSON: {}", error.what());
  }
}

}  // namespace keel
