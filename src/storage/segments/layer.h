// The part of an index that is in memory: what has changed between two sweeps.
#pragma once

#include <map>
#include <memory_resource>

#include "base/ranges.h"
#include "storage/segments/vault.h"

namespace keel::storage::segments {

// Numbers the pages of all three images in one row.
using PageKey = uint64_t;
constexpr PageKey page_key(Space space, uint64_t page) { return (static_cast<uint64_t>(space) << 32) + page; }
constexpr Space space_of(PageKey key) { return static_cast<Space>(key >> 32); }
constexpr uint32_t page_of(PageKey key) { return static_cast<uint32_t>(key); }

inline constexpr uint64_t kLeafPages = 256;

// One patch, where it was written.
struct Link {
  uint64_t address : 48 = 0;
  uint64_t size : 16 = 0;
  uint32_t block_size = 0;  // If not 0, `address` has an LZ4 block, which expands to the patch at `offset`.
  uint32_t offset = 0;

  Extent extent() const { return {address, block_size != 0 ? block_size : static_cast<uint32_t>(size)}; }
};

// What one layer knows of a page. Small patches stay here, as bytes, until a sweep writes them as one. Left
// in the log, each would cost a read and the expansion of its checkpoint, and keep its segment in use.
struct Change {
  uint64_t sum = 0;
  Link base;                 // A whole page or a large patch, which stays in the log. None if its size is 0.
  bool whole = false;        // It starts from zeros, and hides whatever is beneath.
  uint16_t merged_size = 0;  // Of `ranges`, when they were last merged.
  std::pmr::string ranges;
  PartialPage* partial = nullptr;  // In place of `ranges`, once those are large. The layer owns it.

  size_t ranges_size() const { return partial != nullptr ? partial->size() : ranges.size(); }
  template <class Text>
  void append_ranges_to(Text& text) const {
    partial != nullptr ? partial->append_to(text) : void(text.append(ranges.data(), ranges.size()));
  }
};

class Layer {
 public:
  // Begins to fetch into the processor's cache what adding these patches will touch.
  void expect(std::string_view changes) const;
  // `link` says where the patch lies, if it may stay there.
  void add(const Patch& patch, std::optional<Link> link);
  // Takes what `other` knows of the pages from `first` up to `end`.
  void copy(const Layer& other, PageKey first, PageKey end);

  bool empty() const { return leaves_.empty() && cleared_ == decltype(cleared_){}; }
  bool cleared(Space space) const { return cleared_[static_cast<size_t>(space)]; }
  bool has_ranges(PageKey key) const;
  // The first leaf from this one on that it changes; UINT64_MAX if there is none.
  uint64_t next_leaf(uint64_t leaf) const;

  // Calls `use(key, change)` for each page from `first` up to `end` that it changes, in order.
  template <class Use>
  void for_each(PageKey first, PageKey end, Use use) const {
    for (auto at = leaves_.lower_bound(first / kLeafPages);
         at != leaves_.end() && at->first * kLeafPages < end; ++at) {
      const PageKey start = at->first * kLeafPages;
      for (PageKey key = std::max(first, start); key < std::min(end, start + kLeafPages); ++key) {
        if (const uint16_t slot = at->second.slots[key - start]) use(key, at->second.changes[slot - 1]);
      }
    }
  }

  uint64_t owed() const { return owed_; }  // The most that it adds to what a sweep must write.
  uint64_t memory() const { return memory_; }

 private:
  struct Leaf {
    std::pmr::vector<Change> changes;
    std::array<uint16_t, kLeafPages> slots{};  // For each page, 1 more than its place in `changes`; or 0.
  };

  using Leaves = std::pmr::map<uint64_t, Leaf>;

  Leaf& leaf_of(uint64_t number);
  Change& change_of(PageKey key);
  void add_ranges(Change& change, std::string_view ranges);

  // Another thread frees a layer. Millions of small pieces given back to the core's own heap would stall it.
  std::pmr::unsynchronized_pool_resource heap_{{.largest_required_pool_block = 8 * kPageSize}};
  std::pmr::monotonic_buffer_resource partial_pages_;
  Leaves leaves_{&heap_};
  // Each step through the map would miss the processor's cache. The size is odd, so that the images' first
  // leaves have different places.
  std::array<Leaves::value_type*, 251> found_{};
  std::array<bool, kSpaces.size()> cleared_{};
  uint64_t owed_ = 0;
  uint64_t memory_ = 0;
};

}  // namespace keel::storage::segments
