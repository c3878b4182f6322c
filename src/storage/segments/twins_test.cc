// Frames that are acknowledged without a durable mark.
#include <gmock/gmock.h>

#include "storage/segments/survey.h"
#include "storage/snapshot_files.h"
#include "storage/test_host.h"

namespace keel::storage {
namespace {

using namespace segments;
using testing::HasSubstr;

class Twinned : public testing::Test, public TestHost {
 protected:
  struct Copy {
    const char* file;
    uint64_t offset;
  };

  void SetUp() override { start_at(kSeventhLevel); }

  void start_at(Version allowed, size_t segment = 256 * KiB) {
    close();
    files->restore({});
    level = allowed;
    options.settings = {.segment = segment, .new_key = options.settings.new_key};
    open();
    ASSERT_TRUE(save(test_meta(kVm, {64, 0})));
    old_mark = read_whole(*files, kAcknowledgedName).value();
  }

  bool append_hurried(const Checkpoint& checkpoint) {
    store->hurry(kVm, checkpoint.position.number);
    return append(checkpoint);
  }

  void overwrite(const std::string& name, uint64_t offset, std::string_view bytes) {
    ASSERT_TRUE(files->open(name, Access::write).value()->write_durably(offset, bytes));
  }

  // As a power cut may, since no frame has waited for a later one.
  void lose_mark() {
    close();
    overwrite(kAcknowledgedName, 0, old_mark.view());
  }

  uint64_t log_end() { return survey(*files, 0).value().end.address; }

  std::array<Copy, 2> copies_of_last() {
    const FoundFrame frame = survey(*files, 0).value().unsure.back();
    const size_t twin = read_whole(*files, kAcknowledgedName).value().view().find(frame.bytes.view());
    EXPECT_NE(twin, std::string::npos);
    return {{{kDataName, frame.address}, {kAcknowledgedName, twin}}};
  }

  // Leaves frames of both kinds in flight, cuts the power, and returns how many had been acknowledged.
  CheckpointNumber lose_power_while_busy(std::mt19937_64& random) {
    CheckpointNumber acknowledged = 0;
    for (CheckpointNumber number = 1, last = 1 + random() % 8; number <= last; ++number) {
      if (random() % 3 != 0) store->hurry(kVm, number);
      store->append(kVm, filling(number, 0, random() % 8 == 0 ? 40 : random() % 2, 'a'),
                    [&] { ++acknowledged; });
      for (uint64_t steps = random() % 5; steps > 0; --steps) step();
    }
    close();
    files->lose_power();
    return acknowledged;
  }

  std::string damage() { return recovered.damage + recovered.replicas.at(0).damage; }

  void expect_whole(const Checkpoint& last) {
    ASSERT_EQ(damage(), "");
    ASSERT_EQ(last_of(recovered.replicas.at(0)), last.position.number);
    ASSERT_EQ(recovered.replicas[0].log.back().guest, last.guest);
  }

