// Which pages of a VM have changed, at one bit each.
#pragma once

#include <bitset>
#include <map>
#include <vector>

#include "protocol/ports/store.h"

namespace keel::backup {

class PageSet {
 public:
  void add(const Checkpoint& checkpoint);
  void add(const PageSet& later);
  void remove(const std::vector<PageRange>& ranges);

  bool empty() const { return chunks_.empty() && !has_clears(); }
  std::vector<PageRange> first(size_t most_pages) const;

  // An image that was cleared is zeros, but for those of its pages that are in the set.
  bool has_clears() const { return cleared_.any(); }
  Bytes take_clears();  // As patches.

 private:
  static constexpr uint32_t kChunkPages = 512;

  void clear(Space space);

  std::map<std::pair<Space, uint32_t>, std::bitset<kChunkPages>> chunks_;  // None is empty.
  std::bitset<kSpaces.size()> cleared_;
};

}  // namespace keel::backup
