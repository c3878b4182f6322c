#include "vm/runner/free_pages.h"

#include <gtest/gtest.h>

#include <random>

namespace keel::vm {
namespace {

TEST(FreePages, AgreesWithABitmap) {
  constexpr uint32_t kPages = 200;
  FreePages free{.untouched = {0, kPages}, .count = 1, .runs = {PageRun{0, kPages}}};
  std::string is_free(kPages, 'y');
  std::string touched(kPages, 'n');
  std::mt19937 random(1);
  for (int step = 0; step < 20'000; ++step) {
    const uint32_t first = random() % kPages;
    const PageRun run{first, std::min<uint32_t>(kPages, first + 1 + random() % 20)};
    const std::string wanted(run.count(), 'y');
    EXPECT_EQ(all_free(free, run), is_free.substr(first, run.count()) == wanted);
    const auto found = find_free(free, run.count());
    EXPECT_EQ(found ? found->first : std::string::npos, is_free.rfind(wanted));
    EXPECT_EQ(longest_free_run(free) >= run.count(), found.has_value());

    const bool as_free = random() % 2 == 0;
    ASSERT_TRUE(mark(free, run, as_free));
    is_free.replace(first, run.count(), run.count(), as_free ? 'y' : 'n');
    if (!as_free) touched.replace(first, run.count(), wanted);
    EXPECT_EQ(touched.substr(free.untouched.first, free.untouched.count()).find('y'), std::string::npos);
  }
}

TEST(FreePages, RefusesTooManyRuns) {
  FreePages free{};
  for (uint32_t i = 0; i < FreePages::kMaxRuns; ++i) ASSERT_TRUE(mark(free, {2 * i, 2 * i + 1}, true));
  EXPECT_FALSE(mark(free, {100'000, 100'001}, true));
  EXPECT_EQ(free.count, FreePages::kMaxRuns);
  EXPECT_TRUE(mark(free, {1, 2}, true));
}

}  // namespace
}  // namespace keel::vm
