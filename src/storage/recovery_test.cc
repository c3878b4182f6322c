#include <gmock/gmock.h>

#include "storage/format.h"
#include "storage/segments/survey.h"
#include "storage/snapshot_files.h"
#include "storage/test_host.h"

namespace keel::storage {
namespace {

using namespace segments;
using testing::HasSubstr;

class Recovery : public testing::Test, public TestHost {
 protected:
  void SetUp() override {
    open();
    ASSERT_TRUE(completes([&](auto done) { store->save_identity({DiskId{5}, 1}, done); }));
    ASSERT_TRUE(save(test_meta()));
  }

  uint64_t log_end() { return survey(*files, 0).value().end.address; }

  // So that the frames of a short test lie in a row, and no root takes their place.
  void use_large_segments(size_t size = 256 * KiB) {
    close();
    files->restore({});
    options.settings = {.segment = size, .new_key = options.settings.new_key};
    SetUp();
  }

  CheckpointNumber recovered_last() { return last_of(recovered.replicas.at(0)); }

  // Of the disk, or of its one replica.
  std::string damage() { return recovered.damage + recovered.replicas.at(0).damage; }

  // Then damage to the newest frames is of nobody that a start can name.
  void forget_echoes() {
    ASSERT_TRUE(files->open(kAcknowledgedName, Access::write).value()->resize(2 * kMarkSize));
  }

  void overwrite(const std::string& name, uint64_t offset, std::string_view bytes) {
    ASSERT_TRUE(files->open(name, Access::write).value()->write(offset, bytes));
  }

  // Enough to make a sweep write a root.
  CheckpointNumber fill_log(CheckpointNumber last) {
    for (int count = 0; count < 12; ++count) EXPECT_TRUE(commit(filling(++last, 0, 1, 'f')));
    return last;
  }
};

class SeededHosts : public testing::Test {
 protected:
  // Each host is open, with one empty replica.
  static void for_each_seed(uint64_t count, const std::function<void(TestHost&, uint64_t seed)>& test) {
    for (uint64_t seed = 0; seed < count && !HasFatalFailure(); ++seed) {
      SCOPED_TRACE(fmt::format("seed {}", seed));
      TestHost host(seed);
      host.open();
      ASSERT_TRUE(host.save(test_meta()));
      test(host, seed);
    }
  }
};
using FailedSync = SeededHosts;
using FramesInFlight = SeededHosts;
class MixedAges : public SeededHosts, public testing::WithParamInterface<bool> {};  // Whether to hurry.

TEST_F(FramesInFlight, OneThatOutlivedItsPredecessorIsCutAndNeverComesBack) {
  size_t cut = 0;
  for_each_seed(40, [&](TestHost& host, uint64_t) {
    const uint64_t first = survey(*host.files, 0).value().end.address;
    const Bytes mark = read_whole(*host.files, kAcknowledgedName).value();
    host.store->append(kVm, filling(1, 0, 1, 'a'), [] {});
    ASSERT_TRUE(host.append(filling(2, 0, 1, 'b')));
    host.close();
    ASSERT_TRUE(host.files->open(kAcknowledgedName, Access::write).value()->write(0, mark.view()));
    host.flip_data(first + 100);
    host.open();
    if (host.recovered.replicas.at(0).meta.copying_over)
      return;  // The second was begun once the first was durable.
    ++cut;
    ASSERT_EQ(last_of(host.recovered.replicas.at(0)), 0);
    ASSERT_TRUE(host.append(filling(1, 0, 1, 'c')));
    host.reopen_after_power_loss();
    ASSERT_EQ(host.recovered.damage, "");
    ASSERT_EQ(last_of(host.recovered.replicas.at(0)), 1);
  });
  EXPECT_GT(cut, 0);
}

TEST_F(FramesInFlight, AllThatOnlyTheCacheHeldAreDurableOnceARestartHasShownThem) {
  for_each_seed(300, [&](TestHost& host, uint64_t) {
    host.store->append(kVm, filling(1, 0, 1, 'a'), [] {});
    host.store->append(kVm, filling(2, 0, 1, 'b'), [] {});
    host.step();
    host.step();
    host.files->fail_next_sync();
    host.settle();
    host.close();
    host.files->restart();
    if (!host.try_open()) host.open();  // The failure may still be armed.
    const CheckpointNumber shown = last_of(host.recovered.replicas.at(0));
    host.reopen_after_power_loss();
    ASSERT_EQ(host.recovered.damage, "");
    ASSERT_EQ(last_of(host.recovered.replicas.at(0)), shown);
  });
}

TEST_F(Recovery, TheLogsTailIsTornOrZeroedAtEveryOffset) {
  use_large_segments(64 * KiB);
  ASSERT_TRUE(append(filling(1, 0, 1, 'a')));
  const uint64_t start = log_end();
  const Bytes mark = read_whole(*files, kAcknowledgedName).value();
  ASSERT_TRUE(append(filling(2, 0, 1, 'b')));
  close();
  overwrite(kAcknowledgedName, 0, mark.view());
  const auto whole = files->copy();
  const Bytes frame = read_whole(*files, kDataName).value().slice(start, 2 * kBlockSize);
  const size_t size = frame.view().find_last_not_of('\0') + 1;
  for (size_t kept = 0; kept < size; ++kept) {
    for (const char filler : {'\0', static_cast<char>(~frame.view()[kept])}) {
      files->restore(whole);
      overwrite(kDataName, start + kept, std::string(frame.size() - kept, filler));
      open();
      ASSERT_EQ(recovered.damage, "") << kept;
      ASSERT_EQ(recovered_last(), 1) << kept;
      if (kept % 512 != 0) continue;
      ASSERT_TRUE(append(filling(2, 0, 1, 'c')));
      reopen_after_power_loss();
      ASSERT_EQ(recovered.replicas.at(0).log.at(1).guest, filling(2, 0, 1, 'c').guest);
    }
  }
}

TEST(Format, PowerFailsDuringFormat) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    bool formatted = false;
    for (uint64_t operations = 0; !formatted; ++operations) {
      TestHost host(seed * 1000 + operations);
      host.files->stop_after(operations);
      if (host.try_open()) host.settle();
      formatted = !host.files->stopped();
      host.reopen_after_power_loss();
      ASSERT_EQ(host.recovered.damage, "");
      ASSERT_EQ(host.recovered.identity, DiskIdentity{});
      ASSERT_TRUE(host.save(test_meta()));
      host.reopen_after_power_loss();
      ASSERT_EQ(host.recovered.replicas.size(), 1);
    }
  }
}

