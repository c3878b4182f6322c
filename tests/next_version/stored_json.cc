// Every record has a new field, and so has a VM's goal.
#include <nlohmann/json.hpp>

#define join join_present
#include "protocol/records/stored_json.cc"  // NOLINT(bugprone-suspicious-include)
#undef join

namespace keel::stored_json {

std::string join(const json& known, json unknown) {
  unknown["next"] = true;
  if (known.contains("goal")) unknown["goal"]["next"] = true;
  return join_present(known, std::move(unknown));
}

}  // namespace keel::stored_json
