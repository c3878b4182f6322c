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

// Zeros and repeated words are where a hash without a key, or a wrong reduction, would collide.
TEST(Fingerprints, NameExactlyThePartThatChanged) {
  for (const char filling : {'\0', '\xff'}) {
    Page page;
    page.fill(filling);
    Fingerprints prints;
    const auto renew = [&] { return prints.renew(page.data()); };
    const auto flip = [&](size_t bit) { page[bit / 8] = static_cast<char>(page[bit / 8] ^ 1 << bit % 8); };
    renew();
    for (size_t bit = 0; bit < 8 * kPageSize; ++bit) {
      const Parts part = 1 << bit / 8 / kPartSize;
      flip(bit);
      ASSERT_EQ(renew(), part);
      for (const size_t other : {bit, bit ^ 64}) flip(other);  // Two words change places.
      ASSERT_EQ(renew(), part);
      flip(bit ^ 64);
      ASSERT_EQ(renew(), part);
    }
    EXPECT_EQ(renew(), 0);
  }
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
    Fingerprints prints;
    prints.renew(twin.data());
    scribble(content, random);
    const Parts parts = round % 2 == 0 ? prints.renew(content.data()) : kAllParts;
    const Differences differences(twin.data(), content.data(), parts);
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
