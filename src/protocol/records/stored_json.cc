#include "protocol/records/stored_json.h"

namespace keel::stored_json {
namespace {

constexpr int kDeepest = 32;  // The library copies and prints by recursion.

}  // namespace

json parse(std::string_view text) {
  json record = json::parse(text, [](int depth, json::parse_event_t, const json&) {
    if (depth > kDeepest) throw std::invalid_argument("it is nested too deeply");
    return true;
  });
  if (!record.is_object()) throw std::invalid_argument("it is not an object");
  return record;
}

json take(json& object, const char* name) {
  json value = std::move(object.at(name));
  object.erase(name);
  return value;
}

json take_or(json& object, const char* name, json otherwise) {
  return object.contains(name) ? take(object, name) : std::move(otherwise);
}

std::string to_unknown(const json& rest) { return rest.empty() ? "" : rest.dump(); }

json from_unknown(const std::string& unknown) {
  return unknown.empty() ? json::object() : json::parse(unknown);
}

std::string join(const json& known, json unknown) {
  if (unknown.empty()) return known.dump();
  unknown.update(known, true);
  return unknown.dump();
}

}  // namespace keel::stored_json
