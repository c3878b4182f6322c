// Loads the guest's memory from the local image when it is first touched, so that resuming takes the
// same time for any size. The image changes only where this guest has written, and such pages are loaded
// already and never dropped.
//
// When a guest races through memory that is not loaded, helper threads load all the rest. They never end,
// and neither may the Pager.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/time.h"
#include "vm/runner/image.h"
#include "vm/runner/mapping.h"

namespace keel::vm {

class Pager {
 public:
  Pager(const Image& image, Mapping& mapping, uint32_t memory_pages);

  // Whether the guest may touch all of these bytes.
  bool addressable(uint64_t address, uint64_t size) const;
  // Makes an addressable page present.
  void load(uint32_t page) {
    if (!loaded_[page / chunk_pages_]) load_chunk(page / chunk_pages_);
  }
  // Runs `action` while no helper is filling pages.
  void between_fills(const std::function<void()>& action);

 private:
  std::mutex& lock_of(uint32_t chunk) { return locks_[chunk % locks_.size()]; }
  void load_chunk(uint32_t chunk);
  void load_run(PageRun run);
  void start_helpers();
  void call_helpers_if_racing();
  [[noreturn]] void help();

  const Image& image_;
  Mapping& mapping_;
  std::array<PageRun, 2> regions_;  // Below and above the stack's guard.
  uint32_t chunk_pages_;
  std::span<std::atomic<bool>> loaded_;
  std::array<std::mutex, 32> locks_;
  uint32_t loads_ = 0;
  Time counted_from_;
  std::atomic<int> helpers_called_ = 0;
  std::atomic<uint32_t> next_to_help_ = 0;
};

}  // namespace keel::vm
