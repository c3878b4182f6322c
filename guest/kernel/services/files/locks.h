// File locks.
#pragma once

#include "kernel/services/files/disk_file.h"

namespace keel::kernel {

// An open file, or else a process.
struct LockOwner {
  const File* file = nullptr;
  int process = -1;

  bool operator==(const LockOwner&) const = default;
};

int64_t lock_whole(DiskFile& file, int operation);                          // flock
int64_t lock_range(DiskFile& file, int command, User<struct flock> given);  // fcntl
void release_locks(files::Inode inode, LockOwner owner);

}  // namespace keel::kernel