TEST_F(Recovery, OneSyncFailsAndTheNextWouldSucceed) {
  ASSERT_TRUE(save(test_meta(VmId{8})));
  ASSERT_TRUE(append(filling(1, 0, 1, 'a')));
  const uint64_t position = store->position();
  files->fail_next_sync();
  EXPECT_FALSE(append(filling(2, 0, 1, 'b')));
  EXPECT_FALSE(append(filling(3, 0, 1, 'c')));
  EXPECT_FALSE(append(filling(1, 0, 8, 'd'), VmId{8}));
  EXPECT_FALSE(apply(filling(1, 0, 1, 'a')));
  run_timers(100);
  EXPECT_EQ(failures.size(), 1);
  EXPECT_EQ(store->position(), position);

  reopen_after_crash();
  EXPECT_EQ(recovered.damage, "");
  EXPECT_THAT(recovered_last(), testing::AnyOf(1, 2));
}

TEST_F(FailedSync, AFrameThatOnlyTheCacheHeldIsDurableOnceARestartHasShownIt) {
  for_each_seed(40, [&](TestHost& host, uint64_t) {
    ASSERT_TRUE(host.save(test_meta(VmId{8})));
    host.files->fail_next_sync();
    ASSERT_FALSE(host.append(filling(1, 0, 1, 'a')));
    host.reopen_after_crash();
    const CheckpointNumber shown = last_of(host.recovered.replicas.at(0));
    ASSERT_TRUE(host.append(filling(1, 0, 1, 'z'), VmId{8}));
    const uint64_t position = host.store->position();
    host.reopen_after_power_loss();
    ASSERT_EQ(host.recovered.damage, "");
    ASSERT_EQ(last_of(host.recovered.replicas.at(0)), shown);
    ASSERT_EQ(host.store->position(), position);
  });
}

