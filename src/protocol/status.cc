#include "protocol/status.h"

#include <array>

namespace keel {

std::string_view to_string(VmState state) {
  constexpr std::array kNames{"starting", "running", "paused", "stopped", "exited", "halted"};
  return kNames.at(static_cast<size_t>(state));
}

std::string_view to_string(ReplicaState state) {
  constexpr std::array kNames{"current", "behind", "copying", "unreachable"};
  return kNames.at(static_cast<size_t>(state));
}

}  // namespace keel
