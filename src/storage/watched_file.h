// One of the store's files, held open, with enough memory of what was written to notice another writer.
#pragma once

#include <array>
#include <mutex>
#include <vector>

#include "storage/file_system.h"

namespace keel::storage {

// It judges by contents alone, so that reading, touching or linking a file never counts against it.
// Safe to use from several threads, of which one at a time writes to any one place.
class Watch {
 public:
  struct Findings {
    bool cut_short = false;
    size_t changed_samples = 0;
  };

  // Each of these brackets one of the store's own changes.
  void before_write(uint64_t offset, uint64_t end);
  void after_write(uint64_t offset, std::string_view first_bytes, uint64_t end);
  void before_resize(uint64_t size);
  void after_resize(uint64_t size);
  // A disk that has failed need not hold what was written, through no other writer's doing.
  void forget();

  // Reads the samples back, unless nobody has changed the file since they were last found right.
  Result<Findings> compare(File& file);

 private:
  // A piece of a write, within one block.
  struct Sample {
    uint64_t serial = 0;  // 0 for none.
    uint64_t offset = 0;
    uint64_t size = 0;
    uint64_t sum = 0;
  };

  void keep(const Sample& sample);

  std::mutex mutex_;
  std::array<Sample, 16> kept_;  // Each stays at least until it has been found right.
  // Spread evenly over the other writes since the last look, as the other writer may have undone any stretch
  // of those.
  std::vector<Sample> fresh_;
  uint64_t sample_every_ = 1;
  uint64_t writes_ = 0;
  uint64_t least_size_ = 0;
  uint64_t shrinks_ = 0;
  std::pair<int64_t, int64_t> right_at_;  // The ctime of the file. For the one thread that compares.
};

// Tells `watch` of each change, and makes it forget at any failure of the disk.
std::unique_ptr<File> watched(std::shared_ptr<File> file, std::shared_ptr<Watch> watch);

}  // namespace keel::storage
