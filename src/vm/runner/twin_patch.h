// Patches for the pages that a runtime writes. Most of a cut's time is spent here.
#pragma once

#include "base/changes.h"

namespace keel::vm {

// How a page differs from its twin, in pieces of 32 bytes.
class Differences {
 public:
  // The same pass brings the twin up to date. Neither page is likely to be in the processor's cache, so it
  // also fetches the next two.
  Differences(char* twin, const char* content, const char* next_twin, const char* next_content);

  size_t bytes() const;
  // As write_diff_patch.
  char* write_patch(char* out, uint32_t page) const;

 private:
  const char* content_;
  std::array<uint64_t, 2> pieces_{};     // A bit for each that differs.
  std::array<uint32_t, 128> differing_;  // For those, a bit for each byte.
};

// The whole page without its runs of zeros, which fresh objects are full of. Null unless that takes fewer
// than `most` bytes.
char* write_sparse_patch(char* out, uint32_t page, const char* content, size_t most);

}  // namespace keel::vm