  Bytes old_mark;
};

TEST_F(Twinned, NoFrameIsAcknowledgedWithoutItsTwinOrItsMark) {
  files->stop_after(3);  // Two writes, and the log's sync.
  EXPECT_FALSE(append_hurried(filling(1, 0, 1, 'a')));
  reopen_after_power_loss();
  expect_whole(filling(1, 0, 1, 'a'));
  files->stop_after(3);  // One write, its sync, and the mark's write.
  EXPECT_FALSE(append_hurried(filling(2, 0, 40, 'a')));
}

TEST_F(Twinned, AFullDiskTakesTheMarkInstead) {
  const uint64_t frame = log_end();
  files->set_full(true);
  ASSERT_TRUE(append_hurried(filling(1, 0, 1, 'a')));
  files->set_full(false);
  close();
  files->lose_power();
  flip_bit(kDataName, frame + 100);
  open();
  EXPECT_NE(damage(), "");
}

TEST_F(Twinned, EitherCopyIsEnoughWhereverAStartIsCutShort) {
  const Checkpoint last = filling(1, 0, 1, 'a');
  ASSERT_TRUE(append_hurried(last));
  lose_mark();
  const auto sound = files->copy();
  const auto copies = copies_of_last();
  for (const auto& [file, offset] : copies) {
    for (uint64_t trial = 0; trial < 120; ++trial) {
      SCOPED_TRACE(fmt::format("{} {}", file, trial));
      close();
      files->restore(sound);
      const uint64_t at = offset + trial % 2 * kBlockSize;
      trial / 2 % 2 == 0 ? flip_bit(file, at) : files->spoil(file, at);
      files->stop_after(trial / 4);
      std::ignore = try_open();
      reopen_after_power_loss();
      expect_whole(last);
      // That start has mended it, and marked it.
      reopen_after_power_loss();
      expect_whole(last);
      close();
      flip_bit(kDataName, copies[0].offset + 100);
      open();
      ASSERT_NE(damage(), "");
    }
  }
}

TEST_F(Twinned, BothCopiesAreTornOrZeroedAtEveryOffset) {
  start_at(kSeventhLevel, 64 * KiB);
  ASSERT_TRUE(append_hurried(filling(1, 0, 1, 'a')) && append_hurried(filling(2, 0, 1, 'b')));
  lose_mark();
  const auto whole = files->copy();
  const auto copies = copies_of_last();
  const Bytes frame = survey(*files, 0).value().unsure.back().bytes;
  for (size_t kept = 0; kept <= frame.view().find_last_not_of('\0') && !HasFailure(); ++kept) {
    for (const char filler : {'\0', static_cast<char>(~frame.view()[kept])}) {
      close();
      files->restore(whole);
      for (const auto& [file, offset] : copies)
        overwrite(file, offset + kept, std::string(frame.size() - kept, filler));
      open();
      expect_whole(filling(1, 0, 1, 'a'));
      if (kept % 512 != 0) continue;
      ASSERT_TRUE(append_hurried(filling(2, 0, 1, 'c')));
      reopen_after_power_loss();
      expect_whole(filling(2, 0, 1, 'c'));
    }
  }
}

TEST_F(Twinned, DamageToBothCopiesIsReportedOnceTheMarkKnowsTheFrame) {
  ASSERT_TRUE(append_hurried(filling(1, 0, 1, 'a')));
  close();
  for (const auto& [file, offset] : copies_of_last()) flip_bit(file, offset + 100);
  open();
  EXPECT_NE(damage(), "");
}

// The older twins have been overwritten, and only the newer ones can speak for their frames.
TEST_F(Twinned, DamageToAnyAcknowledgedFrameIsMendedOrReportedThoughTheMarkIsOld) {
  constexpr uint64_t kFrames = 5;
  const uint64_t start = log_end();
  for (CheckpointNumber number = 1; number <= kFrames; ++number)
    ASSERT_TRUE(append_hurried(filling(number, 0, 1, 'a')));
  lose_mark();
  const auto sound = files->copy();
  for (uint64_t frame = 0; frame < kFrames; ++frame) {
    const uint64_t address = start + frame * 2 * kBlockSize;
    const bool has_twin = frame + 2 >= kFrames;
    for (const uint64_t within : {0, 5, 9, 17, 30, 40, 4000}) {
      SCOPED_TRACE(fmt::format("frame {} at {}", frame, within));
      close();
      files->restore(sound);
      flip_bit(kDataName, address + within);
      open();
      if (has_twin || within < sizeof(FrameHead)) {
        expect_whole(filling(kFrames, 0, 1, 'a'));
      } else {
        EXPECT_EQ(recovered.damage, "");
        EXPECT_THAT(damage(), HasSubstr("fails its checksum"));
        EXPECT_EQ(recovered.replicas[0].meta.copying_over, kFrames);
      }
    }
    close();
    files->restore(sound);
    overwrite(kDataName, address, std::string(kFrames * 2 * kBlockSize, '\0'));
    open();
    EXPECT_EQ(damage().empty(), has_twin) << frame;
  }
}

TEST_F(Twinned, OneThatOutlivedItsPredecessorIsCutAndNeverComesBack) {
  workers().hang(Crew::log);
  const uint64_t first = log_end();
  ASSERT_FALSE(append(filling(1, 0, 1, 'a')) || append_hurried(filling(2, 0, 1, 'b')));
  ASSERT_EQ(workers().release(), 2);
  settle();
  lose_mark();
  const Bytes twins = read_whole(*files, kAcknowledgedName).value().slice(Twins::kStart);
  ASSERT_FALSE(twins.empty());
  flip_bit(kDataName, first + 100);
  open();
  ASSERT_EQ(last_of(recovered.replicas.at(0)), 0);
  ASSERT_TRUE(append(filling(1, 0, 1, 'c')));
  overwrite(kAcknowledgedName, Twins::kStart, twins.view());
  reopen_after_power_loss();
  expect_whole(filling(1, 0, 1, 'c'));
}

// The damage takes any stretch of the log, or all of the other file.
TEST_F(Twinned, NoDamageInOnePlaceHidesAnAcknowledgedFrame) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 600; ++trial) {
    SetUp();
    const uint64_t from = log_end() + random() % 16 * kBlockSize;
    const CheckpointNumber acknowledged = lose_power_while_busy(random);
    const uint64_t size = options.settings.segment;
    const uint64_t length = trial % 2 == 0 ? size - from % size : (1 + random() % 4) * kBlockSize;
    trial % 8 == 0 ? overwrite(kAcknowledgedName, 0, std::string(size, 'x'))
                   : overwrite(kDataName, from, std::string(length, 'x'));
    open();
    ASSERT_TRUE(last_of(recovered.replicas.at(0)) >= acknowledged || !damage().empty()) << trial;
    ASSERT_TRUE(trial % 8 != 0 || damage().empty()) << trial;
  }
}

