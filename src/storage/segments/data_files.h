// The store's segments as one row of addresses, over several files. Linux lets one thread at a time write to
// a file or make it grow, so in a single one the log would wait for sweeps and for growth.
//
// The segments before the *spread* lie in `data`, as all did before format 5. From there on they take turns
// among the files.
#pragma once

#include <array>
#include <atomic>

#include "storage/file_system.h"

namespace keel::storage::segments {

inline constexpr std::array kDataNames{"data",   "data-1", "data-2", "data-3",
                                       "data-4", "data-5", "data-6", "data-7"};

struct DataLayout {
  static constexpr uint64_t kNoSpread = UINT64_MAX;

  struct Place {
    size_t file = 0;  // Of kDataNames.
    uint64_t offset = 0;
  };

  uint64_t segment_size = 0;
  uint64_t spread = kNoSpread;  // The number of a segment.

  size_t files() const { return spread == kNoSpread ? 1 : kDataNames.size(); }
  Place place_of(uint64_t address) const;
  uint64_t address_of(Place place) const;
};

// For any thread. A method that File has too means the same here.
class DataFiles {
 public:
  // For reading, a file that is missing counts as empty.
  static Result<std::shared_ptr<DataFiles>> open(FileSystem& files, DataLayout layout, Access access);
  // The same files, for one who gives up what it cannot read. See sure_reads.h. It misses a later spread.
  std::shared_ptr<DataFiles> with_sure_reads(FileSystem& files) const;

  DataLayout layout() const { return {segment_size_, spread_}; }
  // Durably makes the other files, which are empty. It may be repeated.
  Result<> prepare_spread(FileSystem& files);
  // After that, and once the root says so. `data` must have no part of that segment.
  void spread_from(uint64_t number) { spread_ = number; }

  // Only these may pass the end of a segment.
  Result<> read(uint64_t address, std::span<char> out) const;
  Result<bool> read_what_is_left(uint64_t address, std::span<char> out) const;
  void prefetch(uint64_t address, uint64_t size) const;

  Result<> write(uint64_t address, std::string_view bytes);
  Result<> write_durably(uint64_t address, std::string_view bytes);
  void evict(uint64_t address, uint64_t size);
  Result<> sync();

  // Each of these is for one segment, by its number.
  Result<> reserve(uint64_t number);
  Result<> discard(uint64_t number);
  Result<bool> is_covered(uint64_t number) const;  // Its file reaches to its end.
  Result<bool> has_blocks(uint64_t number) const;  // It may be more than a hole.
  bool is_shared(uint64_t number) const;

  std::vector<uint64_t> shared_segments() const;
  // The first segment from which on no file has a byte.
  Result<uint64_t> end() const;
  bool has_file_for(uint64_t address) const { return find(address).file != nullptr; }

 private:
  explicit DataFiles(DataLayout layout) : segment_size_(layout.segment_size), spread_(layout.spread) {}

  struct Found {
    File* file = nullptr;  // Null if it is missing.
    uint64_t offset = 0;
  };
  Found find(uint64_t address) const;
  Found find_to_write(uint64_t address, uint64_t size) const;
  uint64_t left_in_segment(uint64_t address) const { return segment_size_ - address % segment_size_; }

  const uint64_t segment_size_;
  std::atomic<uint64_t> spread_;
  std::array<std::shared_ptr<File>, kDataNames.size()> files_;  // Nobody uses the others before the spread.
};

}  // namespace keel::storage::segments
