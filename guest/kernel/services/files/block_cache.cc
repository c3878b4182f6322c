#include "kernel/services/files/block_cache.h"

#include <sys/syscall.h>

#include <algorithm>

#include "kernel/user.h"

namespace keel::kernel {
namespace {

constexpr size_t kLargest = 4 * MiB;  // What it holds is in checkpoints too.
constexpr size_t kReadAhead = 16;
constexpr uint32_t kNoBlock = UINT32_MAX;

}  // namespace

// Each group of the file system has its tables at the same offsets, so the count of lines is odd.
BlockCache::BlockCache() {
  const size_t count = std::min<size_t>(kLargest, keel_memory_free() / 4) / files::kBlockSize | 1;
  const size_t size = count * files::kBlockSize;
  const int64_t address = forward(SYS_mmap, 0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  if (address < 0) throw Failure{ENOMEM};
  lines_ = {reinterpret_cast<files::Block*>(address), count};  // NOLINT(performance-no-int-to-ptr)
  numbers_.assign(count, kNoBlock);
}

BlockCache::~BlockCache() { forward(SYS_munmap, lines_.data(), lines_.size_bytes()); }

void BlockCache::read(uint32_t block, files::Block& out) {
  const size_t line = block % lines_.size();
  if (!has(block)) {
    const bool in_a_row = block > 0 && has(block - 1);
    const size_t count =
        in_a_row ? std::min<size_t>({kReadAhead, lines_.size() - line, keel_disk_blocks() - block}) : 1;
    keel_disk_read(block, &lines_[line], count);
    for (size_t i = 0; i < count; ++i) numbers_[line + i] = block + i;
  }
  out = lines_[line];
}

void BlockCache::note_written(uint32_t block, const files::Block& content) {
  if (has(block)) lines_[block % lines_.size()] = content;
}

}  // namespace keel::kernel
