#include "base/changes.h"

#include <gtest/gtest.h>

#include <random>

namespace keel {
namespace {

constexpr ImageSizes kSizes{10, 10};

class Patches : public testing::Test {
 protected:
  char* out() { return buffer_.data(); }
  std::string_view written(const char* end) const { return {buffer_.data(), end}; }

  // Applies what was written, twice, and checks the page against the patch's sum.
  std::string applied(const char* end, std::string page) {
    std::string_view changes = written(end);
    EXPECT_TRUE(valid_changes(changes, kSizes, Author::guest));
    while (const auto patch = take_patch(changes)) {
      for (int i = 0; i < 2; ++i) apply_patch(*patch, page.data());
      EXPECT_EQ(page_sum(page.data()), patch->header.sum);
    }
    return page;
  }

  std::string random_page() {
    std::string page(kPageSize, '\0');
    for (char& byte : page) byte = static_cast<char>(random());
    return page;
  }

  std::mt19937 random{1};

 private:
  std::vector<char> buffer_ = std::vector<char>(kMaxPatchSize);
};

TEST_F(Patches, MergedRangesHaveTheSameEffectAndHoldEachByteOnce) {
  for (int round = 0; round < 200; ++round) {
    std::string merged_on = random_page();
    std::string expected = merged_on;
    std::string ranges;
    std::vector<bool> is_set(kPageSize);
    for (int count = 0; count < round; ++count) {
      const size_t offset = random() % 500 == 0 ? 0 : random() % kPageSize;
      const size_t size = offset == 0 ? kPageSize : random() % (std::min<size_t>(kPageSize - offset, 90) + 1);
      expected.replace(offset, size, random_page(), 0, size);
      std::fill_n(is_set.begin() + std::ssize(expected.substr(0, offset)), size, true);
      std::string_view changes =
          written(write_range_patch(out(), Space::memory, 1, expected.data(), offset, size));
      ranges += as_ranges(take_patch(changes).value());
    }
    const std::string merged = merge_ranges(ranges);
    apply_patch({{.kind = PatchKind::ranges}, merged}, merged_on.data());
    EXPECT_EQ(merged_on, expected);
    size_t least = 0;
    for (size_t at = 0; at < kPageSize; ++at) {
      if (is_set[at]) least += at > 0 && is_set[at - 1] ? 1 : 5;  // A range's header takes 4 bytes.
    }
    EXPECT_EQ(merged.size(), least);
  }
}

TEST_F(Patches, DiffOfOneByteAtAnyOffsetHoldsOneByte) {
  const std::string before = random_page();
  EXPECT_EQ(write_diff_patch(out(), Space::memory, 1, before.data(), before.data()), out());
  for (size_t offset = 0; offset < kPageSize; ++offset) {
    std::string after = before;
    ++after[offset];
    const char* end = write_diff_patch(out(), Space::memory, 1, before.data(), after.data());
    ASSERT_EQ(written(end).size(), sizeof(PatchHeader) + 4 + 1);
    ASSERT_EQ(applied(end, before), after);
  }
}

TEST_F(Patches, DiffOfAnyRunsGivesTheNewPageOrDeclines) {
  size_t declined = 0;
  for (int round = 0; round < 5000; ++round) {
    const std::string before = random_page();
    std::string after = before;
    for (size_t runs = random() % 100; runs > 0; --runs) {
      const size_t first = random() % kPageSize;
      const size_t end = std::min(kPageSize, first + random() % 200);
      for (size_t i = first; i < end; ++i) ++after[i];
    }
    const char* end = write_diff_patch(out(), Space::disk, 9, before.data(), after.data());
    declined += end == nullptr ? 1 : 0;
    ASSERT_TRUE(end == nullptr || applied(end, before) == after);
  }
  EXPECT_GT(declined, 100);
  EXPECT_LT(declined, 2500);
}

TEST_F(Patches, Lz4IsUsedOnlyForAPageThatShrinks) {
  std::string page = random_page();
  EXPECT_EQ(write_lz4_patch(out(), Space::memory, 0, page.data()), nullptr);
  page.replace(100, 2000, 2000, 'x');
  const char* end = write_lz4_patch(out(), Space::memory, 0, page.data());
  EXPECT_LT(written(end).size(), 2200);
  EXPECT_EQ(applied(end, random_page()), page);
}

TEST_F(Patches, ZerosNeedNoPayloadAndSumToZero) {
  const std::string zeros(kPageSize, '\0');
  const char* end = write_page_patch(out(), Space::memory, 0, zeros.data());
  EXPECT_EQ(written(end).size(), sizeof(PatchHeader));
  EXPECT_EQ(applied(end, random_page()), zeros);
  EXPECT_EQ(page_sum(zeros.data()), 0);
}

TEST_F(Patches, GuestMayNotLeaveItsImagesOrClearThem) {
  const std::string page = random_page();
  const auto valid = [&](const char* end, Author author) {
    return valid_changes(written(end), kSizes, author);
  };
  EXPECT_FALSE(valid(write_page_patch(out(), Space::disk, 10, page.data()), Author::daemon));
  EXPECT_FALSE(valid(write_page_patch(out(), Space::disk, 9, page.data()) - 1, Author::daemon));
  EXPECT_FALSE(valid(write_range_patch(out(), Space::state, 0, page.data(), 5, 5), Author::guest));
  EXPECT_TRUE(valid(write_range_patch(out(), Space::state, 0, page.data(), 5, 5), Author::daemon));
  EXPECT_FALSE(valid(write_clear_patch(out(), Space::memory), Author::guest));
  EXPECT_TRUE(valid(write_clear_patch(out(), Space::memory), Author::daemon));
}

TEST(ImageSizes, PlacesLeaveOutTheGapBeforeTheFarPages) {
  constexpr ImageSizes kWithKeys{10, 10, 5};
  constexpr uint32_t kGap = ImageSizes::kFirstKeyPage + 5;
  constexpr uint32_t kFar = ImageSizes::kFirstFarPage;
  constexpr uint32_t kEnd = kFar + ImageSizes::kFarPages;
  for (const uint32_t page : {kGap, kFar - 1, kEnd}) EXPECT_FALSE(kWithKeys.has(Space::state, page));
  EXPECT_FALSE(kWithKeys.has(Space::disk, kFar));
  for (const auto& [page, place] :
       {std::pair{kGap - 1, kGap - 1}, {kFar, kGap}, {kEnd - 1, kWithKeys.pages(Space::state) - 1}}) {
    EXPECT_TRUE(kWithKeys.has(Space::state, page));
    EXPECT_EQ(kWithKeys.place_of(Space::state, page), place);
    EXPECT_EQ(kWithKeys.page_at(Space::state, place), page);
  }
  EXPECT_EQ(kWithKeys.run_at(Space::state, kGap - 2), 2);
}

}  // namespace
}  // namespace keel
