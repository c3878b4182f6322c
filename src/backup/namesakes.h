// Which of the VMs that have had one name had it at some time.
#pragma once

#include <span>

#include "backup/history.h"

namespace keel::backup {

// One VM's time with its name.
struct Tenure {
  static Tenure of(const History& history);  // It needs `list_all`, and leaves `knows` empty.

  bool is_deleted_by(int64_t time_ms) const { return deleted_ms && *deleted_ms <= time_ms; }

  VmId id;
  int64_t began_ms = kEndOfTime;  // Its earliest trace.
  bool beginning_lost = true;     // It may have begun long before that.
  int64_t last_ms = 0;            // Of its objects.
  std::optional<int64_t> deleted_ms;
  bool is_set_aside = false;  // Only a copy was deleted then, as in Mark::Kind.
  std::optional<Generation> first_generation;
  std::optional<std::set<VmId>> knows;  // The namesakes in its newest object.
};

// The place of the VM that had the name then, or had had it last. If none had begun, any. Nothing if the
// records and the times leave a doubt.
std::optional<size_t> bearer_at(std::span<const Tenure> namesakes, int64_t time_ms);

}  // namespace keel::backup
