// Moves replicas from one store to another, for a host that has used two: one in its bare folder, and one on
// a volume that was mounted late. Each keeps its id and its votes, so its VM goes on as after a reboot.
#pragma once

#include <map>
#include <set>

#include "base/ids.h"
#include "storage/file_system.h"

namespace keel::storage {

// Each of `vms` takes the place of any replica that `to` has of it. Neither store may be open, and `owner` is
// that of their settings. Gives the reason for each VM that stays where it was. It blocks.
std::map<VmId, std::string> transplant(const std::set<VmId>& vms, std::shared_ptr<FileSystem> from,
                                       std::shared_ptr<FileSystem> to, const std::string& owner);

}  // namespace keel::storage
