// Blocks of the disk in memory. A read that misses goes to the host's store, which is too slow for work on
// every file of a root.
#pragma once

#include <span>
#include <vector>

#include "files/volume.h"

namespace keel::kernel {

// It borrows the program's memory, and gives all of it back.
class BlockCache {
 public:
  BlockCache();
  BlockCache(const BlockCache&) = delete;
  ~BlockCache();

  void read(uint32_t block, files::Block& out);
  void note_written(uint32_t block, const files::Block& content);

 private:
  bool has(uint32_t block) const { return numbers_[block % lines_.size()] == block; }

  std::span<files::Block> lines_;  // Each block has one that it may be in.
  std::vector<uint32_t> numbers_;  // Of the block in each.
};

}  // namespace keel::kernel
