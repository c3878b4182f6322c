// A VM's first files: from a folder or a tar archive to the blocks of its disk.
#pragma once

#include <filesystem>
#include <unordered_map>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "files/volume.h"

namespace keel::files {

// A disk in memory. Each block lies behind room for a patch's header, so that it becomes one uncopied.
class SparseDisk final : public Blocks {
 public:
  explicit SparseDisk(uint32_t count) : count_(count) {}
  SparseDisk(const SparseDisk& other) : Blocks(other), count_(other.count_) {
    write_together(other.blocks());
  }
  SparseDisk(SparseDisk&&) = default;
  SparseDisk& operator=(const SparseDisk& other) { return *this = SparseDisk(other); }
  SparseDisk& operator=(SparseDisk&&) = default;

  uint32_t count() const override { return count_; }
  void read(uint32_t block, Block& out) const override;
  void write_together(const BlockMap& blocks) override;

  // Empties the disk into the changes that would make it from zeros, in pieces of a few MiB.
  std::vector<Bytes> take_changes();
  BlockMap blocks() const;  // Those that are not zeros.
  size_t bytes_held() const { return places_.size() * kBlockSize; }

 private:
  struct Slab {
    std::shared_ptr<char> memory;
    std::vector<uint32_t> blocks;
  };

  char* add(uint32_t block);

  uint32_t count_;
  std::vector<Slab> slabs_;
  std::unordered_map<uint32_t, char*> places_;
};

// Formats the disk and unpacks an uncompressed tar archive on it. Safe on any input: names are looked up in
// the new file system alone, and the archive's contents take no more memory than `most_bytes`. Devices and
// named pipes are left out. Errc::invalid: it is no whole archive, or `program` is not an executable in it.
Result<> unpack_root(std::string_view tar, const std::optional<std::string>& program, Blocks& disk,
                     size_t most_bytes);

enum class Times : uint8_t { exact, in_seconds };

// A tar archive of what is in the folder. Symbolic links are kept, not followed.
Result<std::string> pack_folder(const std::filesystem::path& folder, size_t most_bytes,
                                const std::vector<std::filesystem::path>& left_out = {},
                                Times times = Times::exact);

}  // namespace keel::files
