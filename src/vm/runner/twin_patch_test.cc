#include "vm/runner/twin_patch.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace keel::vm {
namespace {

using Page = std::array<char, kPageSize>;

// Short and long runs of zeros and of noise, often at the page's ends and its middle.
void scribble(Page& page, std::mt19937& random) {
  for (size_t runs = random() % 2 == 0 ? random() % 4 : random() % 100; runs > 0; --runs) {
    const size_t size = 1 + random() % (size_t{1} << random() % 13);
    const size_t start =
        std::array{size_t{0}, kPageSize - size, kPageSize / 2, random(), random()}[random() % 5];
    const bool zeros = random() % 2 == 0;
    std::generate_n(&page[start % (kPageSize - size + 1)], size, [&] { return zeros ? 0 : random(); });
  }
}

void expect_gives(std::string_view changes, Page page, const Page& wanted) {
  ASSERT_TRUE(valid_changes(changes, {.memory_pages = 8}, Author::guest));
  if (const auto patch = take_patch(changes)) {
    apply_patch(*patch, page.data());
    EXPECT_EQ(patch->header.sum, page_sum(wanted.data()));
  }
  EXPECT_TRUE(page == wanted);
}

TEST(TwinPatch, EachKindGivesThePageThatItWasMadeOf) {
  std::mt19937 random(1);
  Page content{};
  std::array<char, kMaxPatchSize> out{};
  int diffs = 0;
  int sparse = 0;
  for (int round = 0; round < 20'000 && !HasFailure(); ++round) {
    const Page before = content;
    Page twin = before;
    scribble(content, random);
    const Differences differences(twin.data(), content.data(), twin.data(), content.data());
    EXPECT_TRUE(twin == content);
    EXPECT_EQ(differences.bytes() == 0, before == content);
    if (char* end = differences.write_patch(out.data(), 7)) {
      expect_gives({out.data(), end}, before, content);
      ++diffs;
    }
    const size_t most = 1 + random() % (2 * kPageSize);
    if (char* end = write_sparse_patch(out.data(), 7, content.data(), most)) {
      expect_gives({out.data(), end}, before, content);
      EXPECT_LT(end - out.data() - sizeof(PatchHeader), most);
      ++sparse;
    }
  }
  EXPECT_GT(std::min(diffs, sparse), 5'000);
}

}  // namespace
}  // namespace keel::vm
