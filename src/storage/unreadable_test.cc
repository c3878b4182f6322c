// Blocks that give an error until they are written again.
#include <gmock/gmock.h>

#include "storage/segments/survey.h"
#include "storage/test_host.h"

namespace keel::storage {
namespace {

using namespace segments;
using testing::ElementsAre;

constexpr VmId kOther{8};

class Unreadable : public testing::Test, public TestHost {
 protected:
  void SetUp() override {
    options.on_corrupt = [this](VmId vm, const std::string&) { corrupt.push_back(vm); };
    open();
    ASSERT_TRUE(completes([&](auto done) { store->save_identity({DiskId{5}, 1}, done); }));
    ASSERT_TRUE(save(test_meta()) && save(test_meta(kOther)));
  }

  void TearDown() override { EXPECT_THAT(failures, ElementsAre()); }

  bool write(VmId vm, uint32_t first, uint32_t pages) {
    const CheckpointNumber number = ++last[vm];
    const Checkpoint next = filling(number, first, pages, static_cast<char>('a' + number % 26));
    models[vm].apply(next);
    return commit(next, vm);
  }

  void churn() {
    for (int count = 0; count < 200; ++count) ASSERT_TRUE(write(kOther, count % 24, 1));
  }

  // As a copy does: it compares every page, and sends those that differ.
  void repair(VmId vm) {
    ReplicaMeta meta = test_meta(vm);
    meta.copying_over = last[vm];
    ASSERT_TRUE(save(meta));
    ASSERT_TRUE(completes([&](auto done) { store->begin_copy(vm, {Generation{1}, last[vm]}, done); }));
    for (uint32_t page = 0; page < kTestSizes.memory_pages; ++page) {
      const std::string right = models[vm].page(Space::memory, page);
      const auto sums = get<std::vector<uint64_t>>([&](auto done) {
        store->read_sums(vm, {Space::memory, page, 1}, {page}, done);
      });
      if (sums.at(0) == page_sum(right.data())) continue;
      ASSERT_TRUE(
          completes([&](auto done) { store->write_pages(vm, filling(0, page, 1, right[0]).guest, done); }));
    }
    ASSERT_TRUE(save(test_meta(vm)));
  }

  LeafPlace place_of_leaf() { return survey(*files, 0).value().replays.at(kVm).leaves->places.at(0); }

