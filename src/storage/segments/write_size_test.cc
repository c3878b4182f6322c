#include "storage/segments/write_size.h"

#include <gmock/gmock.h>

#include "base/bytes.h"

namespace keel::storage::segments {
namespace {

// As the log writes: two frames at once, and then their mark. Returns the largest size once it has settled.
size_t settle_on(WriteSize& size, Duration sync, size_t bytes_per_s) {
  const auto write = [&](size_t bytes, size_t ahead) {
    size.took(sync + Duration(1s) * (bytes + ahead) / bytes_per_s, bytes, ahead);
  };
  size_t largest = 0;
  for (int count = 0; count < 50; ++count) {
    const size_t bytes = size.get();
    write(bytes, 0);
    write(bytes, bytes);
    write(4 * KiB, 0);
    largest = count < 25 ? 0 : std::max(largest, size.get());
  }
  return largest;
}

auto between(size_t least, size_t most) { return testing::AllOf(testing::Ge(least), testing::Le(most)); }

TEST(WriteSize, ShrinksOnlyWhileThatMakesWritesQuicker) {
  WriteSize size(512 * KiB);
  EXPECT_EQ(settle_on(size, 200us, GiB), 512 * KiB);
  EXPECT_THAT(settle_on(size, 200us, 120 * MiB), between(120 * KiB, 175 * KiB));
  EXPECT_THAT(settle_on(size, 200us, 16 * MiB), between(32 * KiB, 48 * KiB));
  EXPECT_EQ(settle_on(size, 200us, GiB), 512 * KiB);
  for (const Duration sync : {3ms, 100ms}) EXPECT_EQ(settle_on(size, sync, GiB), 512 * KiB);
}

TEST(WriteSize, IsQuickOnlyWhileTwiceAsManyWritesWouldBeDoneInTime) {
  WriteSize size(512 * KiB);
  EXPECT_FALSE(size.is_quick());
  for (const auto& [sync, bytes_per_s, quick] : {std::tuple<Duration, size_t, bool>{50us, 2 * GiB, true},
                                                 {50us, 800 * MiB, false},
                                                 {3ms, 2 * GiB, false},
                                                 {50us, 2 * GiB, true}}) {
    settle_on(size, sync, bytes_per_s);
    EXPECT_EQ(size.is_quick(), quick) << bytes_per_s;
  }
  size.took(10s, 512 * KiB, 0);
  EXPECT_FALSE(size.is_quick());
}

TEST(WriteSize, OneStallCostsLittle) {
  WriteSize size(512 * KiB);
  settle_on(size, 200us, GiB);
  size.took(10s, 512 * KiB, 0);
  EXPECT_EQ(size.get(), 256 * KiB);
  size.took(10s, 4 * KiB, 0);
  size.took(20ms, 256 * KiB, 0);
  EXPECT_EQ(size.get(), 128 * KiB) << "the stall passed for the time of every sync";
}

}  // namespace
}  // namespace keel::storage::segments
