// The data directory, guarded against what people and tools do to it while a store runs.
//
// An open file outlives its name: writes to one that was deleted, replaced or unmounted go on succeeding, and
// are gone at the next start. So the folder holds each of the store's files open, notices when its path leads
// elsewhere, and can write a file back from its descriptor. It never takes the store to another directory
// while its own exists.
#pragma once

#include <dirent.h>

#include <filesystem>
#include <map>

#include "base/time.h"
#include "storage/watched_file.h"

namespace keel::storage {

// It may serve one store after another.
class DataFolder final : public FileSystem {
 public:
  // Keeps the directory locked. Errc::conflict if it already is, and Errc::not_found if there is none.
  static Result<std::shared_ptr<DataFolder>> at(const std::filesystem::path& path);

  // It leads to the directory that is held, wherever the path now leads.
  std::filesystem::path held_path() const;
  // The directory still exists, but was moved, unmounted or mounted over.
  bool astray() const;
  // Fails unless a start would find, under the path, the very files that the store has been writing.
  // For one thread at a time.
  Result<> check();
  // Fails unless the disk that `mend` would use takes a write and a sync. For any thread.
  Result<> probe() const;
  // Makes `check` pass again, unless the folder is astray, and says what that took; nothing if all was well.
  // Files that were deleted or replaced are written back, and a deleted directory is made anew at the path.
  // Whatever stood in their place, and files that others wrote into, are set aside in a subfolder. No store
  // may be open. It can be repeated after a failure.
  Result<std::string> mend();
  // Whether some file has lost its name, and would go with the process.
  bool has_only_copy();
  // For a file that holds no data, and that anybody may delete.
  Result<std::unique_ptr<File>> open_unguarded(const std::string& name, Access access) {
    return files_->open(name, access);
  }

  Result<std::unique_ptr<File>> open(const std::string& name, Access access) override;
  Result<> remove(const std::string& name) override;
  Result<std::vector<std::string>> list() override;
  Result<> sync() override { return files_->sync(); }
  uint64_t free_bytes() override { return files_->free_bytes(); }

 private:
  using Inode = std::pair<uint64_t, uint64_t>;  // With its device. Unique while something holds it open.

  struct Held {
    std::shared_ptr<File> file;
    Access access = Access::read;
    Inode inode;
    std::shared_ptr<Watch> watch = std::make_shared<Watch>();
    bool spoiled = false;         // Somebody else has written into it, so what it held is gone.
    std::shared_ptr<File> draft;  // Holds what has been punched out of `file`, while that is being put back.
    std::optional<Time> unreadable_since;
  };

  explicit DataFolder(std::filesystem::path path) : path_(std::move(path)) {}

  static Result<Inode> inode_at(const std::filesystem::path& path);
  Result<> enter();
  bool unlinked() const;
  Result<Held> open_anew(const std::string& name, Access access);
  std::map<std::string, Held> all_held();
  bool still_held(const std::string& name, const Held& held);
  tl::unexpected<Error> displaced(const std::string& name) const;
  Result<> check_contents();
  Result<std::string> set_aside_strangers();
  Result<> hold_all();
  Result<> put_back(const std::string& name, Held& held);
  Result<> copy_to_draft(Held& held, bool every_block);

  const std::filesystem::path path_;
  std::shared_ptr<FileSystem> files_;
  std::shared_ptr<DIR> directory_;  // That of `files_`.
  Inode folder_;
  std::mutex mutex_;  // Guards `held_`, and is never held while waiting for the disk.
  std::map<std::string, Held> held_;
};

}  // namespace keel::storage
