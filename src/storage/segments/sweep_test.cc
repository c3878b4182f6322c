// How a sweep spreads its work, and what work it spares itself.
#include <gmock/gmock.h>

#include "storage/test_host.h"

namespace keel::storage {
namespace {

class Sweeps : public testing::Test, public TestHost {};

TEST_F(Sweeps, NeitherTheLogNorASweepStopsTheOtherWhileGrowthIsSlow) {
  constexpr uint32_t kPages = 2048;
  constexpr uint64_t kVms = 4;  // One for each lane.
  options.settings.replay = 1 * MiB;
  options.settings.memory = 64 * MiB;
  open();
  for (uint64_t vm = 1; vm <= kVms; ++vm) ASSERT_TRUE(save(test_meta(VmId{vm}, {kPages + 4, 0})));
  std::mt19937_64 random(1);
  int most_growths = 0;  // That one checkpoint has waited for.
  workers().hang(Crew::growth);
  for (CheckpointNumber number = 1; number < kPages; ++number) {
    for (uint64_t vm = 1; vm <= kVms; ++vm) {
      // One page in four is new, so the store must both grow and clean.
      const Checkpoint next = filling(number, number % 4 == 0 ? number - 4 : random() % number, 4, 'a');
      bool durable = false;
      store->append(VmId{vm}, next, [&] { durable = true; });
      settle();
      for (int growths = 1; !durable; ++growths) {
        ASSERT_GT(workers().release(), 0);
        workers().hang(Crew::growth);
        settle();
        most_growths = std::max(most_growths, growths);
      }
      ASSERT_TRUE(apply(next, VmId{vm}));
    }
  }
  EXPECT_THAT(most_growths, testing::AnyOf(1, 2));
}

TEST_F(Sweeps, LanesWorkSideBySideAndCleanWithoutLosingAPage) {
  constexpr ImageSizes kSizes{300, 8};
  options.settings.least = 2 * MiB;
  open();
  std::mt19937_64 random(1);
  std::map<VmId, ModelImages> models;
  std::map<VmId, CheckpointNumber> last;
  const auto write = [&](VmId vm, uint32_t first, uint32_t pages) {
    const Checkpoint next = filling(++last[vm], first, pages, static_cast<char>('a' + random() % 26));
    models[vm].apply(next);
    return commit(next, vm);
  };
  for (uint64_t vm = 1; vm <= 6; ++vm)
    ASSERT_TRUE(save(test_meta(VmId{vm}, kSizes)) && write(VmId{vm}, 200, 100));
  size_t most_at_once = 0;
  for (int count = 0; count < 3000; ++count) {
    workers().hang(Crew::sweeps);
    ASSERT_TRUE(write(VmId{1 + random() % 6}, 200 + random() % 98, 2));
    most_at_once = std::max(most_at_once, workers().release());
    settle();
  }
  EXPECT_EQ(most_at_once, 4);
  EXPECT_LT(store->stats().held_bytes, 3 * 600 * kPageSize);
  reopen_after_power_loss();
  ASSERT_EQ(recovered.replicas.size(), models.size());
  for (const RecoveredReplica& replica : recovered.replicas) {
    for (const Checkpoint& checkpoint : replica.log) ASSERT_TRUE(apply(checkpoint, replica.meta.vm));
    EXPECT_EQ(read_files(*store, replica.meta.vm), models[replica.meta.vm]);
  }
}

TEST_F(Sweeps, SeldomReadTheLeavesOfPagesThatStayAsTheyAre) {
  constexpr VmId kCold{8};
  constexpr uint32_t kColdPages = 8192;
  constexpr uint64_t kColdLeaves = kColdPages * 16;  // About.
  options.settings = {.segment = 256 * KiB, .replay = MiB, .new_key = options.settings.new_key};
  open();
  ASSERT_TRUE(save(test_meta()) && save(test_meta(kCold, {kColdPages, 0})));
  for (uint32_t part = 0; part < kColdPages / 128; ++part)
    ASSERT_TRUE(commit(filling(part + 1, part * 128, 128, 'c'), kCold));
  CheckpointNumber last = 0;
  const auto sweep = [&](uint64_t times) {
    while (times > 0 && last < 10'000) {
      const uint64_t swept = store->stats().swept_bytes;
      ASSERT_TRUE(commit(filling(++last, 0, 24, 'h')));
      if (store->stats().swept_bytes > swept) --times;
    }
  };
  sweep(2);
  const uint64_t before = files->bytes_read();
  sweep(16);
  EXPECT_LT(files->bytes_read() - before, 16 * kColdLeaves / 2);
  EXPECT_EQ(read_files(*store, kCold).pages.size(), kColdPages);
}

}  // namespace
}  // namespace keel::storage
