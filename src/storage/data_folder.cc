#include "storage/data_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/changes.h"
#include "storage/disk_store.h"
#include "storage/posix_file_system.h"
#include "storage/segments/survey.h"
#include "storage/transplant.h"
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

std::string path_of_descriptor(const File& file) {
  return fmt::format("/proc/self/fd/{}", file.descriptor());
}

struct stat status_of(const File& file) {
  struct stat status {};
  status.st_nlink = 1;  // If it cannot be told, nothing is punched out of it.
  fstat(file.descriptor(), &status);
  return status;
}

bool is_deleted(const File& file) { return status_of(file).st_nlink == 0; }

// Keys have numbers in their names, as have the logs and images of format 1. The files of an empty store do
// not.
bool is_of_a_replica(const std::string& name) {
  return is_store_file(name) && name.find_first_of("0123456789") != std::string::npos;
}

Result<segments::Survey> look_into(FileSystem& files) {
  return segments::survey(files, segments::Settings().segment);
}

using Replicas = std::map<VmId, DataFolder::Progress>;

Replicas stamped_replicas(const segments::Survey& store) {
  Replicas vms;
  for (const auto& [vm, replica] : store.contents.catalog.replicas) {
    const ReplicaMeta& meta = replica.meta;
    if (meta.stamp) vms[vm] = {{meta.stamp, meta.copying_over.value_or(replica.last())}, meta.name};
  }
  return vms;
}

Replicas stamped_replicas_in(FileSystem& files) {
  return look_into(files).map(stamped_replicas).value_or(Replicas{});
}

// Those that `others` lack, or have less of.
std::set<VmId> fresher(const Replicas& some, const Replicas& others) {
  std::set<VmId> vms;
  for (const auto& [vm, progress] : some) {
    const auto other = others.find(vm);
    if (other == others.end() || other->second.log < progress.log) vms.insert(vm);
  }
  return vms;
}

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
  const std::string path = path_of_descriptor(file);
  const int writable = ::open(path.c_str(), O_WRONLY | O_CLOEXEC);
  if (writable < 0) return os_error(Errc::io, "open", path);
  Result<> punched;
  if (fallocate(writable, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(end)) != 0)
    punched = os_error(Errc::io, "free the room of", path);
  close(writable);
  return punched;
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

// For a full disk, where the directory cannot grow. The files that hold nothing of a replica's own make room
// in it for the longer names.
Result<> rename_in_place(const fs::path& folder, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (name == "acknowledged" || name.starts_with("snapshot-")) unlink((folder / name).c_str());
  }
  for (const std::string& name : names) {
    std::string unused = "_" + name;
    for (std::error_code error; fs::exists(folder / unused, error);) unused.insert(0, 1, '_');
    if (std::rename((folder / name).c_str(), (folder / unused).c_str()) != 0 && errno != ENOENT)
      return os_error(Errc::io, "rename", name);
  }
  return {};
}

fs::path path_of_directory(DIR& directory) { return fmt::format("/proc/self/fd/{}", dirfd(&directory)); }

// Hides these files from any start, durably, and says where they are. They are not deleted, since the place
// of the other copy may not outlast a reboot.
Result<std::string> retire(DIR& directory, const std::vector<std::string>& names) {
  const fs::path folder = path_of_directory(directory);
  const auto aside = move_aside(folder, names);
  if (!aside) KEEL_TRY(rename_in_place(folder, names));
  if (fsync(dirfd(&directory)) != 0) return os_error(Errc::io, "sync", folder);
  return aside ? "in " + aside->filename().native() : "named _*";
}

}  // namespace

Result<std::shared_ptr<DataFolder>> DataFolder::at(const fs::path& path, std::string owner) {
  const std::shared_ptr<DataFolder> folder(new DataFolder(path, std::move(owner)));
  KEEL_TRY(folder->enter());
  KEEL_TRY(folder->hold_all());
  return folder;
}

