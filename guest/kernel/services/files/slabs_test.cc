#include "kernel/services/files/slabs.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <random>
#include <set>
#include <span>
#include <vector>

namespace keel::kernel::slabs {
namespace {

void* plain(size_t size) { return std::malloc(size); }
void* full(size_t) { return nullptr; }

uintptr_t page_of(const void* object) { return reinterpret_cast<uintptr_t>(object) / 4096; }

TEST(Slabs, ObjectsOfEverySizeAreAlignedAndKeepTheirBytes) {
  std::minstd_rand random(std::random_device{}());
  std::vector<std::span<char>> objects;
  const auto drop_any = [&] {
    std::swap(objects[random() % objects.size()], objects.back());
    for (const char byte : objects.back()) ASSERT_EQ(byte, static_cast<char>(objects.back().size()));
    give_back(objects.back().data());
    objects.pop_back();
  };
  for (size_t count = 0; count < 20'000; ++count) {
    const size_t size = count % 1100;
    char* const object = static_cast<char*>(take(size, plain, plain));
    ASSERT_EQ(reinterpret_cast<uintptr_t>(object) % alignof(std::max_align_t), 0U);
    std::ranges::fill(objects.emplace_back(object, size), static_cast<char>(size));
    if (random() % 2 == 0) drop_any();
  }
  while (!objects.empty()) drop_any();
}

TEST(Slabs, ShortLivedObjectsKeepToAFewPagesAmongLastingOnes) {
  std::vector<void*> lasting;
  std::set<uintptr_t> pages;
  for (int request = 0; request < 1000; ++request) {
    void* const brief = take(100, plain, plain);
    pages.insert(page_of(brief));
    lasting.push_back(take(300, plain, plain));
    give_back(brief);
  }
  EXPECT_EQ(pages.size(), 1U);
  for (void* object : lasting) give_back(object);
}

TEST(Slabs, ABurstLeavesOneSlabInWhateverOrderItEnds) {
  for (const bool highest_first : {false, true}) {
    std::vector<void*> burst(10'000);
    for (void*& object : burst) object = take(700, plain, plain);
    std::ranges::sort(burst);
    if (highest_first) std::ranges::reverse(burst);
    for (void* object : burst) give_back(object);

    std::vector<void*> left;
    while (void* const object = take(700, full, full)) left.push_back(object);
    EXPECT_EQ(left.size(), 5U);
    for (void* object : left) give_back(object);
  }
}

TEST(Slabs, WithNoRoomForASlabAnObjectTakesOnlyItsOwn) {
  std::vector<void*> objects;
  while (void* const spare = take(500, full, full)) objects.push_back(spare);
  ASSERT_NE(objects.emplace_back(take(500, full, plain)), nullptr);
  EXPECT_EQ(take(SIZE_MAX, plain, plain), nullptr);
  for (void* object : objects) give_back(object);
}

}  // namespace
}  // namespace keel::kernel::slabs
