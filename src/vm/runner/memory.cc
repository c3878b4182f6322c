#include "vm/runner/memory.h"

namespace keel::vm {

Memory::Memory(const Image& image, Tracker tracker, uint32_t pages)
    : mapping_(make_mapping(tracker, pages)), pager_(image, *mapping_, pages), is_dirty_(pages) {
  dirty_.reserve(pages);
}

std::string_view Memory::readable(uint64_t address, size_t size) {
  if (size == 0) return {};
  for (uint32_t page = page_of(address); page < pages_for(address + size); ++page) pager_.load(page);
  return {at(address), size};
}

char* Memory::writable(uint64_t address, size_t size) {
  if (readable(address, size).empty()) return at(address);
  for (uint32_t page = page_of(address); page < pages_for(address + size); ++page) {
    if (is_dirty_[page]) continue;
    mapping_->unprotect({page, page + 1});
    is_dirty_[page] = true;
    dirty_.push_back(page);
  }
  return at(address);
}

void Memory::cut(DaemonLink& link) {
  std::ranges::sort(dirty_);
  PageRun run;
  for (const uint32_t page : dirty_) {
    link.send_patch(
        [=](char* out) { return write_page_patch(out, Space::memory, page, at(address_of(page))); });
    is_dirty_[page] = false;
    if (page != run.end) {
      if (run.count() > 0) mapping_->protect(run);
      run.first = page;
    }
    run.end = page + 1;
  }
  if (run.count() > 0) mapping_->protect(run);
  dirty_.clear();
}

}  // namespace keel::vm
