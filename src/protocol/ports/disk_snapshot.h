// A replica's disk image as of one checkpoint, while later ones go on being applied. The replica saves each
// block here before it first changes it. So read the image, and then take from here whatever is here.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <ranges>
#include <vector>

#include "base/changes.h"
#include "base/ids.h"

namespace keel {

// For any thread.
class DiskSnapshot {
 public:
  explicit DiskSnapshot(Position as_of) : as_of(as_of) {}

  bool has(uint32_t block) const {
    const std::lock_guard lock(mutex_);
    return saved_.contains(block);
  }

  // Puts the block's old content in `out`, if the image no longer has it.
  void restore(uint32_t block, char* out) const {
    const std::lock_guard lock(mutex_);
    if (const auto found = saved_.find(block); found != saved_.end()) apply_patch(found->second, out);
  }

  std::vector<uint32_t> saved_blocks() const {
    const std::lock_guard lock(mutex_);
    const auto blocks = std::views::keys(saved_);
    return {blocks.begin(), blocks.end()};
  }

  // `changes` set whole blocks.
  void save(const Bytes& changes) {
    const std::lock_guard lock(mutex_);
    std::string_view rest = kept_.emplace_back(changes).view();
    while (const auto patch = take_patch(rest)) saved_.try_emplace(patch->header.page, *patch);
    lapsed_ = lapsed_ || saved_.size() > kMostBlocks;
  }

  // It is no longer kept up, so whatever has been read through it may be a mix of checkpoints.
  bool lapsed() const { return lapsed_; }
  void lapse() { lapsed_ = true; }

  const Position as_of;

 private:
  static constexpr size_t kMostBlocks = 256 * MiB / kPageSize;

  mutable std::mutex mutex_;
  std::deque<Bytes> kept_;
  std::map<uint32_t, Patch> saved_;  // Their payloads are in `kept_`.
  std::atomic<bool> lapsed_ = false;
};

}  // namespace keel
