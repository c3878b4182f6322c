// Directories of format 1, built file by file. tests/upgrade migrates ones that the released daemon wrote.
#include <gmock/gmock.h>

#include "storage/format.h"
#include "storage/snapshot_files.h"
#include "storage/test_host.h"

namespace keel::storage {
namespace {

constexpr uint64_t kSalt = 9;
constexpr VmId kNew{8};  // Made after the snapshot, and its image files never reached the disk.
constexpr ImageSizes kSizes{700, 8};

// Checkpoint 1 is synced in the images, and 2 is half written there. 2 and 3 are known to be committed, and
// 3 is in a bulk file.
class OldHost : public TestHost {
 public:
  explicit OldHost(uint64_t seed) : TestHost(seed) {
    std::mt19937_64 random(seed);
    next(random, 60);
    write_images(true);
    const Checkpoint second = next(random, 10);
    write_images(false);
    const Checkpoint third = next(random, 30);
    put(bulk_name(1), 0, std::string(third.guest.view()).append(third.devices.view()));

    const Snapshot snapshot{.serial = 1,
                            .salt = kSalt,
                            .position = 40,
                            .identity = {DiskId{5}, 2},
                            .replicas = {{{test_meta(kVm, kSizes), 1}, {Generation{1}, 1}, {{second}}}}};
    for (const char* name : kSnapshotNames) put(name, 0, encode_snapshot(snapshot));
    const std::vector<Record> records{
        AppendRecord{kVm, {third, BulkPlace{1, 0, third.guest.size(), third.devices.size()}}, 2},
        AppendRecord{kVm, {next(random, 3)}, 3}, MetaRecord{test_meta(kNew), 2},
        AppendRecord{kNew, {filling(1, 0, 1, 'n')}}};
    const std::string body = encode_frame_body(records);
    put(segment_name(1), 0, encode_frame_header(1, body, kSalt) + body);
    put(kMarkName, 0, encode_mark(2, kSalt));
    EXPECT_TRUE(files->sync());
  }

  void expect_whole() {
    ASSERT_EQ(recovered.damage, "");
    EXPECT_EQ(recovered.identity, (DiskIdentity{DiskId{5}, 2}));
    EXPECT_EQ(store->position(), 44);
    ASSERT_EQ(recovered.replicas.size(), 2);
    EXPECT_EQ(recovered.replicas[0].meta, test_meta(kVm, kSizes));
    EXPECT_EQ(recovered.replicas[0].applied.number, 3);
    ASSERT_TRUE(apply(recovered.replicas[0].log.at(0)) && apply(recovered.replicas[1].log.at(0), kNew));
    EXPECT_EQ(read_files(*store), model_);
    EXPECT_EQ(read_files(*store, kNew).page(Space::memory, 0), std::string(kPageSize, 'n'));
  }

 private:
  Checkpoint next(std::mt19937_64& random, size_t patches) {
    return model_.mutate(random, {Generation{1}, ++last_}, patches, kSizes);
  }

  void put(const std::string& name, uint64_t offset, std::string_view bytes) {
    const auto file = files->open(name, Access::write).value();
    EXPECT_TRUE(file->write(offset, bytes) && file->sync());
  }

  void write_images(bool with_sums) {
    for (const Space space : kSpaces) {
      const uint64_t pages = space == Space::state ? ImageSizes::kStatePages : kSizes.pages(space);
      for (const auto& [name, unit] :
           {std::pair(pages_name(kVm, 1, space), kPageSize), {sums_name(kVm, 1, space), 8}}) {
        const auto file = files->open(name, Access::write).value();
        EXPECT_TRUE(file->resize(pages * unit) && file->sync());
      }
    }
    for (const auto& [at, content] : model_.pages) {
      const uint64_t sum = page_sum(content.data());
      put(pages_name(kVm, 1, at.first), at.second * kPageSize, content);
      if (with_sums)
        put(sums_name(kVm, 1, at.first), at.second * sizeof sum,
            {reinterpret_cast<const char*>(&sum), sizeof sum});
    }
  }

  ModelImages model_;
  CheckpointNumber last_ = 0;
};

TEST(Migration, SurvivesACrashOrAPowerLossAtAnyPoint) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    bool finished = false;
    for (uint64_t operations = 0; !finished && !HasFailure(); ++operations) {
      SCOPED_TRACE(fmt::format("seed {} after {}", seed, operations));
      OldHost host(seed * 1000 + operations);
      host.files->stop_after(operations);
      finished = host.try_open().has_value();
      seed % 3 == 0 ? host.reopen_after_crash() : host.reopen_after_power_loss();
      host.reopen_after_power_loss();
      host.expect_whole();
      EXPECT_THAT(host.files->list().value(),
                  testing::Each(testing::Not(testing::ContainsRegex("^(image|log|bulk|mark)"))));
    }
  }
}

TEST(Migration, AFullDiskChangesNothing) {
  OldHost host(1);
  const auto before = host.files->list();
  host.files->set_full(true);
  EXPECT_EQ(host.try_open().error().code, Errc::busy);
  EXPECT_EQ(host.files->list().value(), before.value());
  host.files->set_full(false);
  host.open();
  host.expect_whole();
}

TEST(Migration, DamageIsCarriedOver) {
  for (const std::string& lost : {bulk_name(1), segment_name(1), pages_name(kVm, 1, Space::disk)}) {
    OldHost host(1);
    ASSERT_TRUE(host.files->remove(lost));
    host.open();
    EXPECT_NE(host.recovered.damage, "") << lost;
    EXPECT_TRUE(host.recovered.replicas.at(0).meta.copying_over) << lost;
  }
}

TEST(Migration, OldFilesThatArePutBackDoNotReplaceAStoreInUse) {
  OldHost host(1);
  const Bytes snapshot = read_whole(*host.files, kSnapshotNames[0]).value();
  host.open();
  ASSERT_TRUE(host.save(test_meta(VmId{9})));
  host.close();
  for (const char* name : kSnapshotNames) {
    ASSERT_TRUE(host.files->open(name, Access::write).value()->write(0, snapshot.view()));
  }
  EXPECT_EQ(host.try_open().error().code, Errc::invalid);
  for (const char* name : kSnapshotNames) ASSERT_TRUE(host.files->remove(name));
  host.open();
  EXPECT_EQ(host.recovered.replicas.size(), 3);
}

TEST(Migration, AReleaseOfFormat1RefusesTheResult) {
  OldHost host(1);
  host.open();
  EXPECT_EQ(read_snapshot(*host.files).error().code, Errc::invalid);
}

}  // namespace
}  // namespace keel::storage
