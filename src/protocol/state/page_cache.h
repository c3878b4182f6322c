// The pages of the inbox's tables that a primary has in memory. It does no I/O: a read of any other page only
// notes that the page is wanted, and its caller tries again once the store has supplied it.
//
// A changed page stays here until its checkpoint is in the images, so the store's copy of any other is
// current.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <set>
#include <vector>

#include "base/changes.h"
#include "base/ids.h"
#include "base/result.h"

namespace keel {

class PageCache {
 public:
  static constexpr size_t kPages = 8 * MiB / kPageSize;

  explicit PageCache(size_t capacity = kPages) : capacity_(capacity) {}

  // Whether `reads` had all that it needed. If not, nothing that it found may be believed. If so, the same
  // reads succeed until the next write or trim. Only an attempt may miss, so no miss can pass for "not
  // there".
  template <class Reads>
  bool attempt(const Reads& reads) {
    const uint64_t before = misses_;
    ++attempts_;
    reads();
    --attempts_;
    return misses_ == before;
  }
  const char* read(uint32_t page);  // Null for a miss.
  void read_ahead(uint32_t page);
  // A miss for no page, for work that must wait for the next supply.
  void defer();
  bool has(uint32_t page) const { return pages_.contains(page); }

  void start(uint32_t page);  // It is known to be zeros.
  void write(uint32_t page, size_t offset, std::string_view bytes);
  void erase(uint32_t page);
  // Patches for all that was written since the last call, which the checkpoint `number` will carry.
  std::string take_changes(CheckpointNumber number);

  bool wants_supply() const { return deferred_ || !wanted_.empty(); }
  std::vector<uint32_t> take_wanted();  // Sorted.
  // Takes the store's answer, which is empty if the read failed. Nothing may be trimmed between the two.
  Result<> supply(std::string_view changes);
  uint64_t supplies() const { return supplies_; }

  // `trim` spares the pages that were used since `begin_round`, so that a read of many can finish.
  void begin_round() { round_began_ = uses_; }
  void trim(CheckpointNumber applied);
  size_t size() const { return pages_.size(); }

 private:
  struct Range {
    uint16_t offset = 0;
    uint16_t size = 0;
  };
  struct Page {
    alignas(uint64_t) std::array<char, kPageSize> bytes{};
    uint64_t used = 0;
    CheckpointNumber written_in = 0;
    boost::container::small_vector<Range, 4> unwritten;
  };

  void note_change(uint32_t number, Page& page, Range range);
  static char* write_patch(char* out, uint32_t number, const Page& page);

  size_t capacity_;
  boost::unordered_flat_map<uint32_t, std::unique_ptr<Page>> pages_;
  std::vector<uint32_t> changed_;
  std::set<uint32_t> erased_;
  std::vector<uint32_t> wanted_;  // In the order of asking.
  boost::unordered_flat_set<uint32_t> is_wanted_;
  bool deferred_ = false;
  int attempts_ = 0;
  uint64_t misses_ = 0;
  uint64_t supplies_ = 0;
  uint64_t uses_ = 0;
  uint64_t round_began_ = 0;
};

}  // namespace keel
