// The lease store's notes of the VMs that have had a copy allowed to run. Banks keep such marks too, for all
// clusters to see (protocol/devices/inquiry.h), but a receiver of calls keeps none.
#pragma once

#include "protocol/lineage/lineage.h"
#include "protocol/ports/lease_store.h"

namespace keel::copy_marks {

// Whether `original` has had a copy besides `copy`, or one of its `sole` ancestors a second copy.
void find_other(LeaseStore& leases, VmId original, VmId copy, std::vector<VmId> sole, Callback<bool> done);

// Both are safe to repeat. The first gives Errc::fenced unless `copy` is the only one to have been marked.
void mark_first(LeaseStore& leases, VmId original, VmId copy, Callback<> done);
void mark_shared(LeaseStore& leases, VmId original, Callback<> done);

}  // namespace keel::copy_marks
