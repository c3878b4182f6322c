// A disk in memory that fails in the ways real ones do, each drawn from a seed. For one thread.
#pragma once

#include <map>
#include <random>

#include "storage/file_system.h"

namespace keel::storage {

// Must outlive the files opened on it. Destroy the store before `restart`, `lose_power` or `restore`.
class FakeFileSystem final : public FileSystem {
  struct Inode;
  using Directory = std::map<std::string, std::shared_ptr<Inode>>;

 public:
  // The disk at one instant, as a backup tool reading a frozen host would see it. Cheap to take and keep.
  class Copy {
    friend FakeFileSystem;
    Directory files_;
  };

  explicit FakeFileSystem(uint64_t seed) : random_(seed) {}

  Result<std::unique_ptr<File>> open(const std::string& name, Access access) override;
  Result<> remove(const std::string& name) override;
  Result<std::vector<std::string>> list() override;
  Result<> sync() override;
  uint64_t free_bytes() override { return full_ ? 0 : free_blocks_.value_or(uint64_t{1} << 28) * kBlockSize; }
  void pause(Duration /*time*/) override {}

  // Stops the host in the middle of a task: after this many more writes, syncs and the like, one is cut
  // short and all others fail. Look at `stopped` after each task, then call one of the next two.
  void stop_after(uint64_t operations) { operations_left_ = operations; }
  bool stopped() const { return stopped_; }
  // The process died. What it wrote stays readable, and is no more durable than it was.
  void restart();
  // Each unsynced sector keeps one of the versions it has had, or is torn between two; each unsynced
  // creation, removal and change of size is kept or undone.
  void lose_power();

  // The next sync fails and loses part of what it covered, although reads go on showing all of it until the
  // cache is dropped or the power lost. Later syncs succeed, and write only what has changed since.
  void fail_next_sync() { fail_sync_ = true; }
  // While it is full, writes that need a new block or a new file fail.
  void set_full(bool full) { full_ = full; }
  // As a copy of the file on XFS does. From then on the disk has only so much room.
  void share_blocks(const std::string& name, uint64_t room);
  // Flips one bit of a file whose name starts with `prefix`, and returns that name, or "" if none has data.
  // Rot takes time, so everything is written back first.
  std::string rot(std::string_view prefix = {});
  // The block that holds this offset cannot be read, or written in part, until it is written whole or freed.
  void spoil(const std::string& name, uint64_t offset);
  // The same for a block that is drawn as for `rot`.
  std::string spoil_any(std::string_view prefix = {});
  void fail_all_reads(bool failing) { reads_fail_ = failing; }
  void fail_some_reads(bool failing) { some_reads_fail_ = failing; }  // Half of them.

  uint64_t bytes_read() const { return bytes_read_; }
  uint64_t bytes_written() const { return bytes_written_; }

  Copy copy() const;
  void restore(const Copy& copy);  // An empty Copy wipes the disk.

 private:
  class OpenFile;

  Result<> begin_change();
  bool take_block();
  std::pair<std::string, uint64_t> settled_block(std::string_view prefix);  // A file's name, and an index.
  bool coin() { return (random_() & 1) != 0; }
  void lose_unsynced(Inode& inode);
  void lose_unsynced_behind_cache(Inode& inode);

  std::mt19937_64 random_;
  Directory files_;
  Directory durable_files_;
  std::optional<uint64_t> operations_left_;
  std::optional<uint64_t> free_blocks_;
  uint64_t bytes_read_ = 0;
  uint64_t bytes_written_ = 0;
  bool stopped_ = false;
  bool fail_sync_ = false;
  bool full_ = false;
  bool reads_fail_ = false;
  bool some_reads_fail_ = false;
};

}  // namespace keel::storage
