#include "storage/lazy_file.h"

#include <bit>

#include "storage/try.h"

namespace keel::storage {
namespace {

constexpr uint64_t kEnd = UINT64_MAX / kBlockSize;  // A page past that of any file.
constexpr size_t kPagesPerSync = 1024;
constexpr size_t kMostLeftToSync = 128;
// A request costs a device as much as this many more pages in one.
constexpr size_t kPagesPerRequest = 8;

size_t effort_of(uint64_t pages) {
  const size_t runs = std::popcount(pages & ~(pages << 1));
  return runs + (std::popcount(pages) - runs) / kPagesPerRequest;
}

}  // namespace

Result<> LazyFile::write(uint64_t offset, std::string_view bytes) {
  auto written = file_->write(offset, bytes);
  // Counted after the write, so that a pass which has seen the count covers it.
  const std::lock_guard lock(mutex_);
  ++changes_;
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
  ++changes_;
  return cleared;
}

LazyFile::Window LazyFile::take_window(uint64_t from, uint64_t end, size_t effort) {
  const std::lock_guard lock(mutex_);
  Window window;
  auto group = dirty_.lower_bound(from / kGroup);
  for (size_t spent = 0; group != dirty_.end() && group->first * kGroup < end && spent < effort;
       group = dirty_.erase(group)) {
    if (window.pages == 0) window.first = group->first * kGroup;
    spent += effort_of(group->second);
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
  while (dirty_pages_ > pages) {
    const Window window = take_window(0, kEnd, 2 * kPagesPerRequest);
    if (window.pages > 0) KEEL_TRY(write_back(window));
  }
  return {};
}

Result<size_t> LazyFile::advance(Pass& pass, size_t effort) {
  if (pass.covers == 0) pass.covers = changes_;
  pass.finished = pass.covers <= durable_changes_;
  if (pass.finished) return 0;
  const bool stretch_done = pass.unsynced_pages >= kPagesPerSync;
  const Window window =
      !stretch_done && dirty_pages_ > effort ? take_window(pass.written_to, kEnd, effort) : Window{};
  if (window.pages > 0) {
    KEEL_TRY(write_back(window));
    pass.written_to = window.end;
    pass.unsynced_pages += window.pages;
    return window.pages;
  }
  // A pass may have paused for a whole burst. It goes back only once, so that no writer can hold it up.
  const uint64_t end = stretch_done ? pass.written_to : kEnd;
  if (pass.went_back || !much_is_dirty(pass.synced_to, end)) return sync_stretch(pass, end);
  pass.went_back = true;
  pass.written_to = pass.synced_to;
  pass.unsynced_pages = 0;
  return 0;
}

bool LazyFile::much_is_dirty(uint64_t from, uint64_t end) {
  const std::lock_guard lock(mutex_);
  size_t pages = 0;
  for (auto group = dirty_.lower_bound(from / kGroup); group != dirty_.end() && group->first * kGroup < end;
       ++group) {
    pages += std::popcount(group->second);
    if (pages > kMostLeftToSync) return true;
  }
  return false;
}

Result<size_t> LazyFile::sync_stretch(Pass& pass, uint64_t end) {
  const size_t pages = take_window(pass.synced_to, end, SIZE_MAX).pages;
  KEEL_TRY(file_->sync_range(pass.synced_to * kBlockSize, end * kBlockSize));
  pass = {.finished = end == kEnd, .covers = pass.covers, .synced_to = end, .written_to = end};
  if (pass.finished) durable_changes_ = std::max(durable_changes_, pass.covers);
  return pages + 1;
}

}  // namespace keel::storage
