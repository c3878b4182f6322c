// What makes each write's keystream its own. An address is written again on each lap, after a crash, and in
// every copy of the directory. So a random nonce is drawn whenever a start or a new segment begins a stretch
// of writes, and no address is written twice within one stretch.
#pragma once

#include <cstdint>
#include <mutex>
#include <vector>

namespace keel::storage::segments {

// It reaches to the next one, or to the end of its segment.
struct Stretch {
  uint64_t address = 0;
  uint64_t nonce = 0;
};

// For any thread. Bytes in no stretch are of format 2, whose nonce is always 0.
class Nonces {
 public:
  explicit Nonces(uint64_t segment_size) : segment_size_(segment_size) {}

  // It replaces all that the segment had from that address on.
  void begin(Stretch stretch);
  std::vector<Stretch> in_segment(uint64_t number) const;

  struct Found {
    uint64_t nonce = 0;
    uint64_t end = 0;
  };
  Found at(uint64_t address) const;

 private:
  const uint64_t segment_size_;
  mutable std::mutex mutex_;
  std::vector<std::vector<Stretch>> segments_;  // Each in the order of its addresses.
};

}  // namespace keel::storage::segments
