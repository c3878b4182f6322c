// Finds the parts of a page that have changed without reading its twin. A cut waits for memory, and most hot
// pages have changed little or not at all.
#pragma once

#include "base/changes.h"

namespace keel::vm {

// A bit for each part of a page.
using Parts = uint16_t;
inline constexpr Parts kAllParts = UINT16_MAX;
inline constexpr size_t kPartSize = kPageSize / 16;
inline constexpr size_t kLine = 64;  // Of the processor's cache.

// They are universal hashes, under a random key that never leaves this process. So whoever chooses a part's
// bytes, a change is missed with a chance of one in 2^64.
class Fingerprints {
 public:
  // What the caller will soon read. The processor fetches twice as fast if it is asked a little at a time.
  struct Upcoming {
    const char* page;
    Parts parts;
  };

  // Takes them anew, and returns the parts in which they differ.
  Parts renew(const char* content, const std::array<Upcoming, 2>& upcoming = {});
  void prefetch() const {
    __builtin_prefetch(&of_parts_.front());
    __builtin_prefetch(&of_parts_.back());
  }

 private:
  std::array<uint64_t, kPageSize / kPartSize> of_parts_{};
};

}  // namespace keel::vm
