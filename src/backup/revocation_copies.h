// The cluster's revocations in the store, so that a restore does not make stolen certificates good again.
//
// Each is an object of its own, in clear, and none is ever pruned. They are kept by authority: a revocation
// names only a holder and a time, and so would also hit a namesake whom another authority had certified.
#pragma once

#include "backup/object_store.h"

namespace keel::backup {

// Both block. `authorities` are fingerprints, and each revocation is one line of text with its newline.
Result<> store_revocations(ObjectStore& store, const std::vector<std::string>& authorities,
                           const std::vector<std::string>& lines);
Result<std::string> read_revocations(ObjectStore& store, const std::vector<std::string>& authorities);

}  // namespace keel::backup
