#include "storage/lazy_file.h"

#include <bit>

#include "storage/try.h"

namespace keel::storage {
namespace {

constexpr size_t kPagesPerSync = 1024;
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
    const Window window = take_window(0, UINT64_MAX, 2 * kPagesPerRequest);
    if (window.pages > 0) KEEL_TRY(write_back(window));
  }
  return {};
}

Result<size_t> LazyFile::advance(Pass& pass, size_t effort) {
  if (pass.covers == 0) pass.covers = changes_;
  pass.finished = pass.covers <= durable_changes_;
  if (pass.finished) return 0;
  if (pass.unsynced_pages >= kPagesPerSync) return sync_stretch(pass, false);
  const Window window = dirty_pages_ > effort ? take_window(pass.written_to, UINT64_MAX, effort) : Window{};
  if (window.pages == 0) return sync_stretch(pass, true);
  KEEL_TRY(write_back(window));
  pass.written_to = window.end;
  pass.unsynced_pages += window.pages;
  return window.pages;
}

Result<size_t> LazyFile::sync_stretch(Pass& pass, bool to_end) {
  const size_t pages = take_window(pass.synced_to, to_end ? UINT64_MAX : pass.written_to, SIZE_MAX).pages;
  const uint64_t offset = pass.synced_to * kBlockSize;
  KEEL_TRY(file_->sync_range(offset, to_end ? UINT64_MAX : pass.written_to * kBlockSize));
  pass.synced_to = pass.written_to;
  pass.unsynced_pages = 0;
  pass.finished = to_end;
  if (to_end) durable_changes_ = std::max(durable_changes_, pass.covers);
  return pages + 1;
}

}  // namespace keel::storage
