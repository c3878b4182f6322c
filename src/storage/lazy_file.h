// A file that is written through the page cache and made durable later, a little at a time. Syncing
// thousands of dirty pages at once would hold every commit on the device for as long as that takes.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "storage/file_system.h"

namespace keel::storage {

// One worker may write while another flushes.
class LazyFile {
 public:
  struct Progress {
    size_t pages = 0;     // Written back by this step.
    bool synced = false;  // All that was written before the first step is durable.
  };

  // It counts as unsynced from the start: an earlier process may have left it so.
  explicit LazyFile(std::unique_ptr<File> file) : file_(std::move(file)) {}

  Result<> read(uint64_t offset, std::span<char> out) const { return file_->read(offset, out); }
  Result<std::optional<uint64_t>> next_data(uint64_t offset) const { return file_->next_data(offset); }
  Result<> write(uint64_t offset, std::string_view bytes);
  Result<> clear();

  // Waits for the device until no more than this many pages are dirty.
  Result<> write_back_to(size_t pages);
  size_t dirty_pages() const { return dirty_pages_; }
  // Writes back about this many pages; or syncs, once few are left or writers keep up with it.
  Result<Progress> flush_step(size_t pages);

 private:
  static constexpr size_t kGroup = 64;  // Pages.

  struct Window {
    uint64_t first = 0;
    uint64_t end = 0;
    size_t pages = 0;
  };

  using Groups = std::map<uint64_t, uint64_t>;  // A bit for each page, by group.

  Window next_in_sweep(size_t pages);
  Window take_window(Groups::iterator group, size_t pages);
  Result<> write_back(const Window& window);

  const std::unique_ptr<File> file_;

  std::mutex mutex_;
  Groups dirty_;
  std::atomic<size_t> dirty_pages_ = 0;
  bool unsynced_ = true;

  uint64_t cursor_ = 0;  // The group that the present sweep has reached; 0 between sweeps.
  size_t dirty_before_sweep_ = SIZE_MAX;
};

}  // namespace keel::storage
