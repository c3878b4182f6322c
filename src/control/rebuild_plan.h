// The records that a rebuild writes, worked out from what the hosts hold.
#pragma once

#include "control/rebuild.h"

namespace keel {

struct RebuildPlan {
  std::vector<Entry> writes;  // Each names the revision that it replaces. An empty value deletes the key.
  Generation floor;           // Above every generation that has been used.
  Rebuilt outcome;
};

// `stored` are the old store's records, and `reports` are from the hosts that hold still.
Result<RebuildPlan> plan_rebuild(const std::vector<Entry>& stored, std::map<HostId, std::string> racks,
                                 const std::map<HostId, HostReport>& reports, const RebuildOptions& options);

// Whether a rebuild left this VM without a majority, and hosts that it went without have since returned with
// a fresher replica, or with enough to vote. Another rebuild then loses less than a forced recovery would.
bool has_better_replicas(const VmRecord& record, const std::map<HostId, HostReport>& reports);

}  // namespace keel
