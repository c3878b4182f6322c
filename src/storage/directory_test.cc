// The store on real files and threads.
#include "storage/directory.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/magic.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "storage/posix_file_system.h"
#include "storage/test_host.h"

namespace keel::storage {
namespace {

namespace fs = std::filesystem;

class Directory : public testing::Test {
 protected:
  Directory() {
    std::string name = KEEL_BUILD_DIR "/storage-test-XXXXXX";
    root = mkdtemp(name.data());
    path = root / "made" / "data";
    options.on_failure = [](const std::string& why) { FAIL() << why; };
  }

  ~Directory() override {
    opened.store.reset();
    fs::remove_all(root);
  }

  void open() {
    opened.store.reset();
    opened = open_directory(path, io.get_executor(), options).value();
  }

  void run_until(const std::function<bool()>& finished) {
    while (!finished()) ASSERT_GT(io.run_one_for(60s), 0);
  }

  void wait(const std::function<void(Store::Done)>& call) {
    bool done = false;
    call([&] { done = true; });
    run_until([&] { return done; });
  }

  void commit(const Checkpoint& checkpoint) {
    wait([&](auto done) { opened.store->append(kVm, checkpoint, done); });
    wait([&](auto done) { opened.store->apply(kVm, checkpoint, done); });
  }

  void create(VmId vm = kVm, ImageSizes sizes = kTestSizes) {
    wait([&](auto done) { opened.store->save(test_meta(vm, sizes), done); });
  }

  fs::path root;
  fs::path path;
  boost::asio::io_context io;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work{io.get_executor()};
  Options options{segments::Settings::tiny(1)};
  OpenedStore opened;
};

TEST_F(Directory, ManyVmsWorkSideBySideAndSurviveARestart) {
  constexpr size_t kVms = 5;
  constexpr CheckpointNumber kEach = 150;
  options.scrub_bytes_per_s = GiB;
  options.on_corrupt = [](VmId, const std::string& why) { FAIL() << why; };
  open();
  std::mt19937_64 random(1);
  std::array<ModelImages, kVms> models;
  for (size_t index = 0; index < kVms; ++index) create(VmId{index + 1});
  size_t unapplied = 0;
  for (CheckpointNumber number = 1; number <= kEach; ++number) {
    for (size_t index = 0; index < kVms; ++index, ++unapplied) {
      const VmId vm{index + 1};
      const Checkpoint checkpoint = models[index].mutate(random, {Generation{1}, number}, random() % 12);
      opened.store->append(vm, checkpoint, [=, this, &unapplied] {
        opened.store->apply(vm, checkpoint, [&unapplied] { --unapplied; });
      });
    }
    run_until([&] { return unapplied < 20; });
  }
  run_until([&] { return unapplied == 0; });

  open();
  ASSERT_EQ(opened.recovered.damage, "");
  ASSERT_EQ(opened.recovered.replicas.size(), kVms);
  for (const RecoveredReplica& replica : opened.recovered.replicas) {
    EXPECT_EQ(last_of(replica), kEach);
    for (const Checkpoint& checkpoint : replica.log) {
      wait([&](auto done) { opened.store->apply(replica.meta.vm, checkpoint, done); });
    }
    EXPECT_EQ(read_files(*opened.store, replica.meta.vm), models.at(replica.meta.vm.value - 1));
  }
}

TEST_F(Directory, ALargeCheckpointComesBackWhole) {
  options.settings = {};
  open();
  create(kVm, {3000, 0});
  const Checkpoint large = filling(1, 0, 3000, 'x');
  wait([&](auto done) { opened.store->append(kVm, large, done); });
  open();
  EXPECT_TRUE(opened.recovered.replicas.at(0).log.at(0).guest == large.guest);
}

TEST_F(Directory, ARunnerReadsFromItsOwnThreadWhileTheStoreCleans) {
  open();
  create();
  commit(filling(1, 0, 24, 'a'));
  const auto reader = opened.store->open_reader(kVm).value();
  std::atomic<size_t> reads = 0;
  const std::jthread runner([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++reads) {
      ModelImages read;
      EXPECT_TRUE(reader->read({Space::memory, 0, 24}, read.sink()));
      EXPECT_EQ(read.page(Space::memory, 23), std::string(kPageSize, 'a'));
    }
  });
  for (CheckpointNumber number = 2; number < 300 || reads < 100; ++number) {
    commit(filling(number, number % 20, 3, static_cast<char>(number)));
  }
  EXPECT_GT(opened.store->stats().swept_bytes, 0);
}

TEST_F(Directory, TwoDaemonsCannotShareIt) {
  open();
  const auto second = open_directory(path, io.get_executor(), options);
  ASSERT_FALSE(second);
  EXPECT_EQ(second.error().code, Errc::conflict);
}

TEST_F(Directory, AllItsFilesAreTheOwnersAlone) {
  open();
  create();
  commit(filling(1, 0, 8, 'a'));
  size_t seen = 0;
  for (const auto& entry : fs::recursive_directory_iterator(root)) {
    EXPECT_EQ(entry.status().permissions() & (fs::perms::group_all | fs::perms::others_all), fs::perms::none)
        << entry.path();
    ++seen;
  }
  EXPECT_GT(seen, 8);
}

TEST_F(Directory, OtherFilesInItAreLeftAlone) {
  fs::create_directories(path);
  const std::array names{"log-1.txt", "log-01", "image-7.png", "bulk-", "key-", "notes"};
  for (const char* name : names) std::ofstream(path / name) << "mine";
  open();
  EXPECT_EQ(opened.recovered.damage, "");
  for (const char* name : names) EXPECT_EQ(fs::file_size(path / name), 4);
}

TEST_F(Directory, APathThatIsAFileGetsAClearError) {
  std::ofstream(root / "file") << "text";
  const auto result = open_directory(root / "file", io.get_executor(), options);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("is not a directory"));
}

