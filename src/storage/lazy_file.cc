#include "storage/lazy_file.h"

#include <bit>

#include "storage/try.h"

namespace keel::storage {

Result<> LazyFile::write(uint64_t offset, std::string_view bytes) {
  auto written = file_->write(offset, bytes);
  // Marked after the write, so that a sync which clears the mark covers it.
  const std::lock_guard lock(mutex_);
  unsynced_ = true;
  for (uint64_t page = offset / kBlockSize; page * kBlockSize < offset + bytes.size(); ++page) {
    uint64_t& bits = dirty_[page / kGroup];
    const uint64_t bit = uint64_t{1} << page % kGroup;
    if ((bits & bit) == 0) ++dirty_pages_;
    bits |= bit;
  }
  return written;
}

Result<> LazyFile::clear() {
  auto cleared = file_->clear();
  const std::lock_guard lock(mutex_);
  unsynced_ = true;
  return cleared;
}

// Sweeps the file again and again, as long as each sweep leaves clearly less behind it than the last.
LazyFile::Window LazyFile::next_in_sweep(size_t pages) {
  auto group = dirty_.lower_bound(cursor_);
  if (cursor_ == 0 || group == dirty_.end()) {
    if (dirty_pages_ <= pages || dirty_pages_ > dirty_before_sweep_ / 4 * 3) return {};
    dirty_before_sweep_ = dirty_pages_;
    group = dirty_.begin();
  }
  const Window window = take_window(group, pages);
  cursor_ = window.end / kGroup;
  return window;
}

LazyFile::Window LazyFile::take_window(Groups::iterator group, size_t pages) {
  Window window{.first = group->first * kGroup};
  for (; group != dirty_.end() && window.pages < pages; group = dirty_.erase(group)) {
    window.pages += std::popcount(group->second);
    window.end = (group->first + 1) * kGroup;
  }
  dirty_pages_ -= window.pages;
  return window;
}

Result<> LazyFile::write_back(const Window& window) {
  return file_->write_back(window.first * kBlockSize, (window.end - window.first) * kBlockSize);
}

Result<> LazyFile::write_back_to(size_t pages) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (dirty_pages_ <= pages) return {};
    const Window window = take_window(dirty_.begin(), kGroup);
    lock.unlock();
    KEEL_TRY(write_back(window));
  }
}

Result<LazyFile::Progress> LazyFile::flush_step(size_t pages) {
  std::unique_lock lock(mutex_);
  if (!unsynced_) return Progress{0, true};
  if (const Window window = next_in_sweep(pages); window.pages > 0) {
    lock.unlock();
    KEEL_TRY(write_back(window));
    return Progress{window.pages, false};
  }
  const size_t left = dirty_pages_.exchange(0);
  dirty_.clear();
  unsynced_ = false;
  cursor_ = 0;
  dirty_before_sweep_ = SIZE_MAX;
  lock.unlock();
  KEEL_TRY(file_->sync());
  return Progress{std::max<size_t>(left, 1), true};
}

}  // namespace keel::storage
