// Calls that name a file. In a VM with no file system, the runner refuses all but the special ones by name.
#include "kernel/calls.h"
#include "kernel/special_files.h"

namespace keel::kernel {
namespace {

// glibc resolves no name, not even `localhost`, unless these can be read or are plainly missing.
bool is_resolvers_setting(uint64_t path) {
  return user_string(path) == "/etc/nsswitch.conf" || user_string(path) == "/etc/resolv.conf";
}

// glibc's fstat.
int64_t sys_newfstatat(int descriptor, uint64_t path, User<struct stat> status, int flags) {
  if ((flags & AT_EMPTY_PATH) == 0 || !user_string(path).empty()) {
    return is_resolvers_setting(path) ? -ENOENT
                                      : forward(SYS_newfstatat, descriptor, path, status.address, flags);
  }
  status.write(file_at(descriptor).status());
  return 0;
}

int64_t sys_openat(int folder, uint64_t path, int flags) {
  if (is_resolvers_setting(path)) return -ENOENT;
  const bool reads_hosts = user_string(path) == kHostsPath && (flags & O_ACCMODE) == O_RDONLY;
  FilePointer file = reads_hosts ? open_hosts() : open_special(user_string(path), flags);
  return file ? add_descriptor(std::move(file), flags) : forward(SYS_openat, folder, path, flags);
}

int64_t sys_open(uint64_t path, int flags) { return sys_openat(AT_FDCWD, path, flags); }

const Calls kCalls{
    {SYS_newfstatat, handler<sys_newfstatat>},
    {SYS_open, handler<sys_open>},
    {SYS_openat, handler<sys_openat>},
};

}  // namespace
}  // namespace keel::kernel
