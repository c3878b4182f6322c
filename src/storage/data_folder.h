// The data directory, guarded against what people and tools do to it while a store runs.
//
// An open file outlives its name: writes to one that was deleted, replaced or unmounted go on succeeding, and
// are gone at the next start. So the folder holds each of the store's files open, notices when its path leads
// elsewhere, and can then write it back from the descriptor. It looks into the files only to choose
// between two stores.
#pragma once

#include <dirent.h>

#include <filesystem>
#include <map>

#include "base/ids.h"
#include "base/time.h"
#include "storage/watched_file.h"

namespace keel::storage {

// It may serve one store after another.
class DataFolder final : public FileSystem {
 public:
  struct Progress {
    std::pair<Generation, uint64_t> log;  // Its stamp and its length.
    std::string name;
  };

  // Makes the directory if need be, and keeps it locked. Errc::conflict if it already is.
  // `owner` is that of the store's settings.
  static Result<std::shared_ptr<DataFolder>> at(const std::filesystem::path& path, std::string owner = {});

  // Fails unless a start would find, under the path, the very files that the store has been writing.
  // For one thread at a time.
  Result<> check();
  // Fails unless the disk under the path takes a write and a sync. For any thread.
  Result<> probe() const;
  // Makes `check` pass again, and says what that took; nothing if all was well. Files that were deleted or
  // replaced are written back. Whatever stood in their place, and files that others wrote into, are set aside
  // in a subfolder. But another store that has come late to the path is taken in place of this one, and is
  // given the replicas that it lacks. No store may be open. It can be repeated after a failure.
  Result<std::string> mend();
  // Whether some file has lost its name, and would go with the process.
  bool has_only_copy();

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

  // Where the files were, before the path came to lead elsewhere.
  struct Origin {
    std::shared_ptr<DIR> directory;
    std::map<std::string, Inode> files;
  };

  DataFolder(std::filesystem::path path, std::string owner)
      : path_(std::move(path)), owner_(std::move(owner)) {}

  static Result<Inode> inode_at(const std::filesystem::path& path);
  Result<> enter();
  Result<Held> open_anew(const std::string& name, Access access);
  std::map<std::string, Held> all_held();
  bool still_held(const std::string& name, const Held& held);
  tl::unexpected<Error> displaced(const std::string& name) const;
  Result<> check_contents();
  Result<std::string> set_aside_strangers();
  bool has_our_path(DIR& directory) const;
  Result<std::string> set_aside_covered(const Origin& origin) const;
  Result<> hold_all();
  Result<bool> yields_to_newcomer();
  Result<bool> outranks_newcomer();
  std::string bring_replicas_along();
  Result<> put_back(const std::string& name, Held& held);
  Result<> copy_to_draft(Held& held, bool every_block);

  const std::filesystem::path path_;
  const std::string owner_;
  std::shared_ptr<FileSystem> files_;
  std::shared_ptr<DIR> directory_;   // That of `files_`. It leads there even under a mount.
  std::map<Inode, Origin> origins_;  // Until all files have been put back, and the originals set aside.
  Inode folder_;
  std::optional<Inode> left_;  // The folder of the store that gave way, until the path is back there.
  std::shared_ptr<FileSystem> covered_;  // While a change of the path is being mended: where this store lies,
  std::map<VmId, Progress> served_;      // and the replicas of it that VMs had filled.
  std::mutex mutex_;                     // Guards `held_`, and is never held while waiting for the disk.
  std::map<std::string, Held> held_;
};

}  // namespace keel::storage