Result<> DataFolder::hold_all() {
  const auto names = list();
  KEEL_TRY(names);
  for (const std::string& name : *names) {
    if (is_store_file(name)) KEEL_TRY(open(name, Access::read));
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
  KEEL_TRY(make_private_directory(path_));
  const auto folder = inode_at(path_);
  KEEL_TRY(folder);
  if (files_ && *folder == folder_) return {};
  DIR* const opened = opendir(path_.c_str());
  if (opened == nullptr) return os_error(Errc::io, "open", path_);
  const std::shared_ptr<DIR> directory(opened, closedir);
  return open_posix_file_system(path_).map([&](auto files) {
    directory_ = directory;
    files_ = std::move(files);
    folder_ = *folder;
  });
}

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
  KEEL_TRY(make_private_directory(path_));
  const int file = ::open(path_.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (file < 0) return os_error(Errc::io, "write in", path_);
  Result<> took;
  if (write(file, "?", 1) != 1 || fdatasync(file) != 0) took = os_error(Errc::io, "write in", path_);
  close(file);
  return took;
}

Result<std::string> DataFolder::mend() {
  for (const auto& [name, held] : held_) {
    if (!held.file->sync()) held.watch->forget();
  }
  std::ignore = check_contents();  // For the files that it marks.
  const Inode before = folder_;
  if (inode_at(path_) != folder_) {
    served_ = stamped_replicas_in(*files_);
    covered_ = files_;
    Origin& origin = origins_[folder_];
    origin.directory = directory_;
    for (const auto& [name, held] : held_) origin.files[name] = held.inode;
  }
  KEEL_TRY(enter());
  const auto yields = yields_to_newcomer();
  KEEL_TRY(yields);
  if (*yields) {
    held_.clear();
    origins_.clear();
    // An unmount is how an operator reaches what had to stay under the mount, and must not empty the volume.
    const bool goes_back = folder_ == left_;
    left_ = goes_back ? std::nullopt : std::optional(before);
    const std::string moved = goes_back ? "" : bring_replicas_along();
    covered_.reset();
    served_.clear();
    return hold_all().map([&] {
      return fmt::format("{} now leads to another store, which this host uses from now on{}", path_.native(),
                         moved);
    });
  }
  covered_.reset();
  // All go before any comes back. A crash in between then leaves files missing, which a start notices, and
  // not a mix of old and new ones.
  auto done = set_aside_strangers();
  KEEL_TRY(done);
  std::erase_if(held_, [](const auto& entry) { return entry.second.spoiled; });

  size_t put = 0;
  for (auto next = held_.begin(); next != held_.end();) {
    const auto entry = next++;
    auto& [name, held] = *entry;
    if (inode_at(path_ / name) != held.inode) {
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
  for (const auto& [inode, origin] : origins_) {
    if (inode == folder_) continue;
    const auto left = set_aside_covered(origin);
    if (!left) {
      return fail(Errc::io,
                  "the store is both in {} and where that led before, and a later start could run VMs from "
                  "their past; make both places writable: {}",
                  path_.native(), left.error().message);
    }
    *done += *left;
  }
  origins_.clear();
  return done;
}

// The kernel still gives a directory that has been mounted over the path that it had.
bool DataFolder::has_our_path(DIR& directory) const {
  std::error_code error;
  const fs::path was = fs::read_symlink(path_of_directory(directory), error);
  return !error && was == fs::weakly_canonical(path_, error);
}

// A start before the next mount would take the originals for the store, and run VMs from their past.
Result<std::string> DataFolder::set_aside_covered(const Origin& origin) const {
  if (!has_our_path(*origin.directory)) return "";
  const fs::path old = path_of_directory(*origin.directory);
  std::vector<std::string> names;
  for (const auto& [name, inode] : origin.files) {
    const auto held = held_.find(name);
    if (inode_at(old / name) == inode && (held == held_.end() || held->second.inode != inode))
      names.push_back(name);
  }
  if (names.empty()) return "";
  return retire(*origin.directory, names).map([](const std::string& where) {
    return fmt::format("; the old files are {} under the mount", where);
  });
}

// A host that starts before its volume is mounted makes a store in the bare folder, and that one must not
// displace the real one. Giving way destroys nothing: this store has no replica, or lies whole under the
// mount.
Result<bool> DataFolder::yields_to_newcomer() {
  auto found = files_->list();
  KEEL_TRY(found);
  std::erase_if(*found, std::not_fn(is_of_a_replica));
  // One that shares a replica with this store is an older copy of it.
  if (found->empty() ||
      std::ranges::any_of(*found, [this](const auto& name) { return held_.contains(name); }))
    return false;
  if (const auto outranks = outranks_newcomer(); !outranks || *outranks)
    return outranks.map(std::logical_not());
  // The store that this one displaced is uncovered again.
  if (folder_ == left_ && !has_only_copy()) return true;
  std::error_code error;
  const fs::path folder = fs::canonical(path_, error);
  return std::ranges::all_of(held_, [&](const auto& entry) {
    const auto& [name, held] = entry;
    // The kernel still gives a file that has been mounted over the path that it had.
    const bool covered = fs::read_symlink(path_of_descriptor(*held.file), error) == folder / name;
    return inode_at(path_ / name) != held.inode && (covered || !is_of_a_replica(name));
  });
}

// VMs may have been created on the bare folders, or have gone on there.
std::string DataFolder::bring_replicas_along() {
  if (!covered_) return "";
  const std::set<VmId> vms = fresher(served_, stamped_replicas_in(*files_));
  if (vms.empty()) return "";
  const auto stay = transplant(vms, covered_, files_, owner_);
  if (stay.empty()) left_.reset();
  std::string done = fmt::format(", and has moved {} replicas into", vms.size() - stay.size());
  for (const auto& [vm, why] : stay)
    done += fmt::format("; that of {} stays under the mount: {}", served_.at(vm).name, why);
  return done;
}

// A VM that has refilled this store has gone on without the newcomer's replica. One that has not may be
// waiting for it.
Result<bool> DataFolder::outranks_newcomer() {
  if (std::ranges::none_of(held_, [](const auto& entry) { return is_of_a_replica(entry.first); }))
    return false;
  return look_into(*files_).map([this](const segments::Survey& newcomer) {
    // Releases before 0.4.0 name no owner.
    const std::string owner = newcomer.found ? newcomer.found->root.owner() : "";
    return (!owner.empty() && owner != owner_) ||
           (!served_.empty() && fresher(stamped_replicas(newcomer), served_).empty());
  });
}

// They may be somebody's backup, or another host's data, so they are never deleted.
Result<std::string> DataFolder::set_aside_strangers() {
  auto names = files_->list();
  KEEL_TRY(names);
  std::erase_if(*names, [this](const std::string& name) {
    const auto found = held_.find(name);
    const bool own =
        found != held_.end() && !found->second.spoiled && inode_at(path_ / name) == found->second.inode;
    return own || !is_store_file(name);
  });
  if (names->empty()) return "";
  const auto aside = move_aside(path_, *names);
  KEEL_TRY(aside);
  KEEL_TRY(files_->sync());
  return fmt::format("moved {} files that cannot be trusted to {}", names->size(), aside->native());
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
      linkat(AT_FDCWD, path_of_descriptor(*held.file).c_str(), AT_FDCWD, (path_ / name).c_str(),
             AT_SYMLINK_FOLLOW) == 0)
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
  if (inode_at(path_ / kDraftName) != held.inode) return displaced(kDraftName);
  KEEL_TRY(move_file(path_ / kDraftName, path_ / name));
  return files_->sync();
}

bool DataFolder::has_only_copy() {
  return std::ranges::any_of(all_held(), [](const auto& entry) { return is_deleted(*entry.second.file); });
}

}  // namespace keel::storage