  std::vector<VmId> corrupt;
  std::map<VmId, ModelImages> models;
  std::map<VmId, CheckpointNumber> last;
};

TEST_F(Unreadable, AWitnessWhoseReadHangsTakesOneThread) {
  churn();
  options.scrub_bytes_per_s = KiB;
  reopen_after_crash();
  workers().hang(Crew::images);
  run_timers(300);
  EXPECT_LE(workers().release(), 4);  // The scrub and the checks of two keys may take one each.
}

TEST_F(Unreadable, APageIsRefusedFoundByTheScrubAndRepaired) {
  options.scrub_bytes_per_s = MiB;
  reopen_after_crash();
  ASSERT_TRUE(write(kVm, 0, 3) && write(kOther, 0, 3));
  spoil_data(address_of_page(1));
  EXPECT_EQ(try_read(*store).error().code, Errc::corrupt);
  EXPECT_EQ(
      get<Result<Bytes>>([&](auto done) { store->read_pages(kVm, Space::memory, {1}, done); }).error().code,
      Errc::corrupt);
  run_timers(20);
  EXPECT_THAT(corrupt, testing::AllOf(testing::Contains(kVm), testing::Each(kVm)));
  repair(kVm);
  EXPECT_EQ(read_files(*store), models[kVm]);
  EXPECT_EQ(read_files(*store, kOther), models[kOther]);
}

TEST_F(Unreadable, ASweepGoesOnAndNamesTheReplicaWhosePageItCannotMove) {
  ASSERT_TRUE(write(kVm, 0, 3));
  spoil_data(address_of_page(1));
  churn();
  EXPECT_THAT(corrupt, ElementsAre(kVm));
  EXPECT_EQ(try_read(*store).error().code, Errc::corrupt);
  repair(kVm);
  EXPECT_EQ(read_files(*store), models[kVm]);
  EXPECT_EQ(read_files(*store, kOther), models[kOther]);
}

TEST_F(Unreadable, EitherCopyOfALeafCostsNothingAndTheScrubHasItWrittenAgain) {
  options.scrub_bytes_per_s = MiB;
  reopen_after_crash();
  ASSERT_TRUE(write(kVm, 0, 3));
  ASSERT_TRUE(completes([&](auto done) { store->remove(VmId{4}, done); }));  // It makes the store sweep.
  for (const auto copy : {&LeafPlace::extents, &LeafPlace::mirror, &LeafPlace::extents}) {
    const uint64_t address = (place_of_leaf().*copy).at(0).address;
    spoil_data(address);
    EXPECT_EQ(read_files(*store), models[kVm]);
    run_timers(100);
    EXPECT_NE((place_of_leaf().*copy).at(0).address, address);
  }
  EXPECT_THAT(corrupt, testing::IsEmpty());
}

TEST_F(Unreadable, ASweepNamesTheReplicaThatHasLostBothCopiesOfALeaf) {
  ASSERT_TRUE(write(kVm, 0, 3));
  churn();
  const LeafPlace place = place_of_leaf();
  for (const Extents& copy : {place.extents, place.mirror}) spoil_data(copy.at(0).address);
  churn();
  EXPECT_EQ(std::ranges::count(corrupt, kVm), 1);
  EXPECT_EQ(try_read(*store).error().code, Errc::corrupt);
  for (const VmId vm : {kVm, kOther}) {  // Their leaves may share the block.
    repair(vm);
    EXPECT_EQ(read_files(*store, vm), models[vm]);
  }
}

// The VMs take turns, so no block of the log has bytes of both.
TEST_F(Unreadable, NoBlockOfAnyFileCostsAStartAVoteOrTwoLogs) {
  close();
  files->restore({});
  options.settings.least = options.settings.replay = GiB;
  SetUp();
  for (const uint32_t pages : {1, 0, 12, 0, 2}) ASSERT_TRUE(write(kVm, 0, pages) && write(kOther, 0, pages));
  const uint64_t position = store->position();
  close();
  const auto sound = files->copy();
  std::map<VmId, size_t> losses;
  const auto names = files->list().value();
  for (const std::string& name : names) {
    const uint64_t size = files->open(name, Access::read).value()->size().value();
    for (uint64_t offset = 0; offset < size && !HasFailure(); offset += kBlockSize) {
      SCOPED_TRACE(fmt::format("{} at {}", name, offset));
      close();
      files->restore(sound);
      files->spoil(name, offset);
      files->stop_after(offset / kBlockSize % 20);
      std::ignore = try_open();
      reopen_after_power_loss();
      reopen_after_power_loss();
      ASSERT_EQ(recovered.damage, "");
      EXPECT_EQ(store->position(), position);
      ASSERT_EQ(recovered.replicas.size(), 2);
      EXPECT_FALSE(recovered.replicas[0].meta.copying_over && recovered.replicas[1].meta.copying_over);
      for (const RecoveredReplica& replica : recovered.replicas) {
        const VmId vm = replica.meta.vm;
        EXPECT_EQ(replica.meta.copying_over.value_or(last_of(replica)), last[vm]);
        for (const Checkpoint& logged : replica.log) ASSERT_TRUE(apply(logged, vm));
        losses[vm] += replica.meta.copying_over ? 1 : 0;
        if (replica.meta.copying_over) repair(vm);
        EXPECT_EQ(read_files(*store, vm), models[vm]);
      }
    }
  }
  EXPECT_GT(std::min(losses[kVm], losses[kOther]), 15);
}

TEST_F(Unreadable, ASegmentIsNotTakenForOneOfAnotherAge) {
  ASSERT_TRUE(write(kVm, 0, 3));
  churn();
  close();
  const auto sound = files->copy();
  const stored::Root root = read_root(*files).value().value().root;
  for (const stored::Root::Segment& segment : root.segments()) {
    for (const uint64_t address : {segment.number() * options.settings.segment, segment.last_address()}) {
      files->restore(sound);
      spoil_data(address);
      open();
      EXPECT_EQ(recovered.damage, "") << address;
      close();
    }
  }
}

TEST_F(Unreadable, ADiskThatReadsNothingForAWhileLosesNothing) {
  ASSERT_TRUE(write(kVm, 0, 3));
  churn();
  files->fail_all_reads(true);
  while (write(kOther, 0, 1)) {
  }
  EXPECT_EQ(std::exchange(failures, {}).size(), 1);
  EXPECT_EQ(try_open().error().code, Errc::io);
  files->fail_all_reads(false);
  reopen_after_power_loss();
  EXPECT_EQ(recovered.damage, "");
  for (const Checkpoint& logged : recovered.replicas.at(0).log) ASSERT_TRUE(apply(logged));
  EXPECT_EQ(read_files(*store), models[kVm]);
}

using Rot = Unreadable;

TEST_F(Rot, ThatHasBeenFoundDoesNotCostTheNextStartItsLog) {
  close();
  files->restore({});
  options.settings.least = options.settings.replay = GiB;  // So that no sweep is due.
  SetUp();
  ASSERT_TRUE(write(kVm, 0, 2) && write(kVm, 2, 1));
  flip_data(address_of_page(1));
  ReplicaMeta damaged = test_meta();
  damaged.copying_over = last[kVm];
  damaged.mendable = true;
  ASSERT_TRUE(save(damaged));
  const Bytes right = filling(0, 1, 1, models[kVm].page(Space::memory, 1)[0]).guest;
  ASSERT_TRUE(completes([&](auto done) { store->write_pages(kVm, right, done); }) && save(test_meta()));
  reopen_after_power_loss();
  ASSERT_EQ(recovered.replicas.at(0).damage, "");
  for (const Checkpoint& logged : recovered.replicas[0].log) ASSERT_TRUE(apply(logged));
  EXPECT_EQ(read_files(*store), models[kVm]);
}

TEST_F(Rot, InWhatOnlyAStartReadsIsPutOutOfItsWay) {
  options.scrub_bytes_per_s = KiB;
  reopen_after_crash();
  ASSERT_TRUE(write(kVm, 0, 20));
  churn();
  ASSERT_TRUE(write(kVm, 21, 1));
  const uint64_t overwritten = address_of_page(21);
  ASSERT_TRUE(write(kVm, 21, 1) && write(kVm, 22, 1));
  flip_data(overwritten);
  const stored::Root root = read_root(*files).value().value().root;
  for (const stored::Root::Segment& segment : root.segments()) flip_data(segment.last_address());
  bool late = false;
  after(11min, [&] { late = true; });
  while (!late) run_timers(1);
  reopen_after_power_loss();
  EXPECT_EQ(recovered.damage + recovered.replicas.at(0).damage, "");
}

TEST_F(Unreadable, ReadErrorsThatComeAndGoCostAStartNothing) {
  ASSERT_TRUE(write(kVm, 0, 3));
  churn();
  ASSERT_TRUE(write(kVm, 1, 3));
  close();
  files->fail_some_reads(true);
  for (int starts = 0; starts < 200; ++starts) std::ignore = try_open();
  files->fail_some_reads(false);
  reopen_after_power_loss();
  ASSERT_EQ(recovered.damage, "");
  for (const RecoveredReplica& replica : recovered.replicas) {
    ASSERT_FALSE(replica.meta.copying_over);
    for (const Checkpoint& logged : replica.log) ASSERT_TRUE(apply(logged, replica.meta.vm));
    EXPECT_EQ(read_files(*store, replica.meta.vm), models[replica.meta.vm]);
  }
}

TEST_F(Unreadable, NorDoTheyCostASweepAPage) {
  ASSERT_TRUE(write(kVm, 0, 20));
  for (int outages = 0; outages < 20; ++outages) {
    files->fail_some_reads(true);
    for (int count = 0; count < 100 && write(kOther, 0, 1); ++count) {
    }
    files->fail_some_reads(false);
    failures.clear();
    reopen_after_power_loss();
    for (const RecoveredReplica& replica : recovered.replicas) {
      for (const Checkpoint& logged : replica.log) ASSERT_TRUE(apply(logged, replica.meta.vm));
      last[replica.meta.vm] = last_of(replica);
    }
    ASSERT_TRUE(try_read(*store));
  }
  EXPECT_EQ(read_files(*store), models[kVm]);
}

}  // namespace
}  // namespace keel::storage