// The sync that fails may be a frame's, a sweep's or a root's.
TEST_F(FailedSync, NothingThatOnlyTheCacheHoldsIsReliedOnAfterARestart) {
  for_each_seed(300, [&](TestHost& host, uint64_t seed) {
    std::mt19937_64 random(seed);
    std::vector<ModelImages> models(1);
    bool armed = false;
    const auto commit_next = [&](uint64_t fail_after) {
      models.push_back(models.back());
      const Checkpoint next = models.back().mutate(random, {Generation{1}, models.size() - 1}, 6);
      host.store->append(kVm, next, [&host, next] { host.store->apply(kVm, next, [] {}); });
      for (uint64_t steps = 0; host.step(); ++steps) {
        if (steps == fail_after && !std::exchange(armed, true)) host.files->fail_next_sync();
      }
    };
    const auto catch_up = [&] {
      ASSERT_EQ(host.recovered.damage, "");
      ASSERT_GE(last_of(host.recovered.replicas.at(0)) + 2, models.size());
      models.resize(last_of(host.recovered.replicas[0]) + 1);
      for (const Checkpoint& checkpoint : host.recovered.replicas[0].log) ASSERT_TRUE(host.apply(checkpoint));
    };
    while (host.failures.empty()) commit_next(models.size() > 10 ? random() % 40 : UINT64_MAX);
    host.reopen_after_crash();
    catch_up();
    for (uint64_t more = random() % 5; more > 0; --more) commit_next(UINT64_MAX);
    const ModelImages expected = models.back();
    host.reopen_after_power_loss();
    catch_up();
    ASSERT_EQ(read_files(*host.store), expected);
  });
}

TEST_F(FailedSync, NoFrameFollowsItThoughItsTaskWasAlreadyQueued) {
  for_each_seed(40, [&](TestHost& host, uint64_t) {
    host.files->fail_next_sync();
    host.store->append(kVm, filling(1, 0, 1, 'a'), [] { FAIL(); });
    ASSERT_TRUE(host.step());  // The write and the sync, but not yet the news of their failure.
    host.store->append(kVm, filling(2, 0, 1, 'b'), [] { FAIL(); });
    host.settle();
    host.reopen_after_crash();
    ASSERT_EQ(host.recovered.damage, "");
    ASSERT_LE(last_of(host.recovered.replicas.at(0)), 1);
  });
}

TEST_F(Recovery, DamageToAnyAcknowledgedFrameIsMendedOrReported) {
  use_large_segments();
  const uint64_t start = log_end();
  for (CheckpointNumber number = 1; number <= 3; ++number) ASSERT_TRUE(append(filling(number, 0, 1, 'a')));
  close();
  const auto sound = files->copy();
  for (uint64_t frame = 0; frame < 3; ++frame) {
    for (const uint64_t within : {0, 5, 9, 17, 30, 40, 4000}) {
      SCOPED_TRACE(fmt::format("frame {} at {}", frame, within));
      const auto open_damaged = [&](bool with_echoes) {
        close();
        files->restore(sound);
        flip_data(start + frame * 2 * kBlockSize + within);
        if (!with_echoes) forget_echoes();
        open();
        return recovered.replicas.at(0);
      };
      // The echo makes up for a head, and otherwise tells all that the replica had acknowledged.
      const RecoveredReplica replica = open_damaged(true);
      EXPECT_EQ(recovered.damage, "");
      if (within < sizeof(FrameHead)) {
        ASSERT_EQ(replica.log.size(), 3);
        EXPECT_EQ(replica.log[frame].guest, filling(frame + 1, 0, 1, 'a').guest);
      } else {
        EXPECT_THAT(replica.damage, HasSubstr("fails its checksum"));
        EXPECT_EQ(replica.meta.copying_over, 3);
      }
      if (frame < 2) continue;
      EXPECT_EQ(open_damaged(false).meta.copying_over, frame);
      EXPECT_THAT(recovered.damage, HasSubstr("damaged or missing"));
    }
  }
}

TEST_F(Recovery, AHoleThatACopyHasMadeUpForIsNoDamageToTheNextStart) {
  use_large_segments();
  ASSERT_TRUE(commit(filling(1, 0, 1, 'a')));
  const uint64_t second = log_end();
  for (CheckpointNumber number = 2; number <= 4; ++number)
    ASSERT_TRUE(commit(filling(number, number, 1, 'b')));
  const ModelImages images = read_files(*store);
  close();
  flip_data(second + 100);
  open();
  const RecoveredReplica holed = recovered.replicas.at(0);
  ASSERT_EQ(holed.log.size(), 3);
  EXPECT_TRUE(holed.meta.mendable && holed.log[0].is_hole() && holed.log[1].intact(kTestSizes));

  ASSERT_TRUE(completes([&](auto done) { store->begin_copy(kVm, holed.log.back().position, done); }));
  ASSERT_TRUE(completes([&](auto done) { store->write_pages(kVm, filling(2, 2, 1, 'b').guest, done); }));
  ASSERT_TRUE(save(test_meta()));
  reopen_after_power_loss();
  EXPECT_EQ(damage(), "");
  EXPECT_EQ(read_files(*store), images);
}

