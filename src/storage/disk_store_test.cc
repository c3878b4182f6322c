#include <gmock/gmock.h>

#include <set>

#include "storage/format.h"
#include "storage/test_host.h"

namespace keel::storage {
namespace {

class StoreTest : public testing::Test, public TestHost {
 protected:
  void SetUp() override {
    options.on_corrupt = [this](VmId vm, const std::string&) { corrupt.push_back(vm); };
    open();
    ASSERT_TRUE(save(test_meta()));
  }

  Result<Bytes> read_pages(std::vector<uint32_t> pages) {
    return get<Result<Bytes>>([&](auto done) { store->read_pages(kVm, Space::memory, pages, done); });
  }

  uint64_t sum_of(uint32_t page) {
    return get<std::vector<uint64_t>>([&](auto done) {
             store->read_sums(kVm, {Space::memory, page, 1}, done);
           })
        .at(0);
  }

  Result<ImageDigests> digest(VmId vm = kVm) {
    return get<Result<ImageDigests>>([&](auto done) { store->digest(vm, done); });
  }

  void begin_copy() {
    ReplicaMeta meta = test_meta();
    meta.copying_over = 1;
    ASSERT_TRUE(save(meta));
    ASSERT_TRUE(completes([&](auto done) { store->begin_copy(kVm, done); }));
  }

  void damage_page(uint32_t page) { flip_bit(pages_name(kVm, 1, Space::memory), page * kPageSize + 9); }

