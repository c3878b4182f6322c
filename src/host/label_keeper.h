// Labels choose VMs for backups and for commands, and only the lease store has them. So a host keeps those of
// its replicas in a file, for a rebuild of a lease store that has lost them or gone back.
#pragma once

#include "host/services.h"

namespace keel::host {

// For the core thread.
class LabelKeeper {
 public:
  explicit LabelKeeper(const Services& services);

  void add_to(HostReport& report) const;

 private:
  struct Kept {
    std::pair<uint64_t, Revision> as_of;  // The generation and revision of the first record seen with them.
    Labels labels;
  };

  void tick();
  bool note(const VmRecord& record);  // Says whether the text has changed.
  std::string text() const;
  // Unless `record`, which may be null, is the VM's and as new.
  std::optional<KeptLabels> newer_than(const VmRecord* record, VmId vm) const;

  const Services& services_;
  Timer ticker_;
  std::map<VmId, Kept> kept_;
  std::map<VmId, std::string> names_;  // Of the replicas that were here at the last tick.
};

}  // namespace keel::host
