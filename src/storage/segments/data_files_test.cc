// Several data files: where a segment lies, going over to them, and files that are missing or old.
#include <gmock/gmock.h>

#include "storage/segments/survey.h"
#include "storage/snapshot_files.h"
#include "storage/test_host.h"

namespace keel::storage::segments {
namespace {

constexpr ImageSizes kSizes{200, 0};

TEST(DataLayout, PacksEachFileAndLeavesEarlierSegmentsWhereTheyAre) {
  constexpr uint64_t kSize = 100;
  for (const uint64_t spread : {0, 1, 5, 8, 19}) {
    const DataLayout layout{kSize, spread};
    std::array<uint64_t, kDataNames.size()> ends{};
    for (uint64_t number = 0; number < 60; ++number) {
      const DataLayout::Place place = layout.place_of(number * kSize + 7);
      EXPECT_EQ(place.file, number < spread ? 0 : (number - spread) % kDataNames.size());
      EXPECT_EQ(place.offset, std::exchange(ends[place.file], ends[place.file] + kSize) + 7);
      EXPECT_EQ(layout.address_of(place), number * kSize + 7);
    }
  }
}

TEST(DataFiles, AReadMayPassFromOneFileToTheNext) {
  FakeFileSystem files(1);
  const auto data = DataFiles::open(files, {kBlockSize, 1}, Access::write).value();
  ASSERT_TRUE(data->write(2 * kBlockSize - 2, "ab"));
  ASSERT_TRUE(data->write(2 * kBlockSize, "cd"));
  std::string bytes(4, '\0');
  ASSERT_TRUE(data->read(2 * kBlockSize - 2, bytes));
  EXPECT_EQ(bytes, "abcd");
  EXPECT_EQ(read_whole(files, kDataNames[1]).value().view(), "cd");
}

class Spread : public testing::Test, public TestHost {
 protected:
  void start_at(Version first) {
    close();
    files->restore({});
    model = {};
    last = 0;
    level = first;
    open();
    ASSERT_TRUE(save(test_meta(kVm, kSizes)));
  }

  void write(uint32_t first_page, uint32_t pages) {
    for (uint32_t page = first_page; page < first_page + pages; page += 5) {
      ++last;
      const Checkpoint next = filling(last, page, 5, static_cast<char>('a' + last % 26));
      ASSERT_TRUE(commit(next));
      model.apply(next);
    }
  }

  void expect_whole() {
    ASSERT_EQ(recovered.damage, "");
    ASSERT_EQ(last_of(recovered.replicas.at(0)), last);
    for (const Checkpoint& logged : recovered.replicas.at(0).log) ASSERT_TRUE(apply(logged));
    EXPECT_EQ(read_files(*store), model);
  }

  uint32_t format() { return read_root(*files).value().value().format; }
  size_t files_in_use() {
    return std::ranges::count_if(
        kDataNames, [this](const char* name) { return !read_whole(*files, name).value_or(Bytes()).empty(); });
  }

  ModelImages model;
  CheckpointNumber last = 0;
};

TEST_F(Spread, WaitsForTheLevel) {
  start_at(kNinthLevel - 1);
  write(0, 100);
  EXPECT_EQ(format(), kFormatOfOneFile);
  EXPECT_THAT(files->list().value(), testing::Not(testing::Contains(kDataNames[1])));

  store->allow_level(kNinthLevel);
  write(100, 100);
  EXPECT_EQ(format(), kFormatVersion);
  EXPECT_EQ(files_in_use(), kDataNames.size());
  level = kFirstLevel;  // As before the host has heard from the lease store.
  reopen_after_power_loss();
  expect_whole();
}

TEST_F(Spread, SurvivesALossOfPowerAtAnyStep) {
  std::set<uint32_t> formats;
  for (uint64_t operations = 0; operations < 120; ++operations) {
    SCOPED_TRACE(operations);
    start_at(kNinthLevel - 1);
    write(0, 40);
    files->stop_after(operations);
    store->allow_level(kNinthLevel);
    // It grows all the while. What it acknowledges must last, and the rest is cut off below.
    const CheckpointNumber before = last;
    for (uint32_t count = 1; count <= 16; ++count) {
      const Checkpoint next = filling(before + count, 35 + 5 * count, 5, 'z');
      store->append(kVm, next, [this, next] {
        model.apply(next);
        ++last;
      });
    }
    settle();
    close();
    files->lose_power();
    formats.insert(format());
    EXPECT_TRUE(format() == kFormatVersion || files_in_use() == 1);

    level = kNinthLevel;
    open();
    ASSERT_GE(last_of(recovered.replicas.at(0)), last);
    ASSERT_TRUE(completes([&](auto done) { store->cut(kVm, last, done); }));
    reopen_after_power_loss();
    expect_whole();
    write(100, 100);
    EXPECT_EQ(files_in_use(), kDataNames.size());
    reopen_after_power_loss();
    expect_whole();
  }
  EXPECT_THAT(formats, testing::ElementsAre(kFormatOfOneFile, kFormatVersion));
}

TEST_F(Spread, WaitsForRoomOnAFullDisk) {
  start_at(kNinthLevel - 1);
  files->set_full(true);
  store->allow_level(kNinthLevel);
  run_timers(20);
  EXPECT_EQ(format(), kFormatOfOneFile);
  files->set_full(false);
  run_timers(20);
  EXPECT_EQ(format(), kFormatVersion);
  EXPECT_THAT(failures, testing::IsEmpty());
}

TEST_F(Spread, AStartMissesAnyFileThatIsGoneOrOld) {
  start_at(kNinthLevel);
  write(0, 200);
  std::map<std::string, Bytes> old;
  for (const char* name : kDataNames) old[name] = read_whole(*files, name).value();
  for (int lap = 0; lap < 3; ++lap) write(0, 200);
  close();
  const FakeFileSystem::Copy whole = files->copy();

  for (const auto& [name, bytes] : old) {
    for (const bool put_back : {false, true}) {
      close();
      files->restore(whole);
      ASSERT_TRUE(files->remove(name));
      ASSERT_TRUE(!put_back || files->open(name, Access::write).value()->write(0, bytes.view()));
      open();
      EXPECT_NE(recovered.damage, "") << name << put_back;
    }
  }
}

TEST_F(Spread, FilesThatLieBesideAnOlderStoreAreEmptied) {
  start_at(kNinthLevel - 1);
  write(0, 10);
  const FakeFileSystem::Copy older = files->copy();
  const auto [older_model, older_last] = std::pair(model, last);
  store->allow_level(kNinthLevel);
  write(0, 200);
  close();
  const Bytes newer = read_whole(*files, kDataNames[1]).value();

  files->restore(older);
  ASSERT_TRUE(files->open(kDataNames[1], Access::write).value()->write(0, newer.view()));
  model = older_model;
  last = older_last;
  level = kNinthLevel;
  open();
  settle();
  reopen_after_power_loss();
  expect_whole();
}

}  // namespace
}  // namespace keel::storage::segments
