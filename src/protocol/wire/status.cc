#include "protocol/wire/status.h"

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

bool unexplained(const ReplicaStatus& replica, const VmRecord* record) {
  if (!replica.stamp || (record != nullptr && record->shows_deleted(replica.vm))) return false;
  return record == nullptr || record->id != replica.vm || replica.outdated_record;
}

std::string to_string(const LatestReplies& latest) {
  return fmt::format("{} of its latest {} replies were errors (5xx){}", latest.errors, latest.count,
                     latest.by_keel == 0
                         ? ""
                         : fmt::format(", and for {} the program gave no usable response", latest.by_keel));
}

}  // namespace keel
