// The snapshot is kept twice and rewritten in place, one copy after the other. So a power loss leaves
// one whole, and damage to either loses nothing.
#pragma once

#include "storage/file_system.h"
#include "storage/records.h"

namespace keel::storage {

// The newest intact copy; nothing if neither is. Errc::invalid if it is of another format version.
Result<std::optional<Snapshot>> read_snapshot(FileSystem& files);

// Both copies must be durable and equal beforehand, or else both useless.
Result<> write_snapshot(FileSystem& files, const Snapshot& snapshot);

// Makes both copies durable and equal to `snapshot`, which one of them holds.
Result<> repair_snapshot(FileSystem& files, const Snapshot& snapshot);

Result<Bytes> read_whole(FileSystem& files, const std::string& name);

}  // namespace keel::storage
