// The guest's disk: the local image, behind the writes that have not reached it yet.
#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "vm/runner/block_cache.h"
#include "vm/runner/daemon_link.h"
#include "vm/runner/image.h"
#include "vm/runner/packer.h"

namespace keel::vm {

class Disk {
 public:
  Disk(const Image& image, uint32_t blocks, bool trial) : image_(image), blocks_(blocks), trial_(trial) {}

  void read(PageRun blocks, char* out) const;
  // The same for the kernel. A program that uses the disk itself has a cache that suits it.
  void read_cached(PageRun blocks, char* out);
  void write(PageRun blocks, const char* content);
  bool discard(uint32_t block);  // False on trial.

  size_t dirty_blocks() const { return dirty_.size(); }
  size_t unapplied_blocks() const { return overlay_.size(); }
  size_t cached_blocks() const { return cache_.size() + spare_.size(); }
  void drop_cache() {
    cache_ = {};
    spare_.clear();
  }
  // The guest must wait for the replica to apply more.
  bool full() const {
    return !trial_ && (overlay_.size() >= kMaxUnapplied || sent_.size() >= 16 * kMaxUnapplied);
  }
  void send_changes(DaemonLink& link, Packer& packer);
  void forget_applied(uint64_t applied_epochs);

 private:
  static constexpr size_t kMaxUnapplied = 32 * MiB / kPageSize;
  static constexpr uint64_t kUncut = UINT64_MAX;

  // Writes kept after they are applied, so that a block written again soon is sent as its differences.
  static constexpr size_t kKeptWrites = 32;
  static constexpr size_t kMostSpare = 256;

  using Content = std::array<char, kPageSize>;

  struct Block {
    Block() {}  // NOLINT(modernize-use-equals-default): that would first fill `content` with zeros.

    uint64_t epoch = 0;  // The one that holds this content, counting from 1.
    Content content;
    std::unique_ptr<Content> before;  // As of the last cut, if it has been written since and that is known.
  };
  struct Sent {
    uint64_t epoch;
    uint32_t block;
  };

  using Overlay = std::unordered_map<uint32_t, Block>;

  Block& overlaid(uint32_t number);
  void fetch(uint32_t block);

  const Image& image_;
  const uint32_t blocks_;
  const bool trial_;  // No write ever reaches the image.
  Overlay overlay_;
  std::vector<Overlay::node_type> spare_;  // The C library is slow to allocate this size.
  std::vector<uint32_t> dirty_;
  std::deque<Sent> sent_;
  BlockCache cache_;  // Each write keeps it up to date.
};

}  // namespace keel::vm
