// Whose turn it is at the log.
#include <gmock/gmock.h>

#include "storage/test_host.h"

namespace keel::storage {
namespace {

constexpr VmId kBulk{3};
constexpr VmId kOtherBulk{9};
constexpr ImageSizes kLarge{500, 0};

class Turns : public testing::Test, public TestHost {
 protected:
  void SetUp() override {
    options.settings = {.write = 64 * KiB, .small_frame = 1, .new_key = options.settings.new_key};
    open();
    for (const VmId vm : {kVm, kBulk, kOtherBulk}) ASSERT_TRUE(save(test_meta(vm, kLarge)));
  }

  // Always has many checkpoints of this size waiting.
  void keep_writing(VmId vm, uint32_t pages, bool hurried) {
    for (int count = 0; count < 64; ++count) write_next(vm, pages, hurried);
  }

  void write_next(VmId vm, uint32_t pages, bool hurried) {
    const CheckpointNumber number = ++last[vm];
    if (hurried) store->hurry(vm, number);
    store->append(vm, filling(number, 0, pages, 'a'), [=, this] {
      durable_pages[vm] += pages;
      write_next(vm, pages, hurried);
    });
  }

  std::map<VmId, CheckpointNumber> last;
  std::map<VmId, uint64_t> durable_pages;
};

TEST_F(Turns, AnOutputWaitsForNoFrameToEndBeforeItsOwnBegins) {
  workers().hang(Crew::log);
  store->append(kBulk, filling(1, 0, 500, 'b'), [] {});
  store->append(kVm, filling(1, 0, 4, 'a'), [] {});
  settle();
  store->hurry(kVm, 1);
  settle();
  EXPECT_EQ(workers().release(), options.settings.frames + 1);
}

TEST_F(Turns, AQuickDiskGetsTwiceAsManyFramesAndAnOutputStillGetsItsOwn) {
  options.settings.write = 256 * KiB;
  open();
  for (CheckpointNumber number = 1; number <= 8; ++number) {
    store->append(kBulk, filling(number, 0, 500, 'b'), [] {});
    settle();
  }
  workers().hang(Crew::log);
  store->append(kBulk, filling(9, 0, 500, 'b'), [] {});
  store->append(kVm, filling(1, 0, 4, 'a'), [] {});
  settle();
  store->hurry(kVm, 1);
  settle();
  EXPECT_EQ(workers().release(), 2 * options.settings.frames + 1);
}

TEST_F(Turns, AnOutputTakesSmallEntriesAlongAndNoBulk) {
  const StoreStats before = store->stats();
  workers().hang(Crew::log);
  store->append(kBulk, filling(1, 0, 500, 'b'), [] {});
  settle();
  std::optional<StoreStats> at_output;
  std::optional<StoreStats> at_vote;
  store->save(test_meta(kOtherBulk, kLarge), [&] { at_vote = store->stats(); });
  store->hurry(kVm, 2);
  store->append(kVm, filling(1, 0, 3, 'a'), [] {});
  store->append(kVm, filling(2, 0, 1, 'a'), [&] { at_output = store->stats(); });
  store->append(kVm, filling(3, 0, 8, 'a'), [] {});
  settle();
  workers().release();
  settle();
  EXPECT_EQ(at_output.value().syncs, before.syncs + 3);
  EXPECT_EQ(at_vote.value().syncs, before.syncs + 3);
  EXPECT_EQ(at_output->log_bytes - before.log_bytes, 2 * options.settings.write + 5 * kBlockSize);
}

TEST_F(Turns, VmsGetEqualBytesWhateverTheSizeOfTheirCheckpoints) {
  keep_writing(kBulk, 3, false);
  keep_writing(kOtherBulk, 40, false);
  while (durable_pages[kOtherBulk] < 2000) ASSERT_TRUE(step());
  EXPECT_NEAR(durable_pages[kBulk], 2000, 100);
}

TEST_F(Turns, AVmThatIsAlwaysHurriedGetsNoMoreThanItsShare) {
  keep_writing(kVm, 10, true);
  for (const VmId vm : {kBulk, kOtherBulk}) keep_writing(vm, 10, false);
  while (durable_pages[kVm] < 2000) ASSERT_TRUE(step());
  for (const VmId vm : {kBulk, kOtherBulk}) EXPECT_NEAR(durable_pages[vm], 2000, 150);
}

class SlowTurns : public Turns {
 protected:
  void SetUp() override {
    time_for_byte = 100ns;
    Turns::SetUp();
    ASSERT_TRUE(append(filling(++last[kBulk], 0, 100, 'b'), kBulk));
  }
};

TEST_F(SlowTurns, NoBulkBeginsWhileAnOutputIsBeingWritten) {
  workers().hang(Crew::log);
  store->hurry(kVm, 1);
  store->append(kVm, filling(1, 0, 1, 'a'), [] {});
  bool done = false;
  store->append(kOtherBulk, filling(1, 0, 100, 'b'), [&] { done = true; });
  settle();
  EXPECT_EQ(workers().release(), 1);
  settle();
  EXPECT_TRUE(done);
}

TEST_F(SlowTurns, OutputsThatNeverPauseStarveNeitherBulkNorSweeps) {
  keep_writing(kVm, 1, true);
  keep_writing(kBulk, 10, false);
  store->remove(kOtherBulk, [] {});  // That calls for a sweep, which has this to write.
  store->apply(kBulk, filling(1, 0, 100, 'b'), [] {});
  while (durable_pages[kVm] < 1000) ASSERT_TRUE(step());
  EXPECT_NEAR(durable_pages[kBulk], 1000, 100);
  EXPECT_GT(store->stats().swept_bytes, 0);
}

TEST_F(SlowTurns, SmallFramesOfBulkShareTheirMarks) {
  const StoreStats before = store->stats();
  const uint64_t written = files->bytes_written();
  ASSERT_TRUE(append(filling(1, 0, 500, 'b'), kOtherBulk));
  const StoreStats after = store->stats();
  const uint64_t marks =
      (files->bytes_written() - written - (after.log_bytes - before.log_bytes)) / kBlockSize;
  EXPECT_LT(marks, (after.syncs - before.syncs) * 2 / 5);
}

TEST_F(Turns, ALargeCheckpointIsSplitOnlyBetweenItsPages) {
  ASSERT_TRUE(commit(filling(1, 0, 500, 'b'), kBulk));
  ASSERT_TRUE(save(test_meta(kVm, kLarge)));  // The store then takes stock.
  EXPECT_LT(store->stats().index_bytes, 500 * 100) << "pages are held in memory";
}

}  // namespace
}  // namespace keel::storage
