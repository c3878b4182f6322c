#include "storage/instant.h"

#include "storage/page_check.h"
#include "storage/try.h"

namespace keel::storage {

bool Instant::awaits(Space space, uint32_t page) const {
  const auto index = static_cast<size_t>(space);
  return std::pair(index, page) >= std::pair(space_, page_) && !read_early_[index].contains(page);
}

Result<> Instant::read(Space space, uint32_t first, uint32_t count) {
  const auto visitor = [&](uint32_t page, const char* bytes, uint64_t sum) -> Result<> {
    if (!awaits(space, page)) return {};
    if (check_sums_ && page_sum(bytes) != sum) return corrupt_page(space, page);
    return all_zeros(bytes) ? Result<>{} : sink_(space, page, {bytes, kPageSize});
  };
  return images_[static_cast<size_t>(space)]->visit(first, count, visitor);
}

Result<> Instant::read_window() {
  const Image& image = *images_[space_];
  const auto first = image.next_used(page_);
  KEEL_TRY(first);
  const uint32_t count = std::min(kWindowPages, image.page_count() - *first);
  KEEL_TRY(read(kSpaces[space_], *first, count));
  page_ = *first + count;
  if (page_ == image.page_count()) {
    ++space_;
    page_ = 0;
  }
  return {};
}

void Instant::step() {
  if (!finished()) result_ = read_window();
}

void Instant::before_patch(Space space, uint32_t page) {
  if (finished() || !awaits(space, page)) return;
  result_ = read(space, page, 1);
  read_early_[static_cast<size_t>(space)].insert(page);
}

void Instant::before_clear(Space space) {
  while (!finished() && space_ <= static_cast<size_t>(space)) step();
}

void Instant::abandon(Error error) {
  if (!finished()) result_ = tl::unexpected(std::move(error));
}

}  // namespace keel::storage
