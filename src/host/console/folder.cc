#include "host/console/folder.h"

#include <sys/stat.h>

#include <algorithm>
#include <charconv>

#include "host/event_log.h"
#include "storage/posix_file_system.h"
#include "storage/try.h"

namespace keel::host {
namespace {

namespace fs = std::filesystem;
using storage::os_error;

constexpr uint64_t kLargestFile = 16 * MiB;
constexpr uint64_t kLeastFiles = 16;  // In a full folder, so that to delete one loses little.
// A shipper needs only to be in the daemon's group.
constexpr mode_t kFileMode = 0640;
constexpr mode_t kFolderMode = 0750;

std::string file_name(std::string_view name, VmId vm, int64_t number) {
  return fmt::format("{}.{}.{:019}.jsonl", name, to_hex(vm.value), number);
}

// Nothing for a file that is somebody else's.
std::optional<std::pair<int64_t, VmId>> number_and_vm(const fs::path& file) {
  const fs::path name_and_vm = file.stem().stem();
  const std::string digits = file.stem().extension();
  const std::string id = name_and_vm.extension();
  if (digits.empty() || id.empty()) return std::nullopt;
  std::pair<int64_t, VmId> found;
  std::from_chars(&digits[1], &digits[digits.size()], found.first);
  std::from_chars(&id[1], &id[id.size()], found.second.value, 16);
  if (file.filename() != file_name(name_and_vm.stem().native(), found.second, found.first))
    return std::nullopt;
  return found;
}

// The daemon's umask would shut its group out.
Result<> make_folder(const fs::path& path) {
  std::error_code missing;
  if (path.empty() || fs::is_directory(path, missing)) return {};
  KEEL_TRY(make_folder(path.parent_path()));
  if (::mkdir(path.c_str(), kFolderMode) != 0) return os_error(Errc::io, "make", path);
  fs::permissions(path, static_cast<fs::perms>(kFolderMode), fs::perm_options::add, missing);
  return {};
}

bool was_deleted(const Descriptor& file) {
  struct stat status {};
  return ::fstat(*file, &status) != 0 || status.st_nlink == 0;
}

}  // namespace

uint64_t ConsoleFolder::largest_file() const { return std::min(kLargestFile, options_.room / kLeastFiles); }

void ConsoleFolder::find_old_files() {
  if (knows_old_files_) return;
  std::map<std::pair<int64_t, VmId>, File> found;
  std::error_code error;
  for (fs::directory_iterator next(options_.path, error), end; next != end; next.increment(error)) {
    std::error_code gone;
    const uint64_t size = next->file_size(gone);
    if (const auto key = number_and_vm(next->path()); key && !gone) found[*key] = {next->path(), size};
  }
  if (error) return;
  knows_old_files_ = true;
  for (const auto& [key, file] : found) {
    latest_number_ = key.first;
    Files& files = vms_[key.second];
    files.all.push_back(file);
    files.size += file.size;
    size_ += file.size;
  }
}

Result<> ConsoleFolder::begin_file(Files& files, VmId vm, const std::string& name) {
  KEEL_TRY(make_folder(options_.path));
  KEEL_TRY(options_.may_write());
  find_old_files();
  if (!knows_old_files_) return fail(Errc::io, "cannot list {}", options_.path.native());
  latest_number_ = std::max(latest_number_ + 1, wall_clock_ns());
  const fs::path path = options_.path / file_name(name, vm, latest_number_);
  files.last =
      Descriptor(::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_EXCL | O_CLOEXEC, kFileMode));
  if (!files.last) return os_error(Errc::io, "make", path);
  files.all.push_back({path});
  ::fchmod(*files.last, kFileMode);
  return {};
}

Result<> ConsoleFolder::append(VmId vm, const std::string& name, std::string_view lines) {
  find_old_files();
  Files& files = vms_[vm];
  while (!lines.empty()) {
    const std::string_view part =
        lines.substr(0, lines.find('\n', std::min(largest_file(), lines.size()) - 1) + 1);
    KEEL_TRY(make_room(part.size()));
    if (files.last && (files.all.back().size >= largest_file() || was_deleted(files.last))) close_last(files);
    if (!files.last) KEEL_TRY(begin_file(files, vm, name));
    KEEL_TRY(write(files, part));
    lines.remove_prefix(part.size());
  }
  return {};
}

Result<> ConsoleFolder::write(Files& files, std::string_view lines) {
  File& file = files.all.back();
  for (size_t done = 0; done < lines.size();) {
    const ssize_t count = ::write(*files.last, &lines[done], lines.size() - done);
    if (count < 0) {
      const auto failure = os_error(Errc::io, "write", file.path);
      if (done == 0) return failure;
      // A shipper may have read the half line, so nothing may take its place.
      std::ignore = ::ftruncate(*files.last, static_cast<off_t>(file.size));
      close_last(files);
      if (file.size == 0 && ::unlink(file.path.c_str()) == 0) files.all.pop_back();
      return failure;
    }
    done += count;
  }
  for (uint64_t* size : {&file.size, &files.size, &size_}) *size += lines.size();
  return {};
}

// At the cost of the VM that has the most, so that a loud one cannot push out the lines of a quiet one.
Result<> ConsoleFolder::make_room(uint64_t bytes) {
  while (size_ > 0 && size_ + bytes > options_.room) {
    const auto largest = std::ranges::max_element(vms_, {}, [](const auto& vm) { return vm.second.size; });
    KEEL_TRY(remove_oldest(largest->second));
  }
  return {};
}

Result<> ConsoleFolder::remove_oldest(Files& files) {
  const File& file = files.all.front();
  if (::unlink(file.path.c_str()) != 0 && errno != ENOENT) return os_error(Errc::io, "delete", file.path);
  files.size -= file.size;
  size_ -= file.size;
  files.all.pop_front();
  if (files.all.empty()) files.last = {};
  return {};
}

void ConsoleFolder::sync_last(Files& files) {
  if (files.last && ::fdatasync(*files.last) != 0)
    files.synced = os_error(Errc::io, "sync", files.all.back().path);
}

void ConsoleFolder::close_last(Files& files) {
  sync_last(files);
  files.last = {};
}

Result<> ConsoleFolder::sync(VmId vm) {
  Files& files = vms_[vm];
  sync_last(files);
  if (!files.all.empty() && !sync_path(options_.path))
    files.synced = os_error(Errc::io, "sync", options_.path);
  return std::exchange(files.synced, {});
}

void ConsoleFolder::sweep(const std::set<VmId>& present, Time now) {
  find_old_files();
  for (auto& [vm, files] : vms_) {
    files.absent_since =
        present.contains(vm) ? std::nullopt : std::optional(files.absent_since.value_or(now));
    if (!files.absent_since) continue;
    close_last(files);
    while (now - *files.absent_since >= options_.keep && !files.all.empty() && remove_oldest(files)) continue;
  }
  std::erase_if(vms_, [](const auto& vm) { return vm.second.absent_since && vm.second.all.empty(); });
}

}  // namespace keel::host
