// Finding a file by its name.
#pragma once

#include "kernel/services/files/disk_file.h"

namespace keel::kernel {

// Mounts the file system with the files of the program's release, and enters the first folder.
void open_root();
files::Place locate_program(std::string_view path);  // Throws ENOENT.

// `folder` is a descriptor or AT_FDCWD. These are not for use within a transaction.
files::Place locate(int folder, uint64_t path, bool follow);
// What a call with these AT_ flags names. Throws ENOENT.
files::Inode find_inode(int folder, uint64_t path, int flags = 0);

// The same for a call that also takes special files, by whatever links the path leads to one.
struct Target {
  FilePointer special;
  files::Inode inode = 0;

  bool is_missing() const { return !special && inode == 0; }
};
// Programs look for missing files all the time, so that throws only if a folder on the way is missing.
Target find_target(int folder, uint64_t path, int flags, int open_flags);
mode_t without_umask(mode_t mode);

// Makes a call's older form of its *at form.
template <auto Function, class... Rest>
int64_t from_here(uint64_t path, Rest... rest) {
  return Function(AT_FDCWD, path, rest...);
}

}  // namespace keel::kernel
