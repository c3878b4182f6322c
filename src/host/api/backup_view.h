// Backups, as the API shows them.
#pragma once

#include "host/api/vm_view.h"

namespace keel::host {

inline constexpr Duration kMostBackupLag = 10s;

Json backup_json(const std::optional<BackupStatus>& backup);
Json backups_json(const std::vector<VmView>& views);  // Null if no VM is backed up.
std::string backup_concern(const VmView& view);       // Empty if there is none.

}  // namespace keel::host
