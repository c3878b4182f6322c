// A VM's first files: from a folder or a tar archive to the blocks of its disk.
#pragma once

#include <filesystem>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "files/volume.h"

namespace keel::files {

// A disk in memory.
class SparseDisk final : public Blocks {
 public:
  explicit SparseDisk(uint32_t count) : count_(count) {}

  uint32_t count() const override { return count_; }
  void read(uint32_t block, Block& out) const override;
  void write_together(const BlockMap& blocks) override;

  // Empties the disk into the changes that would make it from zeros, which follow `before`.
  std::string take_changes(std::string_view before = {});
  const BlockMap& blocks() const { return blocks_; }

 private:
  uint32_t count_;
  BlockMap blocks_;
};

// Formats the disk and unpacks an uncompressed tar archive on it. Safe on any input: names are looked up in
// the new file system alone, and the archive's contents take no more memory than `most_bytes`. Devices and
// named pipes are left out. Errc::invalid: it is no whole archive, or `program` is not an executable in it.
Result<> unpack_root(std::string_view tar, const std::optional<std::string>& program, Blocks& disk,
                     size_t most_bytes);

// A tar archive of what is in the folder. Symbolic links are kept, not followed.
Result<std::string> pack_folder(const std::filesystem::path& folder, size_t most_bytes,
                                const std::vector<std::filesystem::path>& left_out = {});

}  // namespace keel::files