TEST_F(FramesInFlight, ThoseThatAreDamagedInAPowerCutAfterTheirAcknowledgementAreMissed) {
  for_each_seed(60, [&](TestHost& host, uint64_t seed) {
    const CheckpointNumber last = 1 + seed % 6;
    for (CheckpointNumber number = 1; number < last; ++number)
      host.store->append(kVm, filling(number, 0, 1, 'a'), [] {});
    bool acknowledged = false;
    host.store->append(kVm, filling(last, 0, 1, 'b'), [&] { acknowledged = true; });
    while (!acknowledged) ASSERT_TRUE(host.step());
    host.close();
    host.files->lose_power();
    host.flip_data(survey(*host.files, 0).value().unsure.back().address + 100);
    host.open();
    const RecoveredReplica& replica = host.recovered.replicas.at(0);
    EXPECT_TRUE(last_of(replica) == last || !(host.recovered.damage + replica.damage).empty());
  });
}

TEST_F(Recovery, NoFrameIsAcknowledgedWithoutItsMark) {
  files->stop_after(2);  // The frame's write and its sync.
  EXPECT_FALSE(append(filling(1, 0, 1, 'a')));
  reopen_after_power_loss();
  EXPECT_EQ(recovered_last(), 1);
}

TEST_F(Recovery, LaterFramesProveDamageWhenTheMarkIsOld) {
  use_large_segments(32 * KiB);
  for (CheckpointNumber number = 1; number <= 4; ++number) ASSERT_TRUE(append(filling(number, 0, 1, 'a')));
  // The log has just entered its second segment, where releases before 0.4.0 synced the mark.
  const uint64_t second = log_end() - 2 * kBlockSize;
  ASSERT_EQ(second % options.settings.segment, 0);
  reopen_after_power_loss();
  const Bytes mark = read_whole(*files, kAcknowledgedName).value();
  for (CheckpointNumber number = 5; number <= 6; ++number) ASSERT_TRUE(append(filling(number, 0, 1, 'a')));
  close();
  overwrite(kAcknowledgedName, 0, mark.view());
  const auto sound = files->copy();
  for (const uint64_t address : {second - 2 * kBlockSize, second, second + 2 * kBlockSize}) {
    files->restore(sound);
    flip_data(address);
    flip_data(address + 100);
    open();
    EXPECT_NE(damage(), "");
    close();
  }
}

// As `cp -r` leaves them while the host runs, or an operator who puts back only some.
TEST_P(MixedAges, FilesOfDifferentMomentsAreReportedOrMakeOneMoment) {
  size_t reported = 0;
  for_each_seed(300, [&](TestHost& host, uint64_t seed) {
    std::mt19937_64 random(seed);
    std::vector<ModelImages> models(1);
    std::map<std::string, std::vector<Bytes>> versions;
    for (size_t moment = 0; moment < 3; ++moment) {
      for (size_t count = 1 + random() % (2 << seed % 6); count > 0; --count) {
        models.push_back(models.back());
        const Checkpoint next = models.back().mutate(random, {Generation{1}, models.size() - 1}, 6);
        host.settle();
        if (GetParam()) host.store->hurry(kVm, next.position.number);
        host.store->append(kVm, next, [&host, next] { host.store->apply(kVm, next, [] {}); });
        for (size_t steps = random() % 40; steps > 0; --steps) host.step();
      }
      const auto names = host.files->list().value();
      for (const std::string& name : names) versions[name].push_back(read_whole(*host.files, name).value());
    }
    host.close();
    host.files->restore({});
    for (const auto& [name, all] : versions) {
      ASSERT_TRUE(host.files->open(name, Access::write).value()->write(0, all[random() % all.size()].view()));
    }
    host.open();
    const RecoveredReplica& replica = host.recovered.replicas.at(0);
    if (!host.recovered.damage.empty() || !replica.damage.empty()) {
      EXPECT_TRUE(replica.meta.copying_over);
      ++reported;
      return;
    }
    for (const Checkpoint& checkpoint : replica.log) ASSERT_TRUE(host.apply(checkpoint));
    ASSERT_EQ(read_files(*host.store), models.at(last_of(replica)));
  });
  EXPECT_GT(reported, 100);
}
INSTANTIATE_TEST_SUITE_P(Hurried, MixedAges, testing::Bool());

