// Structs that are kept in Extension events.
#pragma once

#include "base/protobuf.h"
#include "protocol/state/state.h"

namespace keel {

// An empty one if the state has none, or a malformed one.
template <class Note>
Note read_note(const DeviceState& state, uint32_t kind, const std::string& key = "") {
  const auto found = state.extensions.find({kind, key});
  if (found == state.extensions.end()) return {};
  return protobuf::decode<Note>(Bytes(std::string(found->second))).value_or(Note{});
}

template <class Note>
device::Extension as_note(uint32_t kind, std::string key, const Note& note) {
  return {kind, std::move(key), protobuf::encode(note)};
}

inline std::vector<std::string> note_keys(const DeviceState& state, uint32_t kind) {
  std::vector<std::string> keys;
  for (auto next = state.extensions.lower_bound({kind, ""});
       next != state.extensions.end() && next->first.first == kind; ++next)
    keys.push_back(next->first.second);
  return keys;
}

}  // namespace keel
