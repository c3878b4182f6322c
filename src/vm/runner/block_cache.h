// Blocks of the disk that the guest's kernel has read lately. Its file system has no cache of its own, since
// that would be in every checkpoint, and to ask the daemon for a block takes tens of microseconds at best.
#pragma once

#include <cstring>
#include <memory>
#include <vector>

#include "base/changes.h"

namespace keel::vm {

class BlockCache {
 public:
  // Null if it does not have the block.
  char* find(uint32_t block) const {
    if (lines_.empty()) return nullptr;
    const Line& line = lines_[block % kLines];
    return line.content && line.block == block ? line.content->data() : nullptr;
  }

  // The caller fills in the content.
  char* add(uint32_t block) {
    lines_.resize(kLines);
    Line& line = lines_[block % kLines];
    if (!line.content) {
      line.content = std::make_unique_for_overwrite<Content>();
      ++size_;
    }
    line.block = block;
    return line.content->data();
  }

  size_t size() const { return size_; }

 private:
  // Each group of the file system has its tables at the same offsets, so this is no power of two.
  static constexpr uint32_t kLines = 1021;

  using Content = std::array<char, kPageSize>;
  struct Line {
    uint32_t block = 0;
    std::unique_ptr<Content> content;
  };

  std::vector<Line> lines_;  // Each block has one that it may be in.
  size_t size_ = 0;
};

}  // namespace keel::vm
