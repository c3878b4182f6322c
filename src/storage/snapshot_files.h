// Format 1 keeps its snapshot twice.
#pragma once

#include "storage/file_system.h"
#include "storage/records.h"

namespace keel::storage {

// The newest intact copy; nothing if neither is. Errc::invalid if it is of another format version.
Result<std::optional<Snapshot>> read_snapshot(FileSystem& files);

// Blocks that cannot be read give zeros, and set `unreadable`.
Result<Bytes> read_whole(FileSystem& files, const std::string& name, bool* unreadable = nullptr);

}  // namespace keel::storage