TEST_F(Twinned, DataThatIsPutBackAfterAPowerCutHidesNoAcknowledgedFrame) {
  std::mt19937_64 random(2);
  for (int trial = 0; trial < 300; ++trial) {
    start_at(kSeventhLevel, 32 * KiB);
    const Bytes before = read_whole(*files, kDataName).value();
    const CheckpointNumber acknowledged = lose_power_while_busy(random);
    ASSERT_TRUE(files->remove(kDataName));
    overwrite(kDataName, 0, before.view());
    open();
    ASSERT_TRUE(last_of(recovered.replicas.at(0)) >= acknowledged || !damage().empty()) << trial;
  }
}

TEST_F(Twinned, NoTwinMakesUpForAMissingDataFile) {
  close();
  stored::Frame records;
  records.set_address(0);
  std::string first(kBlockSize, '\0');
  finish_frame(first, 0, records, {}, {.sequence = 1}, read_root(*files).value().value().root.salt());
  overwrite(kAcknowledgedName, Twins::kStart, first);
  ASSERT_TRUE(files->remove(kDataName));
  open();
  EXPECT_THAT(recovered.damage, HasSubstr("no place"));
}

TEST_F(Twinned, TheFormatWaitsForTheLevelAndRisesWhereverThePowerIsCut) {
  start_at(kSeventhLevel - 1);
  ASSERT_TRUE(append_hurried(filling(1, 0, 1, 'a')));
  close();
  ASSERT_EQ(read_root(*files).value().value().format, kFormatWithoutTwins);
  const auto before = files->copy();
  bool cut = true;
  for (uint64_t trial = 0; cut || trial < 300; ++trial) {
    close();
    files->restore(before);
    open();
    files->stop_after(trial / 8);
    store->allow_level(kSeventhLevel);
    CheckpointNumber last = 1;
    while (last < 4 && append_hurried(filling(last + 1, 0, 1, 'a'))) ++last;
    cut = files->stopped();
    close();
    files->lose_power();
    const bool has_twins = read_whole(*files, kAcknowledgedName).value().size() > Twins::kStart;
    ASSERT_TRUE(cut || has_twins) << trial;
    ASSERT_TRUE(!has_twins || read_root(*files).value().value().format == kFormatOfOneFile) << trial;
    open();
    ASSERT_EQ(damage(), "") << trial;
    ASSERT_GE(last_of(recovered.replicas.at(0)), last) << trial;
  }
}

}  // namespace
}  // namespace keel::storage
