#include "storage/data_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/changes.h"
#include "os/descriptor.h"
#include "storage/disk_store.h"
#include "storage/place_file.h"
#include "storage/posix_file_system.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDraftName = "being-put-back";
constexpr uint64_t kPastAnyEnd = uint64_t{1} << 42;
constexpr size_t kCopyPiece = 256 * KiB;
constexpr uint64_t kMostUnfreed = 64 * MiB;
constexpr Duration kLongestPassingError = 1min;
// One bad block is rot, which the store's checksums find and repair at less cost. An older copy differs in at
// least two: a page and its sum, or a frame and the mark.
constexpr size_t kSamplesOfAnotherWriter = 2;

struct stat status_of(const File& file) {
  struct stat status {};
  status.st_nlink = 1;  // If it cannot be told, nothing is punched out of it.
  fstat(file.descriptor(), &status);
  return status;
}

bool is_deleted(const File& file) { return status_of(file).st_nlink == 0; }

bool is_ours(const std::string& name) { return name == kPlaceName || is_store_file(name); }

// Keeps holes. `on_copied` hears how far it has come. Errc::corrupt if it is the source that fails. Unless
// `every_block` is needed, one that cannot be read becomes zeros.
Result<> copy_contents(File& from, File& to, bool every_block,
                       const std::function<Result<>(uint64_t end)>& on_copied) {
  const auto unreadable = [](const auto& result) {
    return fail(Errc::corrupt, "{}", result.error().message);
  };
  const auto size = from.size();
  if (!size) return unreadable(size);
  alignas(kBlockSize) std::array<char, kCopyPiece> piece;  // The source may be open for direct access.
  for (uint64_t offset = 0; offset < *size; offset += kCopyPiece) {
    const auto data = from.next_data(offset);
    if (!data) return unreadable(data);
    if (!*data) break;
    offset = **data / kBlockSize * kBlockSize;
    const auto read =
        every_block ? from.read(offset, piece) : from.read_what_is_left(offset, piece).map([](bool) {});
    if (!read) return unreadable(read);
    for (size_t first = 0, end = 0; first < kCopyPiece; first = end += kBlockSize) {
      while (end < kCopyPiece && !all_zeros(piece.data() + end)) end += kBlockSize;
      if (end > first) KEEL_TRY(to.write(offset + first, {piece.data() + first, end - first}));
    }
    KEEL_TRY(on_copied(offset + kCopyPiece));
  }
  KEEL_TRY(to.resize(*size));
  return to.sync();
}

// The store may have it open only for reading.
Result<> punch_out(const File& file, uint64_t end) {
  const std::string path = path_of_descriptor(file.descriptor());
  const Descriptor writable(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!writable) return os_error(Errc::io, "open", path);
  if (fallocate(*writable, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(end)) != 0)
    return os_error(Errc::io, "free the room of", path);
  return {};
}

Result<> move_file(const fs::path& from, const fs::path& to) {
  return std::rename(from.c_str(), to.c_str()) == 0 ? Result<>{} : os_error(Errc::io, "rename", from);
}

// Gives the new subfolder.
Result<fs::path> move_aside(const fs::path& folder, const std::vector<std::string>& names) {
  std::string aside = folder / "set-aside-XXXXXX";
  if (mkdtemp(aside.data()) == nullptr) return os_error(Errc::io, "make", aside);
  for (const std::string& name : names) {
    if (const auto moved = move_file(folder / name, fs::path(aside) / name); !moved) {
      rmdir(aside.c_str());  // If it is empty.
      return pass_on(moved);
    }
  }
  return aside;
}

}  // namespace

Result<std::shared_ptr<DataFolder>> DataFolder::at(const fs::path& path) {
  const std::shared_ptr<DataFolder> folder(new DataFolder(path));
  KEEL_TRY(folder->enter());
  KEEL_TRY(folder->hold_all());
  return folder;
}

Result<> DataFolder::hold_all() {
  const auto names = list();
  KEEL_TRY(names);
  for (const std::string& name : *names) {
    if (is_ours(name)) KEEL_TRY(open(name, Access::read));
  }
  return {};
}

Result<DataFolder::Inode> DataFolder::inode_at(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) == 0) return Inode(status.st_dev, status.st_ino);
  return os_error(errno == ENOENT ? Errc::not_found : Errc::io, "find", path);
}

// Takes whichever directory the path now leads to.
Result<> DataFolder::enter() {
  DIR* const opened = opendir(path_.c_str());
  if (opened == nullptr) return os_error(errno == ENOENT ? Errc::not_found : Errc::io, "open", path_);
  const std::shared_ptr<DIR> directory(opened, closedir);
  const fs::path through = path_of_descriptor(dirfd(opened));
  const auto folder = inode_at(through);
  KEEL_TRY(folder);
  return open_posix_file_system(path_, through).map([&](auto files) {
    directory_ = directory;
    files_ = std::move(files);
    folder_ = *folder;
  });
}

