#include "vm/address_space.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

namespace keel::vm {
namespace {

constexpr uint32_t kPages = 256;

// A character for each direct page.
std::string kinds_of(const AddressSpace& space) {
  std::string kinds(kFirstGuestPage, '-');
  space.for_each(space.direct(), [&](Region region) {
    kinds.append(region.pages.count(), static_cast<char>('0' + region.kind));
  });
  return kinds;
}

TEST(AddressSpace, AgreesWithAnArrayAndWithItsOwnImage) {
  PageTable state;
  AddressSpace space(state, kPages);
  space.create(kPagesBeforeGuest);
  state.untouched = space.direct();
  std::string kinds = kinds_of(space);
  std::string touched(kPages, 'n');
  std::string image(address_of(kFirstGuestPage), 'x');
  std::mt19937 random(1);
  for (int step = 0; step < 20'000; ++step) {
    const uint32_t first = kFirstGuestPage + random() % space.direct().count();
    const PageRun run = space.direct().within({first, static_cast<uint32_t>(first + 1 + random() % 20)});
    const std::string wanted(run.count(), '0');
    EXPECT_EQ(space.all_free(run), kinds.substr(first, run.count()) == wanted);
    const auto found = space.find_free(space.direct(), run.count());
    EXPECT_EQ(found ? found->first : std::string::npos, kinds.rfind(wanted));
    EXPECT_EQ(space.longest_free_run() >= run.count(), found.has_value());

    const uint32_t kind = random() % 2 == 0 ? kUnmapped : kMapped + random() % 2;
    space.set(run, kind);
    kinds.replace(first, run.count(), run.count(), static_cast<char>('0' + kind));
    if (kind != kUnmapped) touched.replace(first, run.count(), run.count(), 'y');
    EXPECT_EQ(touched.substr(space.untouched().first, space.untouched().count()).find('y'),
              std::string::npos);
    ASSERT_EQ(kinds_of(space), kinds);

    std::string runs = kinds;
    runs.erase(std::unique(runs.begin(), runs.end()), runs.end());
    ASSERT_EQ(space.regions(), runs.size() - 1 - std::ranges::count(runs, '0'))
        << "like neighbours must join";

    space.write_changes([&](uint32_t page, const char* content, size_t offset, size_t size) {
      std::memcpy(&image[address_of(page) + offset], content + offset, size);
    });
    PageTable same = state;
    AddressSpace reopened(same, kPages);
    reopened.open([&](PageRun pages, char* out) { image.copy(out, pages.bytes(), address_of(pages.first)); });
    ASSERT_EQ(kinds_of(reopened), kinds);
  }
}

TEST(AddressSpace, LendsEachFrameOnceAndGetsItBack) {
  PageTable state;
  AddressSpace space(state, kPages);
  space.create(kPagesBeforeGuest);
  const uint32_t frames = space.direct().count() / space.frame_size();
  for (uint32_t i = 1; i <= frames; ++i) {
    ASSERT_TRUE(space.lend(i * 1024 + 3));
    EXPECT_EQ(space.image_page(i * 1024 + 5), kPages - i * space.frame_size() + 5);
  }
  EXPECT_FALSE(space.lend(kEndOfPages - 1));
  for (uint32_t i = 1; i <= frames; ++i) space.take_back(i * 1024);
  EXPECT_FALSE(space.image_page(1024));
  EXPECT_TRUE(space.all_free(space.direct()));
}

TEST(AddressSpace, LendsEveryFrameAlthoughItsTableIsFull) {
  PageTable state;
  AddressSpace space(state, kPages);
  space.create(kPagesBeforeGuest);
  for (uint32_t page = space.sparse().first; !space.full(); page += 2) space.set({page, page + 1}, kMapped);
  const uint32_t frames = space.direct().count() / space.frame_size();
  for (uint32_t i = 1; i <= frames; ++i) ASSERT_TRUE(space.lend(i * 1024)) << i;
  EXPECT_FALSE(space.lend(kEndOfPages - 1));
  EXPECT_TRUE(space.has_room(5));
}

}  // namespace
}  // namespace keel::vm
