// A small frame that an output waits for is written twice at once: in the log, and as a twin in the file of
// the mark. Damage to either file leaves the other's copy, so the frame need not wait for its mark.
#pragma once

#include <map>
#include <optional>

#include "storage/file_system.h"

namespace keel::storage::segments {

// Finds places for twins. For the core thread.
class Twins {
 public:
  static constexpr uint64_t kStart = kBlockSize;  // After the mark.

  explicit Twins(uint64_t room) : end_(kStart + room) {}

  // The lowest that is free, so that the same few blocks serve again and again.
  std::optional<uint64_t> place(uint64_t sequence, uint64_t size) {
    uint64_t offset = kStart;
    for (const auto& [taken, twin] : needed_) {
      if (offset + size <= taken) break;
      offset = taken + twin.size;
    }
    if (offset + size > end_) return std::nullopt;
    needed_[offset] = {sequence, size};
    return offset;
  }

  // A frame that has been acknowledged says that all before `sequence` had been. Its own twin, or its mark,
  // now shows a start that they are missing if they are.
  void release_before(uint64_t sequence) {
    std::erase_if(needed_, [sequence](const auto& twin) { return twin.second.sequence < sequence; });
  }

 private:
  struct Twin {
    uint64_t sequence = 0;
    uint64_t size = 0;
  };

  const uint64_t end_;
  std::map<uint64_t, Twin> needed_;  // By offset.
};

}  // namespace keel::storage::segments