fs::path DataFolder::held_path() const { return path_of_descriptor(dirfd(directory_.get())); }

bool DataFolder::unlinked() const {
  struct stat status {};
  return fstat(dirfd(directory_.get()), &status) == 0 && status.st_nlink == 0;
}

bool DataFolder::astray() const { return inode_at(path_) != folder_ && !unlinked(); }

Result<DataFolder::Held> DataFolder::open_anew(const std::string& name, Access access) {
  auto file = files_->open(name, access);
  KEEL_TRY(file);
  struct stat status {};
  if (fstat((*file)->descriptor(), &status) != 0) return os_error(Errc::io, "stat", path_ / name);
  Held held{std::move(*file), access, {status.st_dev, status.st_ino}};
  held.watch->after_resize(status.st_size);
  return held;
}

Result<std::unique_ptr<File>> DataFolder::open(const std::string& name, Access access) {
  std::unique_lock lock(mutex_);
  const auto found = held_.find(name);
  const bool known = found != held_.end();
  if (known && found->second.access == access && access != Access::read) {
    return watched(found->second.file, found->second.watch);
  }
  lock.unlock();
  const auto fresh = open_anew(name, access);
  if (!fresh) return known && fresh.error().code == Errc::not_found ? displaced(name) : pass_on(fresh);
  std::shared_ptr<File> replaced;  // Closed once the lock is free.
  const std::lock_guard again(mutex_);
  Held& held = held_.try_emplace(name, *fresh).first->second;
  if (held.inode != fresh->inode) return displaced(name);
  if (access != Access::read) {
    replaced = std::exchange(held.file, fresh->file);
    held.access = access;
  }
  return watched(fresh->file, held.watch);
}

Result<> DataFolder::remove(const std::string& name) {
  std::unique_lock lock(mutex_);
  const auto closed_last = held_.extract(name);
  lock.unlock();
  return files_->remove(name);
}

// Recovery must not take a file that vanished a moment ago for one that is lost.
Result<std::vector<std::string>> DataFolder::list() {
  auto names = files_->list();
  KEEL_TRY(check());
  return names;
}

std::map<std::string, DataFolder::Held> DataFolder::all_held() {
  const std::lock_guard lock(mutex_);
  return held_;
}

bool DataFolder::still_held(const std::string& name, const Held& held) {
  const std::lock_guard lock(mutex_);
  const auto found = held_.find(name);
  return found != held_.end() && found->second.inode == held.inode;
}

tl::unexpected<Error> DataFolder::displaced(const std::string& name) const {
  return fail(Errc::io, "{} was deleted, moved or replaced", (path_ / name).native());
}

Result<> DataFolder::check() {
  if (inode_at(path_) != folder_) {
    return fail(Errc::io, "{} was deleted, moved, unmounted or mounted over", path_.native());
  }
  for (const auto& [name, held] : all_held()) {
    if (inode_at(path_ / name) != held.inode && still_held(name, held)) return displaced(name);
    // If the kernel's own write-back has failed, it may drop those pages at any time, and reads would then
    // give older bytes. The store's next sync could be far off, so this asks now, with a range that holds
    // nothing.
    if (held.access == Access::write) KEEL_TRY(watched(held.file, held.watch)->write_back(kPastAnyEnd, 1));
  }
  return check_contents();
}

Result<> DataFolder::check_contents() {
  Result<> disk;
  std::map<std::string, Watch::Findings> differing;
  size_t changed_samples = 0;
  for (const auto& [name, held] : all_held()) {
    auto findings = held.watch->compare(*held.file);
    if (findings && findings->changed_samples > 0) {
      // A write-back that failed looks the same. The kernel reports it only once, so the store must hear of
      // it.
      findings = watched(held.file, held.watch)->sync().and_then([&held = held] {
        return held.watch->compare(*held.file);
      });
    }
    if (!findings) disk = pass_on(findings);
    if (!findings || (!findings->cut_short && findings->changed_samples == 0)) continue;
    changed_samples += findings->changed_samples;
    differing[name] = *findings;
  }
  const std::lock_guard lock(mutex_);
  for (const auto& [name, findings] : differing) {
    const auto found = held_.find(name);
    if (found == held_.end() || (!findings.cut_short && changed_samples < kSamplesOfAnotherWriter)) continue;
    found->second.spoiled = true;
    disk = fail(Errc::io, "{} was overwritten or cut short by another program", (path_ / name).native());
  }
  return disk;
}

