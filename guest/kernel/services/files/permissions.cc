#include "kernel/services/files/permissions.h"

#include <unistd.h>

namespace keel::kernel {

bool permits(const struct stat& file, int wanted, const Identity& who) {
  if (who.is_root())
    return (wanted & X_OK) == 0 || S_ISDIR(file.st_mode) ||
           (file.st_mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  const int shift = file.st_uid == who.user.effective ? 6 : who.is_in(file.st_gid) ? 3 : 0;
  return (wanted & ~(file.st_mode >> shift)) == 0;
}

bool is_owner_or_root(files::Inode file) {
  const Identity& who = current_process().identity;
  return who.is_root() || volume().status(file).st_uid == who.user.effective;
}

// Without the group's right to run the file, its set-group-ID bit grants nothing.
std::optional<mode_t> without_set_ids(files::Inode file) {
  const mode_t mode = volume().status(file).st_mode;
  const mode_t lost = mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
  return lost == 0 || S_ISDIR(mode) ? std::nullopt : std::optional(mode & ~lost);
}

void drop_set_ids(files::Inode file) {
  if (current_process().identity.is_root()) return;
  if (const auto left = without_set_ids(file)) volume().set(file, {left});
}

void check_access(files::Inode file, int wanted) {
  if (!current_process().identity.is_root() && !permits(volume().status(file), wanted)) throw Failure{EACCES};
}

// That a name is taken matters more.
void check_new_name(const files::Place& place) {
  if (place.inode == 0) check_access(place.folder, W_OK);
}

void check_removal(const files::Place& place) {
  check_access(place.folder, W_OK);
  if (is_owner_or_root(place.inode) || is_owner_or_root(place.folder)) return;
  if ((volume().status(place.folder).st_mode & S_ISVTX) != 0) throw Failure{EPERM};
}

files::Inode make_own(const files::Place& place, mode_t mode, const std::string& target) {
  check_new_name(place);
  const files::Inode made = volume().make(place, mode, target);
  const Identity& who = current_process().identity;
  if (who.user.effective != 0 || who.group.effective != 0)
    volume().set(made, {.user = who.user.effective, .group = who.group.effective});
  return made;
}

}  // namespace keel::kernel
