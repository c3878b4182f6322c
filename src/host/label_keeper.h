// Labels choose VMs for backups, and only the lease store has them. So a host keeps those of its replicas in
// a file, for a rebuild of a lease store that has lost them.
#pragma once

#include "protocol/wire/status.h"

namespace keel::host {

class LabelKeeper {
 public:
  explicit LabelKeeper(const std::string& saved);  // What `text` gave in an earlier life, or empty.

  // These two say whether the text has changed.
  bool note(const VmRecord& record);
  bool forget(VmId vm) { return kept_.erase(vm) > 0; }
  std::string text() const;

  // Unless `record`, which may be null, is the VM's and as new.
  std::optional<KeptLabels> newer_than(const VmRecord* record, VmId vm) const;

 private:
  struct Kept {
    std::pair<uint64_t, Revision> as_of;  // The generation and revision of the first record seen with them.
    Labels labels;
  };

  std::map<VmId, Kept> kept_;
};

}  // namespace keel::host