  std::vector<VmId> corrupt;
};

TEST_F(StoreTest, AppendsThatWaitTogetherShareOneSync) {
  const uint64_t before = store->stats().syncs;
  std::vector<CheckpointNumber> order;
  for (CheckpointNumber number = 1; number <= 20; ++number) {
    store->append(kVm, filling(number, 0, 0, 'a'), [&order, number] { order.push_back(number); });
  }
  settle();
  EXPECT_EQ(order.size(), 20);
  EXPECT_TRUE(std::ranges::is_sorted(order));
  EXPECT_EQ(store->stats().syncs, before + 1);
}

TEST_F(StoreTest, ACheckpointMayBeLargerThanTheWholeLog) {
  ASSERT_TRUE(save(test_meta(VmId{8}, {500, 0})));
  const Checkpoint huge = filling(1, 0, 500, 'h');
  ASSERT_GT(huge.size(), options.sizes.log + options.sizes.bulk);
  ASSERT_TRUE(append(huge, VmId{8}));
  ASSERT_TRUE(append(filling(2, 0, 500, 'i'), VmId{8}));
  reopen_after_power_loss();
  EXPECT_EQ(recovered.replicas.at(1).log.at(0).guest, huge.guest);
  EXPECT_EQ(recovered.replicas.at(1).log.size(), 2);
}

TEST_F(StoreTest, AVmThatSitsOnItsLogDoesNotPinIt) {
  constexpr VmId kBusy{8};
  ASSERT_TRUE(append(filling(1, 0, 1, 'a')));
  ASSERT_TRUE(append(filling(2, 1, 8, 'b')));
  ASSERT_TRUE(save(test_meta(kBusy)));
  for (CheckpointNumber number = 1; number <= 400; ++number) {
    ASSERT_TRUE(commit(filling(number, 0, number % 5, 'c'), kBusy));
    ASSERT_LE(bytes_in(kSegmentPrefix), options.sizes.log);
    ASSERT_LE(bytes_in(kBulkPrefix), options.sizes.bulk);
  }
  reopen_after_power_loss();
  ASSERT_EQ(recovered.replicas.at(0).log.size(), 2);
  EXPECT_EQ(recovered.replicas[0].log[0].guest, filling(1, 0, 1, 'a').guest);
  EXPECT_EQ(recovered.replicas[0].log[1].guest, filling(2, 1, 8, 'b').guest);
}

TEST_F(StoreTest, AnIdleHostWritesNothing) {
  options.scrub_bytes_per_s = MiB;
  reopen_after_crash();
  for (CheckpointNumber number = 1; number <= 6; ++number) ASSERT_TRUE(commit(filling(number, 0, 1, 'a')));
  files->stop_after(0);
  run_timers(5000);
  EXPECT_FALSE(files->stopped());
}

TEST_F(StoreTest, ASlowlyGrowingLogIsCleanedBeforeItIsLarge) {
  options.sizes.log = 64 * options.sizes.segment;
  reopen_after_crash();
  for (CheckpointNumber number = 1; number <= 200; ++number) {
    ASSERT_TRUE(commit(filling(number, 0, 1, 'a')));
    run_timers(1);
  }
  EXPECT_LE(bytes_in(kSegmentPrefix), 4 * options.sizes.segment);
}

TEST_F(StoreTest, ImagesAreWrittenBackBeforeTheKernelWouldFloodTheDisk) {
  options.sizes.log = 256 * options.sizes.segment;
  options.dirty_for = 1h;
  reopen_after_crash();
  CheckpointNumber number = 0;
  const auto written_back_with = [&](DirtyCache cache) {
    files->cache = cache;
    for (int count = 0; count < 60; ++count) {
      EXPECT_TRUE(commit(filling(++number, count % 12 * 2, 2, 'a' + count % 26)));
      bool waited = false;
      after(50ms, [&] { waited = true; });
      while (!waited) step(50ms);
    }
    return store->stats().image_pages;
  };
  EXPECT_EQ(written_back_with({.pages = 40, .limit = 100}), 0);
  EXPECT_EQ(written_back_with({.pages = 9000, .limit = 10'000}), 0);  // Others' pages, which it cannot help.
  EXPECT_GT(written_back_with({.pages = 90, .limit = 100}), 0);
}

TEST_F(StoreTest, AFullDiskDelaysAndRecovers) {
  const Checkpoint small = filling(1, 0, 1, 'a');
  const Checkpoint large = filling(2, 1, 8, 'b');
  files->set_full(true);
  ASSERT_TRUE(append(small));  // Its segment was written in advance.
  size_t finished = 0;
  store->apply(kVm, small, [&] { ++finished; });
  store->append(kVm, large, [&] { ++finished; });
  store->save(test_meta(VmId{8}), [&] { ++finished; });
  run_timers(200);
  EXPECT_EQ(finished, 0);
  EXPECT_TRUE(store->stats().full);

  files->set_full(false);
  run_timers(200);
  EXPECT_EQ(finished, 3);
  EXPECT_FALSE(store->stats().full);
  EXPECT_TRUE(failures.empty());
  EXPECT_EQ(read_files(*store).page(Space::memory, 0), std::string(kPageSize, 'a'));
}

TEST_F(StoreTest, ReadersAreToldWhenTheDiskFails) {
  files->fail_next_sync();
  store->append(kVm, filling(1, 0, 1, 'a'), [] { ADD_FAILURE() << "an unsynced write was confirmed"; });
  store->begin_copy(kVm, [] {});  // Holds the first reader up until the failure.
  const Result<ImageDigests> waiting = digest();
  ASSERT_EQ(failures.size(), 1);
  for (const Result<ImageDigests>& read : {waiting, digest()}) {
    ASSERT_FALSE(read);
    EXPECT_THAT(read.error().message, testing::HasSubstr("out of service"));
  }
}

TEST_F(StoreTest, AReplicaSavedAfterItsRemovalStartsEmpty) {
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a')));
  store->remove(kVm, [] {});
  ASSERT_TRUE(save(test_meta()));
  EXPECT_EQ(read_files(*store), ModelImages{});
  ASSERT_TRUE(completes([&](auto done) { store->remove(kVm, done); }));
  EXPECT_EQ(bytes_in(kImagePrefix), 0);
  EXPECT_EQ(store->open_image(kVm, Space::memory).error().code, Errc::not_found);
  EXPECT_EQ(digest().error().code, Errc::not_found);
}

TEST_F(StoreTest, ARemovedImageIsFreedInSteps) {
  constexpr VmId kLarge{8};
  ASSERT_TRUE(save(test_meta(kLarge, {1 << 24, 0})));
  ASSERT_TRUE(commit(filling(1, 1 << 20, 4 * MiB / kPageSize, 'a'), kLarge));
  const ImageFiles image = store->open_image(kLarge, Space::memory).value();
  store->remove(kLarge, [] {});
  std::set<uint64_t> sizes;
  while (step()) sizes.insert(image.pages->size().value());
  EXPECT_THAT(
      sizes, testing::ElementsAre(0, 4 * GiB, 4 * GiB + MiB, 4 * GiB + 2 * MiB, 4 * GiB + 3 * MiB, 64 * GiB));
}

TEST_F(StoreTest, ACopyLeavesLittleForItsEnd) {
  constexpr VmId kLarge{8};
  ReplicaMeta meta = test_meta(kLarge, {4096, 0});
  meta.copying_over = 0;
  ASSERT_TRUE(save(meta));
  store->begin_copy(kLarge, [] {});
  store->write_pages(kLarge, filling(1, 0, 4096, 'a').guest, [] {});
  ASSERT_TRUE(completes([&](auto done) { store->end_copy(kLarge, {}, done); }));
  EXPECT_LT(store->stats().image_pages, 300);
}

TEST_F(StoreTest, ZerosTakeNoRoom) {
  ASSERT_TRUE(commit(filling(1, 0, 8, '\0')));
  EXPECT_EQ(store->open_image(kVm, Space::memory).value().pages->next_data(0).value(), std::nullopt);
}

TEST_F(StoreTest, TheStateImageIsReadUpToItsLastPage) {
  const std::string content(kPageSize, 's');
  std::string changes(kMaxPatchSize, '\0');
  write_page_patch(changes.data(), Space::state, 700, content.data());
  ASSERT_TRUE(commit(Checkpoint::seal({Generation{1}, 1}, {}, Bytes(changes))));
  const auto read = [&] { return get<Result<Bytes>>([&](auto done) { store->read_state(kVm, done); }); };
  EXPECT_EQ(read().value(), Bytes(std::string(700 * kPageSize, '\0') + content));
  flip_bit(pages_name(kVm, 1, Space::state), 3000 * kPageSize);
  EXPECT_EQ(read().error().code, Errc::corrupt);
}

TEST_F(StoreTest, ADamagedPageIsNeverServed) {
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a')));
  ASSERT_TRUE(append(filling(2, 0, 2, 'b')));
  damage_page(1);
  EXPECT_EQ(read_pages({0}).value(), filling(1, 0, 1, 'a').guest);
  EXPECT_EQ(read_pages({0, 1}).error().code, Errc::corrupt);
  ModelImages exported;
  const auto result =
      get<Result<Position>>([&](auto done) { store->export_images(kVm, exported.sink(), done); });
  EXPECT_EQ(result.error().code, Errc::corrupt);
}

TEST_F(StoreTest, AfterACrashOnlyPagesThatTheLogWillPatchAreExcused) {
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a')));
  ASSERT_TRUE(append(filling(2, 1, 1, 'b')));
  reopen_after_crash();
  damage_page(0);
  damage_page(1);
  EXPECT_EQ(read_pages({0}).error().code, Errc::corrupt);
  const Bytes excused = read_pages({1}).value();
  std::string_view changes = excused.view();
  const Patch patch = take_patch(changes).value();
  EXPECT_NE(patch.header.sum, page_sum(patch.payload.data())) << "the damage was blessed";
  EXPECT_EQ(digest().error().code, Errc::busy);
}

TEST_F(StoreTest, APatchExcusesNoDamageThatItWouldLeave) {
  ASSERT_TRUE(commit(filling(1, 0, 1, 'a')));
  std::string content(kPageSize, 'a');
  content.replace(100, 50, 50, 'b');
  std::string changes(kMaxPatchSize, '\0');
  changes.resize(write_range_patch(changes.data(), Space::memory, 0, content.data(), 100, 50) -
                 changes.data());
  ASSERT_TRUE(append(Checkpoint::seal({Generation{1}, 2}, Bytes(changes), {})));
  reopen_after_crash();
  flip_bit(pages_name(kVm, 1, Space::memory), 120);
  EXPECT_TRUE(read_pages({0}));
  flip_bit(pages_name(kVm, 1, Space::memory), 150);
  EXPECT_EQ(read_pages({0}).error().code, Errc::corrupt);
}

TEST_F(StoreTest, ACopyHashesEachPageOnceForEachCatchUp) {
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a')));
  const uint64_t recorded = sum_of(0);
  damage_page(0);
  damage_page(5);
  EXPECT_EQ(sum_of(0), recorded);

  begin_copy();
  EXPECT_NE(sum_of(0), recorded);
  EXPECT_NE(sum_of(5), 0);
  ASSERT_TRUE(completes([&](auto done) { store->write_pages(kVm, filling(1, 0, 1, 'a').guest, done); }));
  ASSERT_TRUE(completes([&](auto done) { store->end_copy(kVm, {Generation{1}, 1}, done); }));
  damage_page(0);  // Shows whether the page is read again.
  begin_copy();
  EXPECT_EQ(sum_of(0), recorded);

  ASSERT_TRUE(completes([&](auto done) { store->end_copy(kVm, {Generation{1}, 1}, done); }));
  ASSERT_TRUE(save(test_meta()));
  begin_copy();
  EXPECT_NE(sum_of(0), recorded);
}

TEST_F(StoreTest, DigestsFollowTheRealBytesAndIgnoreHoles) {
  constexpr VmId kTwin{8};
  ASSERT_TRUE(save(test_meta(kTwin)));
  ASSERT_TRUE(commit(filling(1, 0, 4, 'a')) && commit(filling(2, 2, 2, '\0')));
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a'), kTwin));
  EXPECT_EQ(digest().value().applied.number, 2);
  EXPECT_EQ(digest().value().digests, digest(kTwin).value().digests);
  damage_page(20);
  EXPECT_NE(digest().value().digests, digest(kTwin).value().digests);
}

TEST_F(StoreTest, AnExportHoldsOneInstantWhileTheVmRuns) {
  constexpr VmId kLarge{8};
  constexpr ImageSizes kSizes{3000, 1000};
  ASSERT_TRUE(save(test_meta(kLarge, kSizes)));
  std::mt19937_64 random(1);
  ModelImages model;
  CheckpointNumber last = 0;
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(commit(model.mutate(random, {Generation{1}, ++last}, 200, kSizes), kLarge));
    const ModelImages expected = model;
    std::vector<Checkpoint> later;
    while (later.size() < 6) {
      later.push_back(model.mutate(random, {Generation{1}, ++last}, 10, kSizes));
      ASSERT_TRUE(append(later.back(), kLarge));
    }
    ModelImages exported;
    std::optional<Result<Position>> result;
    store->export_images(kLarge, exported.sink(), [&](auto given) { result = given; });
    for (const Checkpoint& checkpoint : later) {
      store->apply(kLarge, checkpoint, [] {});
      step();
    }
    settle();
    EXPECT_EQ(result.value().value().number, last - later.size());
    EXPECT_EQ(exported, expected);
  }
}

TEST_F(StoreTest, RemovingAReplicaEndsItsExport) {
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a')));
  ModelImages exported;
  std::optional<Result<Position>> result;
  store->export_images(kVm, exported.sink(), [&](auto given) { result = given; });
  ASSERT_TRUE(completes([&](auto done) { store->remove(kVm, done); }));
  EXPECT_EQ(result.value().error().code, Errc::not_found);
}

TEST_F(StoreTest, TheScrubFindsRotInPagesHolesAndSums) {
  options.scrub_bytes_per_s = MiB;
  reopen_after_crash();
  ASSERT_TRUE(save(test_meta(VmId{3})) && save(test_meta(VmId{9})));
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a')));
  for (const auto& [file, offset] : {std::pair(pages_name(kVm, 1, Space::memory), kPageSize),
                                     {pages_name(kVm, 1, Space::state), 9000 * kPageSize},
                                     {sums_name(kVm, 1, Space::disk), 16}}) {
    corrupt.clear();
    run_timers(100);
    EXPECT_THAT(corrupt, testing::IsEmpty());
    flip_bit(file, offset);
    run_timers(100);
    EXPECT_THAT(corrupt, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(kVm))) << file;
    flip_bit(file, offset);
  }
}

}  // namespace
}  // namespace keel::storage
