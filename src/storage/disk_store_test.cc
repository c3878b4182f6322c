#include <gmock/gmock.h>

#include <set>

#include "storage/segments/survey.h"
#include "storage/snapshot_files.h"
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

  uint64_t sum_of(uint32_t page, std::vector<uint32_t> doubted = {}) {
    return get<std::vector<uint64_t>>([&](auto done) {
             store->read_sums(kVm, {Space::memory, page, 1}, doubted, done);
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
    ASSERT_TRUE(completes([&](auto done) { store->begin_copy(kVm, {}, done); }));
  }

  // It may leave pages of any logged checkpoint in the images.
  void end_a_repair() {
    ReplicaMeta meta = test_meta();
    meta.copying_over = 1;
    ASSERT_TRUE(save(meta) && save(test_meta()));
  }

  void damage_page(uint32_t page) { flip_data(address_of_page(page)); }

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
  EXPECT_EQ(store->stats().syncs, before + 2);  // The first waits for no other.
}

TEST_F(StoreTest, ACheckpointMayBeLargerThanTheWholeLog) {
  ASSERT_TRUE(save(test_meta(VmId{8}, {500, 0})));
  const Checkpoint huge = filling(1, 0, 500, 'h');
  ASSERT_GT(huge.size(), options.settings.least);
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
    ASSERT_LE(store->stats().held_bytes, 2 * options.settings.least);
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

TEST_F(StoreTest, AFullDiskDelaysAndRecovers) {
  files->set_full(true);
  ASSERT_TRUE(commit(filling(1, 0, 1, 'a')));  // Its segment was set aside in advance.
  size_t finished = 0;
  store->save(test_meta(VmId{8}), [&] { ++finished; });
  for (CheckpointNumber number = 2; number <= 5; ++number) {
    store->append(kVm, filling(number, 1, 20, 'b'), [&] { ++finished; });
  }
  run_timers(400);
  EXPECT_LT(finished, 2);
  EXPECT_TRUE(store->stats().full);

  files->set_full(false);
  run_timers(400);
  EXPECT_EQ(finished, 5);
  EXPECT_FALSE(store->stats().full);
  EXPECT_TRUE(failures.empty());
  EXPECT_EQ(read_files(*store).page(Space::memory, 0), std::string(kPageSize, 'a'));
}

TEST_F(StoreTest, RoomThatOthersFreeIsFoundThoughNoWriteWasRefused) {
  constexpr VmId kLarge{8};
  ASSERT_TRUE(save(test_meta(kLarge, {500, 0})));
  close();
  files->set_full(true);
  open();
  bool finished = false;
  store->append(kLarge, filling(1, 0, 500, 'a'), [&] { finished = true; });
  run_timers(50);
  ASSERT_FALSE(finished);
  files->set_full(false);
  run_timers(50);
  EXPECT_TRUE(finished);
}

TEST_F(StoreTest, AStartOnAFullDiskFindsTheSegmentsThatWereKept) {
  ASSERT_TRUE(commit(filling(1, 0, 1, 'a')));
  const uint64_t held = store->stats().held_bytes;
  reopen_after_crash();  // Its root now says that no old bytes are left to purge.
  files->set_full(true);
  reopen_after_crash();
  EXPECT_GE(store->stats().held_bytes, held);
  EXPECT_TRUE(append(filling(2, 0, 1, 'b')));
}

// Each removal leads to a sweep, and the first ones free nothing, since every segment has pages of every VM.
TEST_F(StoreTest, AStoreThatManySmallVmsHaveFilledRecoversAsTheyAreDeleted) {
  constexpr uint64_t kVms = 32;
  options.settings.segment = options.settings.write = 256 * KiB;
  options.settings.limit = 40 * options.settings.segment;
  options.settings.replay = options.settings.memory = GiB;
  close();
  files->restore({});
  open();
  uint64_t removed = 0;
  const std::function<void(VmId, CheckpointNumber)> grow = [&](VmId vm, CheckpointNumber number) {
    const Checkpoint next = filling(number, number, 1, 'b');
    store->append(vm, next, [&, vm, number, next] {
      if (vm.value <= removed) return;
      store->apply(vm, next, [] {});
      if (number < 150) grow(vm, number + 1);
    });
  };
  for (uint64_t vm = 1; vm <= kVms; ++vm) ASSERT_TRUE(save(test_meta(VmId{vm}, {200, 0})));
  for (uint64_t vm = 1; vm <= kVms; ++vm) grow(VmId{vm}, 1);
  settle();
  ASSERT_TRUE(store->stats().full);
  while (removed < kVms - 4) {
    // Like votes, these change no page, but a sweep follows once enough of them are logged.
    for (int vote = 0; vote < 80; ++vote)
      ASSERT_TRUE(completes([&](auto done) { store->save_identity({DiskId{1}, 1}, done); })) << removed;
    ASSERT_TRUE(completes([&](auto done) { store->remove(VmId{++removed}, done); })) << removed;
  }
  EXPECT_FALSE(store->stats().full);
  EXPECT_EQ(read_files(*store, VmId{kVms}).pages.size(), 150);
}

TEST_F(StoreTest, ASmallVolumeGetsTheRoomOfADeletedVmBack) {
  constexpr VmId kLarge{8};
  options.settings.limit = options.settings.least = 4 * MiB;
  reopen_after_crash();
  ASSERT_TRUE(save(test_meta(kLarge, {4096, 0})));
  for (uint32_t grown = 0; commit(filling(grown + 1, grown * 8, 8, 'g'), kLarge);) ++grown;
  ASSERT_TRUE(completes([&](auto done) { store->remove(kLarge, done); }));
  EXPECT_LE(store->stats().held_bytes, 3 * MiB);
}

// One VM grows until it must wait. The others go on for many laps of the store, and it can be deleted.
TEST_F(StoreTest, AFullStoreStillCleansDeletesAndServesTheOthers) {
  constexpr VmId kGreedy{8};
  options.settings.limit = 4 * MiB;
  reopen_after_crash();
  std::mt19937_64 random(1);
  ModelImages model;
  CheckpointNumber last = 0;
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(save(test_meta(kGreedy, {4096, 0})));
    uint32_t grown = 0;
    while (commit(filling(grown + 1, grown * 8, 8, 'g'), kGreedy)) ++grown;
    EXPECT_GT(grown * 8 * kPageSize, options.settings.limit * 2 / 3);
    EXPECT_TRUE(store->stats().full);
    for (int count = 0; count < 1000; ++count) {
      ASSERT_TRUE(commit(model.mutate(random, {Generation{1}, ++last}, 4))) << round << " " << count;
      ASSERT_LE(store->stats().held_bytes, options.settings.limit);
    }
    ASSERT_TRUE(completes([&](auto done) { store->remove(kGreedy, done); }));
    EXPECT_FALSE(store->stats().full);
    EXPECT_LE(store->stats().held_bytes, MiB) << "the room was not given back to the disk";
  }
  EXPECT_EQ(read_files(*store), model);
}

TEST_F(StoreTest, OverwritingNeverStopsInAStoreThatIsFourFifthsFull) {
  constexpr uint32_t kVms = 7;
  constexpr uint32_t kPages = 1024;
  constexpr CheckpointNumber kLast = 2000;
  options.settings.limit = kVms * kPages * kPageSize * 5 / 4;
  options.settings.segment = options.settings.write = 256 * KiB;
  options.settings.replay = options.settings.memory = GiB;
  close();
  files->restore({});
  open();
  std::mt19937_64 random(1);
  uint32_t finished = 0;
  const std::function<void(VmId, CheckpointNumber)> go_on = [&](VmId vm, CheckpointNumber number) {
    const Checkpoint next =
        filling(number, number <= kPages + 1 ? (number - 1) % kPages : random() % kPages, 1, 'b');
    store->append(vm, next, [&, vm, number, next] {
      store->apply(vm, next, [] {});
      number == kLast ? static_cast<void>(++finished) : go_on(vm, number + 1);
    });
  };
  for (uint64_t vm = 1; vm <= kVms; ++vm) ASSERT_TRUE(save(test_meta(VmId{vm}, {kPages, 0})));
  for (uint64_t vm = 1; vm <= kVms; ++vm) go_on(VmId{vm}, 1);
  settle();
  EXPECT_EQ(finished, kVms);
}

// The parameter is the share of the disk, in percent, that the replicas would fill.
class TightStore : public StoreTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(TightStore, VotesAfterEveryPowerCut) {
  constexpr uint32_t kVms = 8;
  constexpr uint32_t kPages = 256;
  options.settings.limit = kVms * kPages * kPageSize * 100 / GetParam();
  options.settings.segment = options.settings.write = 64 * KiB;
  options.settings.replay = options.settings.memory = GiB;
  close();
  files->restore({});
  open();
  std::mt19937_64 random(GetParam());
  const std::function<void(VmId, CheckpointNumber)> go_on = [&](VmId vm, CheckpointNumber number) {
    const Checkpoint next = filling(number, random() % (kPages - 3), 1 + random() % 4, 'b');
    store->append(vm, next, [&, vm, number, next] {
      store->apply(vm, next, [] {});
      go_on(vm, number + 1);
    });
  };
  for (uint64_t vm = 1; vm <= kVms; ++vm) ASSERT_TRUE(save(test_meta(VmId{vm}, {kPages, 0})));
  for (int cut = 0; cut < 150; ++cut) {
    reopen_after_power_loss();
    for (RecoveredReplica& replica : recovered.replicas) {
      // As a takeover does: it promises, perhaps many times, and then applies what is logged.
      for (uint64_t votes = 1 + random() % 8; votes > 0; --votes) {
        ++replica.meta.promised.value;
        ASSERT_TRUE(save(replica.meta)) << "after cut " << cut;
      }
    }
    for (const RecoveredReplica& replica : recovered.replicas) {
      for (const Checkpoint& logged : replica.log) store->apply(replica.meta.vm, logged, [] {});
      go_on(replica.meta.vm, last_of(replica) + 1);
    }
    for (uint64_t steps = random() % 1500; steps > 0 && step(); --steps) {
    }
  }
  close();
}

INSTANTIATE_TEST_SUITE_P(Each, TightStore, testing::Values(75, 85, 95, 120));

TEST_F(StoreTest, AStoreThatIsOverwrittenStaysNearTwiceItsPages) {
  constexpr VmId kLarge{8};
  constexpr uint32_t kPages = 1024;
  ASSERT_TRUE(save(test_meta(kLarge, {kPages, 0})));
  ASSERT_TRUE(commit(filling(1, 0, kPages, 'a'), kLarge));
  std::mt19937_64 random(1);
  for (CheckpointNumber number = 2; number < 1500; ++number) {
    ASSERT_TRUE(commit(filling(number, random() % (kPages - 4), 4, 'b'), kLarge));
    ASSERT_LE(store->stats().held_bytes, kPages * kPageSize * 9 / 4);
  }
}

TEST_F(StoreTest, AStoreTakesMoreRoomOnlyWhileItsDiskIsTheLimit) {
  constexpr VmId kLarge{8};
  constexpr uint32_t kPages = 1024;
  options.settings.write = 64 * KiB;  // Smaller writes say nothing of a disk's speed.
  reopen_after_crash();
  ASSERT_TRUE(save(test_meta(kLarge, {kPages, 0})));
  ASSERT_TRUE(commit(filling(1, 0, kPages, 'a'), kLarge));
  std::mt19937_64 random(1);
  CheckpointNumber number = 1;
  // Gives the store's size, as a multiple of its pages.
  const auto overwrite = [&] {
    for (int count = 0; count < 1200; ++count)
      EXPECT_TRUE(commit(filling(++number, random() % (kPages - 8), 8, 'b'), kLarge));
    return static_cast<double>(store->stats().held_bytes) / (kPages * kPageSize);
  };
  time_for_byte = 400ns;
  EXPECT_NEAR(overwrite(), 3, 0.4);
  time_for_byte = {};
  EXPECT_NEAR(overwrite(), 2, 0.4);
}

TEST_F(StoreTest, APageThatEveryCheckpointPatchesIsWrittenOnceASweep) {
  options.settings.least = options.settings.replay = 16 * MiB;
  reopen_after_crash();
  std::string content(kPageSize, 'a');
  for (CheckpointNumber number = 1; number <= 1000; ++number) {
    std::string changes(kMaxPatchSize, '\0');
    const size_t size = number == 1 ? kPageSize : 1;
    const size_t offset = number == 1 ? 0 : number;
    content[offset] = 'b';
    changes.resize(write_range_patch(changes.data(), Space::memory, 0, content.data(), offset, size) -
                   changes.data());
    ASSERT_TRUE(commit(Checkpoint::seal({Generation{1}, number}, Bytes(changes), {})));
  }
  EXPECT_GT(store->stats().swept_bytes, 0);
  EXPECT_LT(store->stats().swept_bytes, store->stats().log_bytes / 50);
  EXPECT_EQ(read_files(*store).page(Space::memory, 0), content);
}

// As an interpreter's checkpoints are: a few bytes in each of many pages, packed.
Checkpoint sprinkling(CheckpointNumber number, ModelImages& model, uint32_t first, uint32_t pages) {
  std::string changes;
  std::array<char, kMaxPatchSize> patch;
  for (uint32_t page = first; page < first + pages; ++page) {
    std::string content = model.page(Space::memory, page);
    const size_t offset = number * 64 % kPageSize;
    content.replace(offset, 24, 24, static_cast<char>(number));
    changes.append(patch.data(),
                   write_range_patch(patch.data(), Space::memory, page, content.data(), offset, 24));
  }
  model.apply(changes);
  return Checkpoint::pack({Generation{1}, number}, Bytes(std::move(changes)), {});
}

TEST_F(StoreTest, APageThatManyCheckpointsPatchedIsReadFromAboutItsOwnBytes) {
  constexpr VmId kLarge{8};
  constexpr uint32_t kPages = 200;
  options.settings.least = options.settings.memory = 4 * MiB;
  reopen_after_crash();
  ASSERT_TRUE(save(test_meta(kLarge, {kPages, 0})));
  ModelImages model;
  model.apply(filling(1, 0, kPages, 'a'));
  ASSERT_TRUE(commit(filling(1, 0, kPages, 'a'), kLarge));
  for (CheckpointNumber number = 2; number < 400; ++number) {
    const Checkpoint next = sprinkling(number, model, 0, kPages);
    ASSERT_TRUE(next.unpacked_size != 0 && commit(next, kLarge));
    const uint64_t before = files->bytes_read();
    ASSERT_EQ(read_files(*store, kLarge), model);
    ASSERT_LT(files->bytes_read() - before, 2 * kPages * kPageSize) << number;
  }
}

// A digest starts a new layer of the index, as a sweep does.
TEST_F(StoreTest, PatchesOfAnySizeKeepTheirOrderAcrossLayers) {
  std::mt19937_64 random(1);
  std::string content(kPageSize, '\0');
  for (CheckpointNumber number = 1; number <= 300; ++number) {
    const size_t size = std::array<size_t, 3>{10, 2000, 4000}[random() % 3];
    content.replace(0, size, size, static_cast<char>(number));
    std::string changes(kMaxPatchSize, '\0');
    changes.resize(write_range_patch(changes.data(), Space::memory, 0, content.data(), 0, size) -
                   changes.data());
    ASSERT_TRUE(commit(Checkpoint::seal({Generation{1}, number}, Bytes(changes), {})));
    ASSERT_EQ(read_files(*store).page(Space::memory, 0), content) << number;
    ASSERT_TRUE(random() % 2 == 0 || digest());
  }
}

TEST_F(StoreTest, TheIndexsMemoryIsBoundedThoughTheLogIsShort) {
  constexpr VmId kLarge{8};
  options.settings.least = options.settings.replay = GiB;
  reopen_after_crash();
  ASSERT_TRUE(save(test_meta(kLarge, {10'000, 0})));
  ModelImages model;
  std::vector<Checkpoint> checkpoints;
  for (uint32_t at = 0; at < 200; ++at) checkpoints.push_back(sprinkling(at + 1, model, at * 50, 50));
  size_t applied = 0;
  uint64_t most = 0;
  const std::function<void()> append_next = [&] {
    store->append(kLarge, checkpoints[applied], [&] {
      store->apply(kLarge, checkpoints[applied], [] {});
      most = std::max(most, store->stats().index_bytes);
      if (++applied < checkpoints.size()) append_next();
    });
  };
  append_next();
  settle();
  EXPECT_GT(most, options.settings.memory / 2);
  EXPECT_LT(most, options.settings.memory * 5 / 4);
  EXPECT_EQ(read_files(*store, kLarge), model);
}

TEST_F(StoreTest, ALargeCheckpointDoesNotHoldAnotherVmsUp) {
  constexpr VmId kLarge{3};
  ASSERT_TRUE(save(test_meta(kLarge, {500, 0})));
  const uint64_t before = store->stats().syncs;
  uint64_t waited = 0;
  store->append(kLarge, filling(1, 0, 500, 'h'), [] {});
  store->append(kVm, filling(1, 0, 1, 'a'), [&] { waited = store->stats().syncs - before; });
  settle();
  EXPECT_THAT(waited, testing::AllOf(testing::Ge(2), testing::Le(3)));
  EXPECT_GT(store->stats().syncs, before + 100);
}

TEST_F(StoreTest, AnUnusedRangeEndsBeforeAnyPageThatWasWritten) {
  const auto unused = [this](Space space, uint32_t first, uint32_t count) {
    return get<uint32_t>([&](auto done) { store->count_unused(kVm, {space, first, count}, done); });
  };
  ASSERT_TRUE(commit(filling(1, 3, 1, 'a')));
  EXPECT_EQ(unused(Space::memory, 3, 1), 0);
  EXPECT_EQ(unused(Space::state, ImageSizes::kFirstFarPage, ImageSizes::kFarPages), ImageSizes::kFarPages);
}

TEST_F(StoreTest, AWatcherHearsOfMemoryAsItIsAppliedOrCopied) {
  std::vector<uint32_t> changed;
  auto watcher = std::make_shared<const ImageReader::Watcher>([&](uint32_t first, uint32_t count) {
    for (uint32_t page = first; page < first + count; ++page) changed.push_back(page);
  });
  store->open_reader(kVm).value()->watch_memory(watcher);
  ASSERT_TRUE(commit(filling(1, 3, 2, 'a')));
  EXPECT_THAT(changed, testing::ElementsAre(3, 4));
  const Bytes page = read_pages({4}).value();
  ASSERT_TRUE(completes([&](auto done) { store->write_pages(kVm, page, done); }));
  watcher.reset();
  ASSERT_TRUE(commit(filling(2, 7, 1, 'b')));
  EXPECT_THAT(changed, testing::ElementsAre(3, 4, 4));
}

TEST_F(StoreTest, ReadersAreToldWhenTheDiskFails) {
  files->fail_next_sync();
  store->append(kVm, filling(1, 0, 1, 'a'), [] { ADD_FAILURE() << "an unsynced write was confirmed"; });
  store->begin_copy(kVm, {}, [] {});  // Holds the first reader up until the failure.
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
  EXPECT_EQ(store->open_reader(kVm).error().code, Errc::not_found);
  EXPECT_EQ(digest().error().code, Errc::not_found);
}

TEST_F(StoreTest, NothingOfARemovedReplicaCanBeReadFromTheDisk) {
  ASSERT_TRUE(commit(filling(1, 0, 8, 'a')));
  const auto reader = store->open_reader(kVm).value();
  const auto names = files->list().value();
  const std::string key_name =
      *std::ranges::find_if(names, [](const auto& name) { return name.starts_with("key-"); });
  const Bytes key = read_whole(*files, key_name).value();
  ASSERT_TRUE(completes([&](auto done) { store->remove(kVm, done); }));
  ModelImages read;
  EXPECT_EQ(reader->read({Space::memory, 0, 8}, read.sink()).error().code, Errc::not_found);
  close();
  files->lose_power();
  const auto left = files->list().value();
  for (const std::string& name : left) {
    const Bytes bytes = read_whole(*files, name).value();
    EXPECT_EQ(bytes.view().find(key.view()), std::string::npos) << name;
    EXPECT_EQ(bytes.view().find("aaaaaaaa"), std::string::npos) << name;
  }
}

TEST_F(StoreTest, DeletingKeepsUpWithCreating) {
  uint64_t removed = 0;
  uint64_t most_held = 0;
  const std::function<void(VmId)> live_once = [&](VmId vm) {
    store->save(test_meta(vm), [] {});
    store->append(vm, filling(1, 0, 16, 'a'), [&, vm] {
      store->apply(vm, filling(1, 0, 16, 'a'), [] {});
      store->remove(vm, [&] { ++removed; });
      most_held = std::max(most_held, store->stats().held_bytes);
      EXPECT_LE(vm.value - 100, removed + 8);
      if (vm.value < 399) live_once(VmId{vm.value + 1});
    });
  };
  live_once(VmId{100});
  settle();
  EXPECT_EQ(removed, 300);
  EXPECT_LE(most_held, 4 * options.settings.least);
  EXPECT_EQ(
      std::ranges::count_if(files->list().value(), [](const auto& name) { return name.starts_with("key-"); }),
      1);
}

TEST_F(StoreTest, OnlyALogOfSmallFramesHasZerosWrittenAheadOfIt) {
  options.settings.least = options.settings.replay = GiB;
  reopen_after_crash();
  CheckpointNumber last = 0;
  while (last < 50) ASSERT_TRUE(commit(filling(++last, 0, 7, 'a')));
  EXPECT_EQ(store->stats().zero_bytes, 0);
  while (last < 250) ASSERT_TRUE(commit(filling(++last, 0, 0, 'a')));
  EXPECT_THAT(store->stats().zero_bytes,
              testing::AllOf(testing::Gt(150 * kBlockSize), testing::Lt(250 * kBlockSize)));
}

TEST_F(StoreTest, ARunnerLearnsHowFarZerosGoOn) {
  constexpr VmId kLarge{8};
  ASSERT_TRUE(save(test_meta(kLarge, {4096, 8})));
  ASSERT_TRUE(commit(filling(1, 100, 1, 'a'), kLarge) && commit(filling(2, 1030, 1, 'b'), kLarge));
  const auto reader = store->open_reader(kLarge).value();
  EXPECT_EQ(reader->next_used(Space::memory, 0), 100);
  EXPECT_EQ(reader->next_used(Space::memory, 100), 100);
  EXPECT_EQ(reader->next_used(Space::memory, 101), 1024);
  EXPECT_EQ(reader->next_used(Space::memory, 1024), 1030);
  EXPECT_EQ(reader->next_used(Space::memory, 1031), UINT32_MAX);
}

TEST_F(StoreTest, ZerosTakeNoRoom) {
  ASSERT_TRUE(save(test_meta(VmId{8}, {4096, 0})));
  ASSERT_TRUE(commit(filling(1, 0, 4096, '\0'), VmId{8}));
  EXPECT_LT(store->stats().log_bytes + store->stats().swept_bytes, 4096 * kPageSize / 100);
}

TEST_F(StoreTest, TheStateImageIsReadUpToItsLastPage) {
  const std::string content(kPageSize, 's');
  std::string changes(kMaxPatchSize, '\0');
  write_page_patch(changes.data(), Space::state, 700, content.data());
  ASSERT_TRUE(commit(Checkpoint::seal({Generation{1}, 1}, {}, Bytes(changes))));
  const auto read = [&] { return get<Result<Bytes>>([&](auto done) { store->read_state(kVm, done); }); };
  EXPECT_EQ(read().value(), Bytes(std::string(700 * kPageSize, '\0') + content));
  const uint64_t end = segments::survey(*files, 0).value().end.address;
  flip_data(end - kBlockSize - 100);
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
      get<Result<Position>>([&](auto done) { store->export_images(kVm, exported.export_sink(), done); });
  EXPECT_EQ(result.error().code, Errc::corrupt);
}

TEST_F(StoreTest, ASweepThatIsBehindHoldsUpOnlyTheReplicaThatOutranIt) {
  constexpr VmId kHeavy{8};
  constexpr ImageSizes kLarge{4000, 8};
  ASSERT_TRUE(save(test_meta(kHeavy, kLarge)));
  std::mt19937_64 random(1);
  const Checkpoint scattered = ModelImages().mutate(random, {Generation{1}, 1}, 4000, kLarge);
  ASSERT_TRUE(append(scattered, kHeavy));
  store->apply(kHeavy, scattered, [&] { store->save(test_meta(), [] {}); });
  while (store->stats().index_bytes <= options.settings.memory) ASSERT_TRUE(step());
  std::map<VmId, uint64_t> index_when_durable;
  for (const auto& [vm, number] : {std::pair(kHeavy, 2), {kVm, 1}}) {
    store->append(vm, filling(number, 0, 1, 'a'),
                  [&, own = vm] { index_when_durable[own] = store->stats().index_bytes; });
  }
  settle();
  EXPECT_GT(index_when_durable.at(kVm), options.settings.memory);
  EXPECT_LT(index_when_durable.at(kHeavy), options.settings.memory);
}

TEST_F(StoreTest, ACopyThatSharesItsBlocksStopsNeitherASmallReplicaNorARemoval) {
  constexpr VmId kLarge{8};
  constexpr uint32_t kPages = 600;
  ASSERT_TRUE(save(test_meta(kLarge, {kPages, 8})));
  CheckpointNumber last = 0;
  const auto overwrite = [&] {
    ++last;
    return commit(filling(last, last * 4 % kPages, 4, 'a'), kLarge);
  };
  while (last < kPages) ASSERT_TRUE(overwrite());
  for (const char* name : segments::kDataNames) files->share_blocks(name, store->stats().held_bytes / 3);
  while (overwrite()) ASSERT_LT(last, 2 * kPages);
  for (CheckpointNumber number = 1; number <= 3; ++number) ASSERT_TRUE(commit(filling(number, 0, 1, 'b')));
  EXPECT_TRUE(completes([&](auto done) { store->remove(kLarge, done); }));
}

TEST_F(StoreTest, ARestartRefusesAnExportOnlyIfARepairHasLeftTheImagesMixed) {
  constexpr VmId kOther{8};
  ASSERT_TRUE(save(test_meta(kOther)));
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a')));
  ASSERT_TRUE(append(filling(2, 1, 1, 'b')));
  CheckpointNumber others = 0;
  for (const bool repaired : {false, true}) {
    if (repaired) end_a_repair();
    for (const int churn : {0, 40}) {  // The second makes a root take the log's place.
      for (int count = 0; count < churn; ++count) ASSERT_TRUE(append(filling(++others, 0, 4, 'c'), kOther));
      reopen_after_power_loss();
      EXPECT_EQ(digest().has_value(), !repaired) << churn;
    }
  }
}

TEST_F(StoreTest, AfterACrashOnlyPagesThatTheLogWillPatchAreExcused) {
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a')));
  ASSERT_TRUE(append(filling(2, 1, 1, 'b')));
  end_a_repair();
  reopen_after_crash();
  damage_page(1);
  damage_page(0);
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
  end_a_repair();
  reopen_after_crash();
  const uint64_t start =
      address_of_page(0) / kBlockSize * kBlockSize + sizeof(segments::FrameHead) + sizeof(PatchHeader);
  flip_data(start + 120);
  EXPECT_TRUE(read_pages({0}));
  flip_data(start + 150);
  EXPECT_EQ(read_pages({0}).error().code, Errc::corrupt);
}

TEST_F(StoreTest, ACopyFindsDamageAndRepairsIt) {
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a')));
  const uint64_t recorded = sum_of(0);
  damage_page(0);
  EXPECT_EQ(sum_of(0), recorded);

  begin_copy();
  EXPECT_NE(sum_of(0, {0}), recorded);
  EXPECT_EQ(sum_of(1, {1}), recorded);
  ASSERT_TRUE(completes([&](auto done) { store->write_pages(kVm, filling(1, 0, 1, 'a').guest, done); }));
  EXPECT_EQ(sum_of(0, {0}), recorded);
}

TEST_F(StoreTest, ACopyNeedNotSendWhatTheDroppedLogHeld) {
  ASSERT_TRUE(append(filling(1, 0, 1, 'a')));
  begin_copy();
  const uint64_t sum = page_sum(std::string(kPageSize, 'a').data());
  EXPECT_EQ(sum_of(0), sum);
  reopen_after_power_loss();
  EXPECT_EQ(sum_of(0), sum);
  EXPECT_EQ(last_of(recovered.replicas.at(0)), 0);
}

TEST_F(StoreTest, CleaningNeverBlessesDamage) {
  ASSERT_TRUE(commit(filling(1, 0, 1, 'a')));
  damage_page(0);
  std::string content(kPageSize, 'a');
  for (CheckpointNumber number = 2; number < 200; ++number) {
    std::string changes(kMaxPatchSize, '\0');
    content[0] = static_cast<char>(number);
    changes.resize(write_range_patch(changes.data(), Space::memory, 0, content.data(), 0, 1) -
                   changes.data());
    ASSERT_TRUE(commit(Checkpoint::seal({Generation{1}, number}, Bytes(changes), {})));
  }
  ASSERT_GT(store->stats().swept_bytes, 0);
  EXPECT_EQ(read_pages({0}).error().code, Errc::corrupt);
}

TEST_F(StoreTest, DigestsFollowTheRealBytesAndIgnoreHoles) {
  constexpr VmId kTwin{8};
  ASSERT_TRUE(save(test_meta(kTwin)));
  ASSERT_TRUE(commit(filling(1, 0, 4, 'a')) && commit(filling(2, 2, 2, '\0')));
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a'), kTwin));
  EXPECT_EQ(digest().value().applied.number, 2);
  EXPECT_EQ(digest().value().digests, digest(kTwin).value().digests);
  damage_page(1);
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
    store->export_images(kLarge, exported.export_sink(), [&](auto given) { result = given; });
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
  store->export_images(kVm, exported.export_sink(), [&](auto given) { result = given; });
  ASSERT_TRUE(completes([&](auto done) { store->remove(kVm, done); }));
  EXPECT_EQ(result.value().error().code, Errc::not_found);
}

TEST_F(StoreTest, AnExportOrADigestThatMeetsRotReportsIt) {
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a')));
  flip_data(address_of_page(1));
  ModelImages exported;
  EXPECT_FALSE(
      get<Result<Position>>([&](auto done) { store->export_images(kVm, exported.export_sink(), done); }));
  EXPECT_THAT(corrupt, testing::ElementsAre(kVm));
  EXPECT_TRUE(get<Result<ImageDigests>>([&](auto done) { store->digest(kVm, done); }));
  EXPECT_THAT(corrupt, testing::ElementsAre(kVm, kVm));
}

TEST_F(StoreTest, AHostThatRestartsOftenStillScrubsItsLastVm) {
  constexpr VmId kLast{12};
  for (uint64_t vm = 8; vm <= kLast.value; ++vm)
    ASSERT_TRUE(save(test_meta(VmId{vm})) && commit(filling(1, 0, 2, 'a'), VmId{vm}));
  ASSERT_TRUE(completes([&](auto done) { store->remove(kVm, done); }));  // It makes the store sweep.
  flip_data(address_of_page(1, kLast));
  options.scrub_bytes_per_s = MiB;
  for (int start = 0; start < 100 && corrupt.empty(); ++start) {
    reopen_after_crash();
    run_timers(3);
  }
  EXPECT_THAT(corrupt, testing::Contains(kLast));
}

TEST_F(StoreTest, KeysAndRootsThatRotAreWrittenAgain) {
  options.scrub_bytes_per_s = KiB;
  reopen_after_crash();
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a')) && commit(filling(2, 0, 1, 'b')));
  const std::vector<std::string> names = files->list().value();
  for (const std::string& name : names) {
    if (name.starts_with("key-") || name.starts_with("root-")) flip_bit(name, 3);
  }
  run_timers(1000);
  reopen_after_power_loss();
  EXPECT_EQ(recovered.damage, "");
  EXPECT_EQ(recovered.replicas.at(0).damage, "");
  EXPECT_EQ(last_of(recovered.replicas.at(0)), 2);
}

TEST_F(StoreTest, TheScrubFindsRotInPagesAndInTheIndex) {
  options.scrub_bytes_per_s = MiB;
  reopen_after_crash();
  ASSERT_TRUE(save(test_meta(VmId{3})) && save(test_meta(VmId{9})));
  ASSERT_TRUE(commit(filling(1, 0, 2, 'a')));
  ASSERT_TRUE(completes([&](auto done) { store->remove(VmId{4}, done); }));  // It makes the store sweep.
  const auto leaves = segments::survey(*files, 0).value().replays.at(kVm).leaves;
  const segments::LeafPlace& leaf = leaves->places.at(0);
  for (const auto& addresses : {std::vector{address_of_page(1)},
                                std::vector{leaf.extents.at(0).address, leaf.mirror.at(0).address}}) {
    corrupt.clear();
    run_timers(100);
    EXPECT_THAT(corrupt, testing::IsEmpty());
    for (const uint64_t address : addresses) flip_data(address);
    run_timers(100);
    EXPECT_THAT(corrupt, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(kVm)));
    for (const uint64_t address : addresses) flip_data(address);
  }
}

}  // namespace
}  // namespace keel::storage
