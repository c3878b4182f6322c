#include "backup/mount_guard.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <optional>
#include <utility>

namespace keel::backup {
namespace {

namespace fs = std::filesystem;

// Of the folder that any mount there covers, since a listing does not cross mounts.
std::optional<ino_t> listed_inode(const fs::path& folder) {
  const std::unique_ptr<DIR, int (*)(DIR*)> above(opendir(folder.parent_path().c_str()), closedir);
  while (const dirent* entry = above ? readdir(above.get()) : nullptr) {
    if (folder.filename() == entry->d_name) return entry->d_ino;
  }
  return std::nullopt;
}

// systemd mounts each of a unit's ReadWritePaths on itself, even if it is bare. That does not count.
bool is_mounted_on(const fs::path& folder) {
  struct statx own {};
  struct statx above {};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_INO, &own) != 0 ||
      (own.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 ||
      statx(AT_FDCWD, folder.parent_path().c_str(), 0, 0, &above) != 0)
    return false;
  return own.stx_dev_major != above.stx_dev_major || own.stx_dev_minor != above.stx_dev_minor ||
         listed_inode(folder) != own.stx_ino;
}

bool is_within(const fs::path& path, const fs::path& folder) {
  return std::mismatch(folder.begin(), folder.end(), path.begin(), path.end()).first == folder.end();
}

struct Whereabouts {
  fs::path real;
  fs::path mount;
};

Result<Whereabouts> locate(const fs::path& folder) {
  std::error_code error;
  const fs::path real = canonical(folder, error);
  if (error) return fail(Errc::io, "cannot read {}: {}", folder.string(), error.message());
  fs::path mount = real;
  while (mount.has_relative_path() && !is_mounted_on(mount)) mount = mount.parent_path();
  return Whereabouts{real, mount};
}

}  // namespace

Result<size_t> depth_below_mount(const fs::path& folder) {
  return locate(folder).map([](const Whereabouts& found) -> size_t {
    return std::distance(found.real.begin(), found.real.end()) -
           std::distance(found.mount.begin(), found.mount.end());
  });
}

Result<> MountGuard::check(const fs::path& folder) {
  const Result<Whereabouts> found = locate(folder);
  if (!found) return pass_on(found);
  const auto& [real, mount] = *found;
  const std::lock_guard lock(mutex_);
  if (is_within(real, note_.saved) && !is_within(mount, note_.saved)) {
    return fail(
        Errc::io, "{} is no longer mounted{}", note_.saved,
        note_.save ? fmt::format(". If that is for good, remove {} and restart the host", note_.file.string())
                   : "");
  }
  if (std::exchange(note_.saved, mount.string()) != mount.string() && note_.save) note_.save(note_.saved);
  return {};
}

}  // namespace keel::backup
