// The checkpoints that the store's benchmark sends. Their pages' sums are not true; no reader looks.
#pragma once

#include <random>
#include <span>
#include <vector>

#include "protocol/wire/checkpoint.h"

namespace keel::storage {

// What one replica takes. Rates are for each second.
struct Traffic {
  ImageSizes sizes;
  uint32_t filled_pages = 0;  // Of memory, from page 0; scattered patches fall among them.
  double appends = 0;
  double spike_appends = 0;  // Instead, for the middle tenth of the run.
  double scattered_patches = 0;
  double disk_blocks = 0;
  uint32_t burst_pages = 0;     // Rewritten at a quarter and at three quarters of the run.
  double largest_patch = 1024;  // Their sizes are log-uniform, from a 64th of this.
  // Half of the blocks go round the disk's first eighth, and the rest follow Zipf's law with an exponent of
  // 0.6.
  bool skewed = false;
};

class ChangeMaker {
 public:
  explicit ChangeMaker(uint64_t seed) : random_(seed) {}

  double uniform() { return std::uniform_real_distribution<double>()(random_); }

  // CPU state and inbox, and this checkpoint's share of the scattered patches and disk blocks. `appended`
  // counts the replica's blocks that went round.
  Checkpoint small(const Traffic& traffic, double appends_per_s, CheckpointNumber number, uint32_t& appended);
  Bytes whole_pages(std::span<const uint32_t> pages);
  // Distinct pages in random order, cut into checkpoints of this size.
  std::vector<Bytes> burst(const Traffic& traffic, size_t checkpoint_bytes);

 private:
  void add_page(std::string& changes, Space space, uint32_t page);
  void add_range(std::string& changes, Space space, uint32_t page, size_t size);
  size_t poisson(double mean);

  std::mt19937_64 random_;
};

}  // namespace keel::storage
