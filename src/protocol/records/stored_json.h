// The lease store's records are JSON objects. A reader takes out the fields that it knows, and a writer puts
// the rest back, so an older host never erases what a later one wrote.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace keel::stored_json {

using nlohmann::json;

// These throw if the record is malformed.
json parse(std::string_view text);
json take(json& object, const char* name);
json take_or(json& object, const char* name, json otherwise);

// What was not taken, as text for a record's `unknown`, and back again.
std::string to_unknown(const json& rest);
json from_unknown(const std::string& unknown);
// The text of a record.
std::string join(const json& known, json unknown);

}  // namespace keel::stored_json
