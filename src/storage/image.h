// One image of a replica: its pages, and a table with the sum that each should have.
#pragma once

#include <functional>

#include "base/changes.h"
#include "storage/lazy_file.h"

namespace keel::storage {

// One worker at a time reads and writes it, while another may flush its files.
class Image {
 public:
  using Visitor = std::function<Result<>(uint32_t page, const char* bytes, uint64_t recorded_sum)>;

  static constexpr uint64_t pages_size(uint32_t pages) { return uint64_t{pages} * kPageSize; }
  static constexpr uint64_t sums_size(uint32_t pages) { return uint64_t{pages} * sizeof(uint64_t); }

  Image(uint32_t page_count, std::unique_ptr<File> pages, std::unique_ptr<File> sums)
      : page_count_(page_count), pages_(std::move(pages)), sums_(std::move(sums)) {}

  uint32_t page_count() const { return page_count_; }
  std::array<LazyFile*, 2> files() { return {&pages_, &sums_}; }

  // Takes valid patches other than `clear`, in order of page and then of time. Safe to repeat.
  Result<> patch(std::span<const Patch> patches);
  Result<> clear();

  Result<> read_page(uint32_t page, char* out) const;
  Result<std::vector<uint64_t>> read_sums(uint32_t first, uint32_t count) const;
  Result<> write_sums(uint32_t first, std::span<const uint64_t> sums);

  // Shows each page in the range, in order, but for holes whose recorded sum agrees that they are zeros.
  Result<> visit(uint32_t first, uint32_t count, const Visitor& visitor) const;
  // The first page from here on that `visit` might show, or the image's end.
  Result<uint32_t> next_used(uint32_t page) const;

 private:
  Result<> patch_pages(std::span<const Patch> patches);
  Result<> patch_sums(std::span<const Patch> patches);

  const uint32_t page_count_;
  LazyFile pages_;
  LazyFile sums_;
};

}  // namespace keel::storage