TEST_F(Recovery, AnyMissingFileIsReportedOrHarmless) {
  const CheckpointNumber last = fill_log(0);
  ASSERT_TRUE(append(filling(last + 1, 0, 8, 'b')));
  ASSERT_TRUE(append(filling(last + 2, 0, 1, 'c')));
  const auto names = files->list().value();
  close();
  const auto sound = files->copy();
  size_t reported = 0;
  for (const std::string& name : names) {
    files->restore(sound);
    ASSERT_TRUE(files->remove(name));
    open();
    if (damage().empty()) {
      EXPECT_FALSE(name == kDataName || name.starts_with(kKeyPrefix)) << name;
      EXPECT_EQ(recovered_last(), last + 2) << name;
    } else {
      EXPECT_TRUE(recovered.replicas.at(0).meta.copying_over) << name;
      ++reported;
    }
    close();
  }
  EXPECT_EQ(reported, 2);
}

TEST_F(Recovery, DamageIsRememberedUntilTheDiskHasANewId) {
  use_large_segments();
  ASSERT_TRUE(append(filling(1, 0, 1, 'a')));
  const uint64_t start = log_end();
  ASSERT_TRUE(append(filling(2, 0, 1, 'a')));
  close();
  flip_data(start + 100);
  forget_echoes();
  open();
  ASSERT_THAT(recovered.damage, HasSubstr("damaged or missing"));
  ASSERT_TRUE(completes([&](auto done) { store->save_identity({DiskId{5}, 2}, done); }));
  reopen_after_power_loss();
  EXPECT_NE(recovered.damage, "");
  ASSERT_TRUE(completes([&](auto done) { store->save_identity({DiskId{6}, 1}, done); }));
  reopen_after_power_loss();
  EXPECT_EQ(recovered.damage, "");
  EXPECT_EQ(recovered.replicas.at(0).meta.copying_over, 1);
}

TEST_F(Recovery, ACrashDuringRecoveryDoesNotHideDamage) {
  fill_log(0);
  close();
  const auto sound = files->copy();
  const std::string key =
      fmt::format("{}{}", kKeyPrefix, survey(*files, 0).value().contents.catalog.replicas.at(kVm).images);
  for (const std::string& lost : {key, std::string(kDataName)}) {
    for (uint64_t operations = 0; operations < 60; ++operations) {
      files->restore(sound);
      ASSERT_TRUE(files->remove(lost) && files->sync());
      files->stop_after(operations);
      std::ignore = try_open();
      reopen_after_power_loss();
      EXPECT_EQ(recovered.damage.empty(), lost == key) << operations;
      EXPECT_TRUE(recovered.replicas.at(0).meta.copying_over) << operations;
      close();
    }
  }
}

TEST_F(Recovery, EitherCopyOfTheRootIsEnough) {
  const CheckpointNumber last = fill_log(0);
  for (const char* name : kRootNames) {
    close();
    flip_bit(name, 50);
    open();
    EXPECT_EQ(recovered.damage, "");
    EXPECT_EQ(recovered_last(), last);
  }
  close();
  for (const char* name : kRootNames) flip_bit(name, 50);
  open();
  EXPECT_THAT(recovered.damage, HasSubstr("both roots"));
}

TEST_F(Recovery, AnotherFormatVersionIsRefusedAndLeftAlone) {
  close();
  const std::string body = "whatever version 6 holds";
  const std::array<uint64_t, 3> fields{6, body.size(), hash64(body, 6)};
  const std::string newer =
      "KEELROOT" + std::string(reinterpret_cast<const char*>(&fields), sizeof fields) + body;
  overwrite(kRootNames[0], 0, newer);
  files->stop_after(0);
  const auto opened = try_open();
  ASSERT_FALSE(opened);
  EXPECT_THAT(opened.error().message, HasSubstr("format version 6"));
  EXPECT_FALSE(files->stopped());
}

TEST_F(Recovery, PositionFallsOnlyOnARolledBackDisk) {
  const auto old = files->copy();
  const uint64_t then = store->position();
  const CheckpointNumber last = fill_log(0);
  EXPECT_EQ(store->position(), then + last);
  reopen_after_power_loss();
  EXPECT_EQ(store->position(), then + last);
  close();
  files->restore(old);
  open();
  EXPECT_EQ(store->position(), then);
}

TEST_F(Recovery, TheSizesMayChangeBetweenStarts) {
  CheckpointNumber last = fill_log(0);
  for (const size_t segment : {96 * KiB, 24 * KiB}) {
    options.settings.segment = segment;
    reopen_after_power_loss();
    ASSERT_EQ(recovered_last(), last);
    for (const Checkpoint& checkpoint : recovered.replicas[0].log) ASSERT_TRUE(apply(checkpoint));
    for (int round = 0; round < 4; ++round) last = fill_log(last);
    EXPECT_LE(store->stats().held_bytes, 2 * options.settings.least);
  }
}

}  // namespace
}  // namespace keel::storage
