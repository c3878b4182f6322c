#include "backup/image_reading.h"

#include "storage/try.h"

namespace keel::backup {
namespace {

constexpr size_t kPagesAtOnce = 256;
constexpr std::array<char, kPageSize> kZeros{};

void add_page(std::string& patches, Space space, uint32_t page, const char* content) {
  std::array<char, kMaxPatchSize> patch;
  patches.append(patch.data(), write_page_patch(patch.data(), space, page, content));
}

Result<> read_range(const storage::ImageReader& reader, PageRange range, std::string& patches) {
  uint32_t next = range.first;
  const auto add_zeros_before = [&](uint32_t end) {
    for (; next < end; ++next) add_page(patches, range.space, next, kZeros.data());
  };
  const auto take = [&](Space space, uint32_t page, std::string_view bytes) {
    add_zeros_before(page);
    add_page(patches, space, next++, bytes.data());
    return Result<>();
  };
  return reader.read(range, take).map([&] { add_zeros_before(range.first + range.count); });
}

Result<> read_on(const storage::ImageReader& reader, const ImageSizes& sizes, Cursor& cursor,
                 size_t most_pages, std::string& patches) {
  const auto take = [&](Space space, uint32_t page, std::string_view bytes) {
    add_page(patches, space, page, bytes.data());
    return Result<>();
  };
  while (!cursor.at_end() && patches.size() < most_pages * kPageSize) {
    const Space space = kSpaces.at(cursor.space);
    const uint32_t end = sizes.page_at(space, sizes.pages(space));
    if (cursor.page < end) cursor.page = reader.next_used(space, cursor.page);
    if (cursor.page >= end) {
      cursor = {cursor.space + 1};
      continue;
    }
    const auto count = static_cast<uint32_t>(std::min<size_t>({kPagesAtOnce, most_pages, end - cursor.page}));
    KEEL_TRY(reader.read({space, cursor.page, count}, take));
    cursor.page += count;
  }
  return {};
}

}  // namespace

Result<PagesRead> read_pages(const storage::ImageReader& reader, const ImageSizes& sizes, ReadPlan plan,
                             size_t most_pages) {
  std::string patches;
  patches.reserve((most_pages + std::min(most_pages, kPagesAtOnce)) * kMaxPatchSize);
  if (auto* cursor = std::get_if<Cursor>(&plan)) {
    KEEL_TRY(read_on(reader, sizes, *cursor, most_pages, patches));
  } else {
    for (const PageRange& range : std::get<std::vector<PageRange>>(plan))
      KEEL_TRY(read_range(reader, range, patches));
  }
  return PagesRead{std::move(plan), Bytes(std::move(patches))};
}

}  // namespace keel::backup
