// Calls that read and set a file's attributes.
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <climits>

#include "kernel/clocks.h"
#include "kernel/services/files/paths.h"
#include "kernel/services/files/permissions.h"

namespace keel::kernel {
namespace {

std::optional<struct stat> status_of(int folder, uint64_t path, int flags) {
  const std::string_view text = user_string(path);
  if ((flags & AT_EMPTY_PATH) != 0 && text.empty() && folder != AT_FDCWD) return file_at(folder).status();
  const Target target = find_target(folder, path, flags, O_PATH);
  if (target.is_missing()) return std::nullopt;
  return target.special ? target.special->status() : volume().status(target.inode);
}

int64_t sys_newfstatat(int folder, uint64_t path, User<struct stat> out, int flags) {
  const auto status = status_of(folder, path, flags);
  if (!status) return -ENOENT;
  out.write(*status);
  return 0;
}

template <int Flags>
int64_t sys_stat(uint64_t path, User<struct stat> out) {
  return sys_newfstatat(AT_FDCWD, path, out, Flags);
}

int64_t sys_statx(int folder, uint64_t path, int flags, unsigned, User<struct statx> out) {
  const auto found = status_of(folder, path, flags);
  if (!found) return -ENOENT;
  const struct stat& status = *found;
  const auto time = [](timespec at) { return statx_timestamp{at.tv_sec, static_cast<uint32_t>(at.tv_nsec)}; };
  out.write({.stx_mask = STATX_BASIC_STATS,
             .stx_blksize = static_cast<uint32_t>(status.st_blksize),
             .stx_nlink = static_cast<uint32_t>(status.st_nlink),
             .stx_uid = status.st_uid,
             .stx_gid = status.st_gid,
             .stx_mode = static_cast<uint16_t>(status.st_mode),
             .stx_ino = status.st_ino,
             .stx_size = as_word(status.st_size),
             .stx_blocks = as_word(status.st_blocks),
             .stx_atime = time(status.st_atim),
             .stx_ctime = time(status.st_ctim),
             .stx_mtime = time(status.st_mtim),
             .stx_rdev_major = major(status.st_rdev),
             .stx_rdev_minor = minor(status.st_rdev),
             .stx_dev_minor = minor(status.st_dev)});
  return 0;
}

int64_t sys_faccessat2(int folder, uint64_t path, int wanted, int flags) {
  if ((wanted & ~(R_OK | W_OK | X_OK)) != 0) return -EINVAL;
  Identity who = current_process().identity;
  if ((flags & AT_EACCESS) == 0)
    std::tie(who.user.effective, who.group.effective) = std::pair(who.user.real, who.group.real);
  const auto found = status_of(folder, path, flags);
  if (!found) return -ENOENT;
  struct stat status = *found;
  if (status.st_dev == 0) status.st_uid = who.user.effective;  // The console and pipes are everybody's own.
  return permits(status, wanted, who) ? 0 : -EACCES;
}

int64_t sys_faccessat(int folder, uint64_t path, int wanted) {
  return sys_faccessat2(folder, path, wanted, 0);
}

// Only root gives a file away.
bool may_set(files::Inode inode, const files::Attributes& attributes) {
  const Identity& who = current_process().identity;
  if (who.is_root()) return true;
  const struct stat status = volume().status(inode);
  const gid_t group = attributes.group.value_or(status.st_gid);
  const bool only_times = !attributes.permissions && !attributes.user && !attributes.group;
  return only_times || (is_owner_or_root(inode) && attributes.user.value_or(status.st_uid) == status.st_uid &&
                        (group == status.st_gid || who.is_in(group)));
}

int64_t set(files::Inode inode, files::Attributes attributes) {
  if (!may_set(inode, attributes)) return -EPERM;
  const Identity& who = current_process().identity;
  if (attributes.permissions && !who.is_root() && !who.is_in(volume().status(inode).st_gid))
    *attributes.permissions &= ~S_ISGID;
  change([&] { volume().set(inode, attributes); });
  return 0;
}

files::Inode inode_at(int descriptor) { return file_at<DiskFile>(descriptor, EPERM).inode; }

int64_t sys_fchmodat(int folder, uint64_t path, mode_t mode) { return set(find_inode(folder, path), {mode}); }
int64_t sys_fchmod(int descriptor, mode_t mode) { return set(inode_at(descriptor), {mode}); }

int64_t set_owner(files::Inode inode, uid_t user, gid_t group) {
  const auto given = [](uint32_t id) { return id == UINT32_MAX ? std::nullopt : std::optional(id); };
  return set(inode, {without_set_ids(inode), given(user), given(group)});
}

int64_t sys_fchownat(int folder, uint64_t path, uid_t user, gid_t group, int flags) {
  return set_owner(find_inode(folder, path, flags), user, group);
}

template <int Flags>
int64_t sys_chown(uint64_t path, uid_t user, gid_t group) {
  return sys_fchownat(AT_FDCWD, path, user, group, Flags);
}

int64_t sys_fchown(int descriptor, uid_t user, gid_t group) {
  return set_owner(inode_at(descriptor), user, group);
}

int64_t sys_utimensat(int folder, uint64_t path, User<timespec> times, int flags) {
  const auto given = [&](size_t index) -> std::optional<timespec> {
    const timespec time = times ? times[index].read() : timespec{0, UTIME_NOW};
    if (time.tv_nsec == UTIME_OMIT) return std::nullopt;
    if (time.tv_nsec == UTIME_NOW) return to_timespec(wall_clock());
    if (time.tv_nsec < 0 || time.tv_nsec >= kSecond) throw Failure{EINVAL};
    return time;
  };
  const files::Inode inode = path == 0 ? inode_at(folder) : find_inode(folder, path, flags);
  if (!is_owner_or_root(inode)) {
    if (times && (times[0].read().tv_nsec != UTIME_NOW || times[1].read().tv_nsec != UTIME_NOW))
      return -EPERM;
    check_access(inode, W_OK);
  }
  return set(inode, {.accessed = given(0), .modified = given(1)});
}

int64_t sys_truncate(uint64_t path, int64_t size) {
  if (size < 0) return -EINVAL;
  const files::Inode file = find_inode(AT_FDCWD, path);
  if (volume().is_folder(file)) return -EISDIR;
  check_access(file, W_OK);
  resize_file(file, size);
  return 0;
}

int64_t describe_volume(User<struct statfs> out) {
  const auto [blocks, free_blocks, inodes, free_inodes] = volume().usage();
  out.write({EXT4_SUPER_MAGIC,
             files::kBlockSize,
             blocks,
             free_blocks,
             free_blocks,
             inodes,
             free_inodes,
             {},
             NAME_MAX,
             files::kBlockSize});
  return 0;
}

int64_t sys_statfs(uint64_t path, User<struct statfs> out) {
  find_inode(AT_FDCWD, path);
  return describe_volume(out);
}

int64_t sys_fstatfs(int descriptor, User<struct statfs> out) {
  file_at<DiskFile>(descriptor, ENOSYS);
  return describe_volume(out);
}

// Programs that copy files go on after this error, which a file system without them gives.
int64_t sys_xattr() { return refuse("extended attributes", EOPNOTSUPP); }

const FileCalls kCalls{
    {SYS_getxattr, handler<sys_xattr>},
    {SYS_lgetxattr, handler<sys_xattr>},
    {SYS_fgetxattr, handler<sys_xattr>},
    {SYS_setxattr, handler<sys_xattr>},
    {SYS_lsetxattr, handler<sys_xattr>},
    {SYS_fsetxattr, handler<sys_xattr>},
    {SYS_listxattr, handler<sys_xattr>},
    {SYS_llistxattr, handler<sys_xattr>},
    {SYS_flistxattr, handler<sys_xattr>},
    {SYS_removexattr, handler<sys_xattr>},
    {SYS_lremovexattr, handler<sys_xattr>},
    {SYS_fremovexattr, handler<sys_xattr>},
    {SYS_newfstatat, handler<sys_newfstatat>},
    {SYS_stat, handler<sys_stat<0>>},
    {SYS_lstat, handler<sys_stat<AT_SYMLINK_NOFOLLOW>>},
    {SYS_statx, handler<sys_statx>},
    {SYS_access, handler<from_here<sys_faccessat, int>>},
    {SYS_faccessat, handler<sys_faccessat>},
    {SYS_faccessat2, handler<sys_faccessat2>},
    {SYS_chmod, handler<from_here<sys_fchmodat, mode_t>>},
    {SYS_fchmod, handler<sys_fchmod>},
    {SYS_fchmodat, handler<sys_fchmodat>},
    {SYS_chown, handler<sys_chown<0>>},
    {SYS_lchown, handler<sys_chown<AT_SYMLINK_NOFOLLOW>>},
    {SYS_fchown, handler<sys_fchown>},
    {SYS_fchownat, handler<sys_fchownat>},
    {SYS_utimensat, handler<sys_utimensat>},
    {SYS_truncate, handler<sys_truncate>},
    {SYS_statfs, handler<sys_statfs>},
    {SYS_fstatfs, handler<sys_fstatfs>},
};

}  // namespace
}  // namespace keel::kernel
