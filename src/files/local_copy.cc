#include "files/local_copy.h"

#include <sys/stat.h>

#include <random>
#include <ranges>

#include "os/descriptor.h"
#include "protocol/wire/reasons.h"

namespace keel::files {
namespace {

namespace fs = std::filesystem;

bool set_time(const std::string& path, const CopyEntry& entry) {
  const std::array<timespec, 2> times{timespec{0, UTIME_OMIT}, timespec{entry.modified, 0}};
  return ::utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW) == 0;
}

bool write_file(const Copy::Item& item, const fs::path& path) {
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) return false;
  for (const auto& [offset, bytes] : item.data) {
    for (size_t done = 0; done < bytes.size();) {
      const ssize_t count =
          ::pwrite(*file, bytes.data() + done, bytes.size() - done, static_cast<off_t>(offset + done));
      if (count < 0) return false;
      done += count;
    }
  }
  return ::ftruncate(*file, static_cast<off_t>(item.entry.size)) == 0 &&
         ::fchmod(*file, item.entry.mode & ACCESSPERMS) == 0;
}

// A rename replaces a link, where to open the path would follow it.
bool put_in_place(const Copy::Item& item, const std::string& top, const std::string& draft_name) {
  const CopyEntry& entry = item.entry;
  const fs::path path = top + entry.path;
  const fs::path draft = path.parent_path() / draft_name;
  const bool made = S_ISLNK(entry.mode)    ? ::symlink(entry.target.c_str(), draft.c_str()) == 0
                    : entry.target.empty() ? write_file(item, draft)
                                           : ::link((top + entry.target).c_str(), draft.c_str()) == 0;
  if (made && set_time(draft, entry) && ::rename(draft.c_str(), path.c_str()) == 0) return true;
  const int error = errno;
  ::unlink(draft.c_str());
  errno = error;
  return false;
}

}  // namespace

Result<> write_copy(const Copy& copy, const fs::path& target) {
  const std::string& top = target.native();
  const auto failure = [&](const CopyEntry& entry) {
    return fail(Errc::io, "cannot write {}{}: {}", top, entry.path, std::generic_category().message(errno));
  };
  for (const auto& [entry, data] : copy.items()) {
    struct stat there {};
    if (::lstat((top + entry.path).c_str(), &there) != 0 || S_ISDIR(there.st_mode) == S_ISDIR(entry.mode))
      continue;
    return fail(Errc::conflict, reason::kWrongFileType, "{}{} is {} folder, unlike the VM's", top, entry.path,
                S_ISDIR(there.st_mode) ? "a" : "not a");
  }
  const std::string draft_name = fmt::format(".keel-cp-{:08x}", std::random_device()());
  std::vector<const CopyEntry*> new_folders;
  for (const Copy::Item& item : copy.items()) {
    const std::string path = top + item.entry.path;
    if (!S_ISDIR(item.entry.mode)) {
      if (!put_in_place(item, top, draft_name)) return failure(item.entry);
    } else if (::mkdir(path.c_str(), S_IRWXU) == 0) {
      new_folders.push_back(&item.entry);
    } else if (std::error_code error; errno != EEXIST || !fs::is_directory(fs::symlink_status(path, error))) {
      return failure(item.entry);  // Where case makes no difference, an earlier link may have this name.
    }
  }
  // Only now, since one may not let its owner write.
  for (const CopyEntry* folder : std::views::reverse(new_folders)) {
    if (::chmod((top + folder->path).c_str(), folder->mode & ALLPERMS) != 0 ||
        !set_time(top + folder->path, *folder))
      return failure(*folder);
  }
  return {};
}

}  // namespace keel::files