Result<> DataFolder::probe() const {
  if (astray()) return {};  // Nothing more is to be written.
  if (unlinked()) KEEL_TRY(make_private_directory(path_));
  const Descriptor file(::open(path_.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file || write(*file, "?", 1) != 1 || fdatasync(*file) != 0)
    return os_error(Errc::io, "write in", path_);
  return {};
}

Result<std::string> DataFolder::mend() {
  for (const auto& [name, held] : held_) {
    if (!held.file->sync()) held.watch->forget();
  }
  std::ignore = check_contents();  // For the files that it marks.
  if (unlinked()) {
    KEEL_TRY(make_private_directory(path_));
    KEEL_TRY(enter());
  }
  // All go before any comes back. A crash in between then leaves files missing, which a start notices, and
  // not a mix of old and new ones.
  auto done = set_aside_strangers();
  KEEL_TRY(done);
  std::erase_if(held_, [](const auto& entry) { return entry.second.spoiled; });

  size_t put = 0;
  for (auto next = held_.begin(); next != held_.end();) {
    const auto entry = next++;
    auto& [name, held] = *entry;
    if (inode_at(held_path() / name) != held.inode) {
      const auto back = put_back(name, held);
      if (!back && back.error().code != Errc::corrupt) return pass_on(back);
      if (!back) {
        held_.erase(entry);
        continue;
      }
      ++put;
    }
    // Anew in any case, since the old descriptor would report old failures to the next store.
    auto fresh = open_anew(name, Access::read);
    KEEL_TRY(fresh);
    fresh->watch = held.watch;
    held = std::move(*fresh);
  }
  if (put > 0)
    *done += fmt::format("{}put {} files back in {}", done->empty() ? "" : ", and ", put, path_.native());
  return done;
}

// They may be somebody's backup, or another host's data, so they are never deleted.
Result<std::string> DataFolder::set_aside_strangers() {
  auto names = files_->list();
  KEEL_TRY(names);
  std::erase_if(*names, [this](const std::string& name) {
    const auto found = held_.find(name);
    const bool own =
        found != held_.end() && !found->second.spoiled && inode_at(held_path() / name) == found->second.inode;
    return own || !is_ours(name);
  });
  if (names->empty()) return "";
  const auto aside = move_aside(held_path(), *names);
  KEEL_TRY(aside);
  KEEL_TRY(files_->sync());
  return fmt::format("moved {} files that cannot be trusted to {}", names->size(),
                     (path_ / aside->filename()).native());
}

// A deleted file keeps its room, and the volume may have none for a second copy. So each part of it is freed
// once the draft has that durably, and the draft is kept for the next try.
Result<> DataFolder::copy_to_draft(Held& held, bool every_block) {
  if (!held.draft) {
    KEEL_TRY(files_->remove(kDraftName));
    KEEL_TRY(files_->open(kDraftName, Access::write).map([&](auto draft) { held.draft = std::move(draft); }));
  }
  const bool deleted = is_deleted(*held.file);
  const uint64_t step = std::min(kMostUnfreed, files_->free_bytes() / 2);
  uint64_t freed = 0;
  return copy_contents(*held.file, *held.draft, every_block, [&](uint64_t end) -> Result<> {
    if (!deleted || end - freed + kCopyPiece < step) return {};
    KEEL_TRY(held.draft->sync());
    held.watch->forget();  // Or the holes would pass for another program's writes.
    return punch_out(*held.file, freed = end);
  });
}

Result<> DataFolder::put_back(const std::string& name, Held& held) {
  constexpr uint64_t kStatBlock = 512;
  // A file that was only moved frees nothing, but if it is still on this volume it can have its name again.
  if (!held.draft && status_of(*held.file).st_blocks * kStatBlock > files_->free_bytes() &&
      linkat(AT_FDCWD, path_of_descriptor(held.file->descriptor()).c_str(), AT_FDCWD,
             (held_path() / name).c_str(), AT_SYMLINK_FOLLOW) == 0)
    return files_->sync();
  // What cannot be read of a deleted file goes for good, so the error first gets time to pass.
  const Time now = std::chrono::steady_clock::now();
  const bool patient =
      is_deleted(*held.file) && now - held.unreadable_since.value_or(now) < kLongestPassingError;
  if (const auto copied = copy_to_draft(held, patient); !copied) {
    if (copied.error().code == Errc::corrupt && patient) {
      held.unreadable_since = held.unreadable_since.value_or(now);
      return fail(Errc::io, "{}", copied.error().message);
    }
    if (copied.error().code == Errc::corrupt || !is_deleted(*held.file)) {
      held.draft.reset();
      KEEL_TRY(files_->remove(kDraftName));
    }
    return pass_on(copied);
  }
  // The draft is the file from now on, even if it has been deleted or moved in its turn.
  held.file = std::exchange(held.draft, nullptr);
  const struct stat status = status_of(*held.file);
  held.inode = {status.st_dev, status.st_ino};
  if (inode_at(held_path() / kDraftName) != held.inode) return displaced(kDraftName);
  KEEL_TRY(move_file(held_path() / kDraftName, held_path() / name));
  return files_->sync();
}

bool DataFolder::has_only_copy() {
  return std::ranges::any_of(all_held(), [](const auto& entry) { return is_deleted(*entry.second.file); });
}

}  // namespace keel::storage
