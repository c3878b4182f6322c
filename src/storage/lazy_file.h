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
  // One trip from the file's start to its end, which makes durable all that was written before it began.
  // It syncs only the stretch that it has just written back, so what writers dirty behind it costs nothing.
  struct Pass {
    bool finished = false;
    uint64_t covers = 0;  // The count of changes when it began; 0 before then.
    uint64_t synced_to = 0;
    uint64_t written_to = 0;  // Both in pages.
    size_t unsynced_pages = 0;
    bool went_back = false;  // Over the present stretch.
  };

  explicit LazyFile(std::unique_ptr<File> file) : file_(std::move(file)) {}

  Result<> read(uint64_t offset, std::span<char> out) const { return file_->read(offset, out); }
  Result<std::optional<uint64_t>> next_data(uint64_t offset) const { return file_->next_data(offset); }
  Result<> write(uint64_t offset, std::string_view bytes);
  Result<> clear();

  // Waits for the device until no more than this many pages are dirty.
  Result<> write_back_to(size_t pages);
  size_t dirty_pages() const { return dirty_pages_; }
  // Gives the device about as much work as this many scattered pages. Returns the pages written, with one
  // for a sync.
  Result<size_t> advance(Pass& pass, size_t effort);

 private:
  static constexpr size_t kGroup = 64;  // Pages.

  struct Window {
    uint64_t first = 0;
    uint64_t end = 0;
    size_t pages = 0;
  };

  Window take_window(uint64_t from, uint64_t end, size_t effort);
  bool much_is_dirty(uint64_t from, uint64_t end);
  Result<> write_back(const Window& window);
  Result<size_t> sync_stretch(Pass& pass, uint64_t end);

  const std::unique_ptr<File> file_;

  std::mutex mutex_;
  std::map<uint64_t, uint64_t> dirty_;  // A bit for each page, by group.
  std::atomic<size_t> dirty_pages_ = 0;
  // It counts as changed from the start: an earlier process may have left it unsynced.
  std::atomic<uint64_t> changes_ = 1;
  uint64_t durable_changes_ = 0;  // The flushing worker's.
};

}  // namespace keel::storage
