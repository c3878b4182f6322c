#include "storage/segments/layer.h"

#include <gtest/gtest.h>

#include <random>

namespace keel::storage::segments {
namespace {

// Patches one page of each of a few leaves that compete for a place in the layer's cache.
class LayerOfRanges : public testing::Test {
 protected:
  void patch(uint32_t page, size_t longest) {
    std::string& content = pages[page];
    content.resize(kPageSize);
    const size_t size = 1 + random() % longest;
    const size_t offset = random() % (kPageSize - size + 1);
    for (char& byte : std::span(content).subspan(offset, size)) byte = static_cast<char>(random());
    add(write_range_patch(buffer.data(), Space::memory, page, content.data(), offset, size));
  }

  void add(const char* end) {
    std::string_view changes(buffer.data(), end);
    layer.add(take_patch(changes).value(), std::nullopt);
  }

  void expect_pages_in(const Layer& some) const {
    std::map<uint32_t, std::string> found;
    uint64_t bytes = 0;
    some.for_each(0, page_key(Space::disk, 0), [&](PageKey key, const Change& change) {
      std::string ranges;
      change.append_ranges_to(ranges);
      EXPECT_EQ(ranges.size(), change.ranges_size());
      EXPECT_EQ(some.has_ranges(key), !ranges.empty());
      bytes += std::min(merge_ranges(ranges).size(), kPageSize);
      found[page_of(key)].resize(kPageSize);
      apply_patch({{.kind = PatchKind::ranges}, ranges}, found[page_of(key)].data());
    });
    EXPECT_TRUE(found == pages);
    EXPECT_GE(layer.owed(), bytes);
  }

  std::mt19937 random{1};
  std::array<char, kMaxPatchSize> buffer{};
  std::map<uint32_t, std::string> pages;
  Layer layer;
};

TEST_F(LayerOfRanges, KeepsTheLatestBytesThroughZeroingClearingAndCopying) {
  for (int step = 0; step < 3000; ++step) {
    const auto page = static_cast<uint32_t>(random() % 4 * 251 * kLeafPages);
    if (step % 1000 == 500) {
      pages.clear();
      add(write_clear_patch(buffer.data(), Space::memory));
    } else if (random() % 100 == 0) {
      pages[page].assign(kPageSize, '\0');
      add(write_page_patch(buffer.data(), Space::memory, page, pages[page].data()));
    } else {
      patch(page, random() % 50 == 0 ? kPageSize : 130);
    }
    expect_pages_in(layer);
    Layer copy;
    copy.copy(layer, 0, page_key(Space::disk, 0));
    expect_pages_in(copy);
    ASSERT_FALSE(HasFailure()) << step;
  }
}

TEST_F(LayerOfRanges, TakesNoMoreRoomForAPageThatKeepsChanging) {
  for (int step = 0; step < 10'000; ++step) patch(0, 1000);
  EXPECT_LT(layer.memory(), 3 * kPageSize / 2);
  EXPECT_LT(layer.owed(), 3 * kPageSize / 2);
}

}  // namespace
}  // namespace keel::storage::segments
