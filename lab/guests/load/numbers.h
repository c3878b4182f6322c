// The fresh random number of each instruction, kept in memory and in the disk's last blocks.
#pragma once

#include <span>
#include <vector>

#include "load/ledger.h"

namespace keel::load {

class Numbers {
 public:
  // Has room for `expected` numbers, up to a sixteenth of the VM. Past that, the oldest become a digest.
  Numbers(Devices& devices, uint64_t expected);

  uint64_t draw();

  uint64_t disk_blocks() const { return on_disk_ ? ring_.size_bytes() / kPage : 0; }
  uint64_t count() const { return count_; }
  uint64_t folded() const { return count_ - std::min<uint64_t>(count_, ring_.size()); }
  uint64_t folded_digest() const { return folded_digest_; }
  // As many as fit a reply.
  std::vector<uint64_t> read(uint64_t from) const;

  // Compares the disk's copy with that in memory.
  void audit(Ledger& ledger);

 private:
  const char* page(uint64_t number) const { return reinterpret_cast<char*>(ring_.data()) + number * kPage; }

  Devices& devices_;
  bool on_disk_;
  std::span<uint64_t> ring_;
  uint64_t first_block_;
  uint64_t count_ = 0;
  uint64_t folded_digest_ = 0;
};

}  // namespace keel::load
