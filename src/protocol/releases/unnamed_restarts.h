// The restarts that a VM had below level 8. Each is known only by one hash, of its `request` together with
// its archive's bytes, so a repeat whose files have other times looks like a new restart.
#pragma once

#include "protocol/state/journal.h"

namespace keel {

struct UnnamedRestarts {
  struct Archive {
    std::string sha256;
    std::string release;  // As the program's environment names its files.
  };

  // Of the releases that the VM has kept since its upgrade. With these, a repeat can be given its first hash
  // again.
  std::vector<Archive> archives;
  bool has_others = false;
};

UnnamedRestarts unnamed_restarts_in(const DeviceState& state);
// At least as many as the releases that the VM had before 0.6.0.
uint64_t count_early_releases(const DeviceState& state);
// Before each restart, which may drop a release. `under_way` says that another has yet to end.
void keep_unnamed_restarts(Journal& journal, bool under_way);
// After that, once an operator has said that none of them will be repeated.
void settle_unnamed_restarts(Journal& journal);

}  // namespace keel
