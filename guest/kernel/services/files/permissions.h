// What the current process may do with files, by their owners and modes. Root costs no look at the disk.
#pragma once

#include "kernel/processes.h"
#include "kernel/services/files/mount.h"

namespace keel::kernel {

// `wanted` has bits of R_OK, W_OK and X_OK.
bool permits(const struct stat& file, int wanted, const Identity& who = current_process().identity);
bool is_owner_or_root(files::Inode file);

// The permissions that a file is left with when its owner or its content changes, if it loses a set-ID bit.
std::optional<mode_t> without_set_ids(files::Inode file);
// For a transaction that changes a file's content. Only root's changes keep those bits.
void drop_set_ids(files::Inode file);

// These throw Failure.
void check_access(files::Inode file, int wanted);
void check_new_name(const files::Place& place);
void check_removal(const files::Place& place);
// Like Volume::make, for a file that is the process's own.
files::Inode make_own(const files::Place& place, mode_t mode, const std::string& target = "");

}  // namespace keel::kernel
