#pragma once

#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "base/result.h"

namespace keel {

using Json = nlohmann::json;

// Never throws: bytes that are not UTF-8 become U+FFFD.
inline std::string to_text(const Json& value, int indent = -1) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

inline Result<Json> parse_json(std::string_view text) {
  try {
    return Json::parse(text);
  } catch (const Json::exception& error) {
    return fail(Errc::invalid, "not JSON: {}", error.what());
  }
}

}  // namespace keel