TEST_F(Directory, TheDumpShowsEachReplica) {
  EXPECT_EQ(dump_directory(path).error().code, Errc::not_found);
  EXPECT_EQ(dump_directory(root).error().code, Errc::not_found);
  open();
  create();
  commit(filling(1, 0, 1, 'a'));
  commit(filling(2, 0, 1, 'b'));
  opened.store.reset();
  const auto dump = nlohmann::json::parse(dump_directory(path).value());
  EXPECT_EQ(dump["position"], 3);
  EXPECT_EQ(dump["damage"], nullptr);
  EXPECT_EQ(dump["replicas"][0]["name"], "vm7");
  EXPECT_EQ(dump["replicas"][0]["promised"], 1);
  EXPECT_EQ(dump["replicas"][0]["last"]["number"], 2);
}

// As a full XFS does, whatever blocks the file has.
void refuse_fallocate_in_this_thread() {
  std::array<sock_filter, 4> steps{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fallocate, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSPC),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{steps.size(), steps.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
}

TEST_F(Directory, BlocksThatWereReservedBeforeARestartCanBeWrittenOnAFullVolume) {
  struct statfs volume {};
  ASSERT_EQ(statfs(root.c_str(), &volume), 0);
  if (volume.f_type != EXT4_SUPER_MAGIC && volume.f_type != XFS_SUPER_MAGIC) GTEST_SKIP() << "no FIEMAP";
  const auto files = open_posix_file_system(root).value();
  auto file = files->open("data", Access::write).value();
  ASSERT_TRUE(file->reserve(0, MiB));
  ASSERT_TRUE(file->reserve(2 * MiB, MiB));
  file = files->open("data", Access::write).value();
  std::thread([&] {
    refuse_fallocate_in_this_thread();
    const std::string blocks(2 * kBlockSize, 'x');
    EXPECT_TRUE(file->write(kBlockSize, blocks));
    for (const uint64_t partly_in_the_hole : {MiB - kBlockSize, 2 * MiB - kBlockSize})
      EXPECT_FALSE(file->write(partly_in_the_hole, blocks));
  }).join();
}

TEST_F(Directory, AGrowthNeverCutsOffAnotherThatRunsBesideIt) {
  constexpr uint64_t kThreads = 4;
  constexpr uint64_t kEach = 2000;
  const auto files = open_posix_file_system(root).value();
  const auto file = files->open("data", Access::write).value();
  std::atomic<uint64_t> next = 0;
  std::atomic<uint64_t> cut_off = 0;
  const auto grow = [&] {
    for (uint64_t count = 0; count < kEach; ++count) {
      const uint64_t offset = next.fetch_add(kBlockSize);
      EXPECT_TRUE(file->reserve(offset, kBlockSize));
      cut_off += file->size().value() < offset + kBlockSize ? 1 : 0;
    }
  };
  {
    std::array<std::jthread, kThreads> threads;
    for (std::jthread& thread : threads) thread = std::jthread(grow);
  }
  EXPECT_EQ(cut_off, 0);
  EXPECT_EQ(file->size().value(), kThreads * kEach * kBlockSize);
}

// The volume is mounted only for this process, and goes with it.
class DirectoryOnXfs : public Directory {
 protected:
  void SetUp() override {
    ASSERT_TRUE(shell("mkdir made && truncate -s 300M image && /sbin/mkfs.xfs -q image"));
    if (unshare(CLONE_NEWNS) != 0 || !shell("mount --make-rprivate / && mount -o loop image made"))
      GTEST_SKIP() << "mounting XFS takes root and a loop device";
  }

  void TearDown() override {
    opened.store.reset();
    umount2(path.parent_path().c_str(), MNT_DETACH);
  }

  bool shell(std::string_view command) const {
    // NOLINTNEXTLINE: the commands are the test's own.
    return std::system(fmt::format("cd '{}' && {}", root.native(), command).c_str()) == 0;
  }
};

TEST_F(DirectoryOnXfs, AStoreGoesOnIfItsRoomForAStartIsDeletedAndSetsThatAsideAgain) {
  open();
  create();
  const auto has_room = [&] { return fs::exists(path / "room-for-start"); };
  run_until(has_room);
  fs::remove(path / "room-for-start");
  run_until(has_room);
  commit(filling(1, 0, 2, 'a'));
}

TEST_F(DirectoryOnXfs, AStoreStartsAndCommitsOnAFullVolumeBesideACopyThatSharesItsBlocks) {
  options.settings = {};
  open();
  create();
  commit(filling(1, 0, 2, 'a'));
  run_until([&] { return fs::exists(path / "room-for-start"); });
  opened.store.reset();
  ASSERT_TRUE(shell("cp -r --reflink=always made/data made/copy"));
  for (const size_t size : {size_t{MiB}, kBlockSize}) {
    const std::string piece(size, 'f');
    for (std::ofstream filler(root / "made/filler", std::ios::app); filler;) filler << piece << std::flush;
  }
  open();
  ASSERT_EQ(last_of(opened.recovered.replicas.at(0)), 1);
  wait([&](auto done) { opened.store->append(kVm, filling(2, 0, 2, 'b'), done); });
}

}  // namespace
}  // namespace keel::storage
