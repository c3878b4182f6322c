// Reads for those who give up for good what they cannot read: a start, and a sweep.
//
// A block counts as bad (Errc::corrupt) only if it fails again and again while the disk reads another file in
// between. If that fails too, it is the disk that has failed (Errc::io), and it may come back whole.
#pragma once

#include "storage/file_system.h"

namespace keel::storage {

// Both need `files` to outlive them. The first only reads.
std::unique_ptr<File> with_sure_reads(std::shared_ptr<File> file, FileSystem& files);
// For the files that are opened with Access::read.
std::unique_ptr<FileSystem> with_sure_reads(FileSystem& files);

}  // namespace keel::storage
