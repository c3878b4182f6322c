#include "storage/data_folder.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <random>
#include <thread>

#include "storage/snapshot_files.h"

namespace keel::storage {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class Folder : public testing::Test {
 protected:
  Folder() {
    std::string name = KEEL_BUILD_DIR "/folder-test-XXXXXX";
    root = mkdtemp(name.data());
    fs::create_directory(root / "data");
    folder = DataFolder::at(root / "data").value();
    write('a');
    EXPECT_EQ(shell("cp -a data old"), 0);
    write('b');
  }

  ~Folder() override { fs::remove_all(root); }

  int shell(const std::string& command) const {
    return std::system(fmt::format("cd '{}' && {}", root.native(), command).c_str());  // NOLINT(cert-env33-c)
  }

  // Two blocks, with a long hole between them.
  static std::string contents(char letter) {
    return std::string(kBlockSize, letter) + std::string(MiB, '\0') + std::string(kBlockSize, letter);
  }

  void write(char letter) {
    for (const auto& [name, access] : kFiles) {
      const auto file = folder->open(name, access).value();
      for (const uint64_t at : {uint64_t{0}, kBlockSize + MiB})
        ASSERT_TRUE(file->write(at, std::string(kBlockSize, letter)));
    }
  }

  std::string found_at(const fs::path& file) const {
    return (std::ostringstream() << std::ifstream(root / file).rdbuf()).str();
  }

  std::string complaint() {
    const Result<> checked = folder->check();
    return checked ? "" : checked.error().message;
  }

  static constexpr std::array kFiles{std::pair("log-1", Access::direct), std::pair("mark", Access::write)};
  fs::path root;
  std::shared_ptr<DataFolder> folder;
};

class Displaced : public Folder, public testing::WithParamInterface<const char*> {};

TEST_P(Displaced, FilesAreMissedAndPutBack) {
  ASSERT_EQ(complaint(), "");
  ASSERT_EQ(shell(GetParam()), 0);
  write('c');
  EXPECT_THAT(complaint(), HasSubstr("was deleted, moved"));
  EXPECT_FALSE(folder->list());
  EXPECT_THAT(folder->mend().value(), HasSubstr("files back"));
  EXPECT_EQ(complaint(), "");
  for (const auto& [name, access] : kFiles)
    EXPECT_TRUE(found_at(fs::path("data") / name) == contents('c')) << name;
  EXPECT_EQ(DataFolder::at(root / "data").error().code, Errc::conflict);
  write('d');
  EXPECT_TRUE(found_at("data/mark") == contents('d'));
}

INSTANTIATE_TEST_SUITE_P(By, Displaced,
                         testing::Values("rm data/mark", "rm data/*", "rm -r data",
                                         "mv data/log-1 data/log-2", "mv old/* data",
                                         "rm -r data && mv old data", "rm -r data && ln -s old data"));

class Astray : public Folder, public testing::WithParamInterface<const char*> {};

TEST_P(Astray, TheStoreStaysWholeWhereItIsAndNothingIsWrittenAtThePath) {
  ASSERT_EQ(shell(GetParam()), 0);
  ASSERT_EQ(shell("ls -lH --full-time data > before 2>&1; true"), 0);
  write('c');
  EXPECT_THAT(complaint(), HasSubstr("was deleted, moved"));
  EXPECT_TRUE(folder->probe());
  EXPECT_TRUE(folder->mend());
  EXPECT_TRUE(folder->astray());
  EXPECT_FALSE(folder->has_only_copy());
  EXPECT_EQ(shell("ls -lH --full-time data 2>&1 | cmp before"), 0);
  for (const auto& [name, access] : kFiles)
    EXPECT_TRUE(found_at(fs::path("gone") / name) == contents('c')) << name;
  ASSERT_EQ(shell("rm -rf data && mv gone data"), 0);
  EXPECT_EQ(complaint(), "");
}

INSTANTIATE_TEST_SUITE_P(By, Astray,
                         testing::Values("mv data gone", "mv data gone && mkdir data",
                                         "mv data gone && mv old data", "mv data gone && ln -s old data",
                                         "mv data gone && mv old data && rm gone/mark"));

class Overwritten : public Folder, public testing::WithParamInterface<const char*> {};

TEST_P(Overwritten, FilesAreSetAsideThoughTheStoreWritesOn) {
  ASSERT_EQ(shell(GetParam()), 0);
  const auto file = folder->open("log-1", Access::direct).value();
  for (uint64_t block = 300; block < 400; ++block) ASSERT_TRUE(file->write(block * kBlockSize, "more"));
  EXPECT_THAT(complaint(), HasSubstr("log-1 was overwritten or cut short"));
  EXPECT_THAT(folder->mend().value(), HasSubstr("moved 1 files"));
  EXPECT_EQ(shell("test ! -e data/log-1 && test -s data/set-aside-*/log-1"), 0);
  EXPECT_TRUE(found_at("data/mark") == contents('b'));
  EXPECT_EQ(complaint(), "");
}

INSTANTIATE_TEST_SUITE_P(By, Overwritten,
                         testing::Values("cp old/log-1 data", "cp -a old/log-1 data",
                                         "truncate -s 0 data/log-1",
                                         "dd status=none conv=notrunc if=old/log-1 of=data/log-1"));

TEST_F(Folder, AFileThatIsCutShortIsNoticed) {
  ASSERT_EQ(shell("truncate -s -1 data/mark"), 0);
  EXPECT_THAT(complaint(), HasSubstr("mark was overwritten or cut short"));
}

TEST_F(Folder, AFileThatIsEmptiedIsNoticedThoughTheStoreMakesItLongAgain) {
  const auto file = folder->open("mark", Access::write).value();
  const auto write_blocks = [&](uint64_t first) {
    for (uint64_t block = first; block < first + 32; ++block)
      ASSERT_TRUE(file->write(block * kBlockSize, "more"));
  };
  write_blocks(300);
  ASSERT_EQ(complaint(), "");
  ASSERT_EQ(shell("truncate -s 0 data/mark"), 0);
  write_blocks(400);
  EXPECT_THAT(complaint(), HasSubstr("mark was overwritten or cut short"));
}

TEST_F(Folder, AShortStretchOfALogThatIsUndoneBetweenTwoChecksIsNoticed) {
  const auto file = folder->open("log-1", Access::direct).value();
  uint64_t end = 2 * MiB;
  ASSERT_TRUE(file->resize(4 * MiB));
  const auto append = [&](int blocks) {
    for (; blocks > 0; --blocks, end += kBlockSize)
      ASSERT_TRUE(file->write(end, std::string(kBlockSize, 'c')));
  };
  ASSERT_EQ(complaint(), "");
  append(100);
  ASSERT_EQ(shell("cp data/log-1 old"), 0);
  append(40);
  ASSERT_EQ(shell("cp old/log-1 data"), 0);
  append(100);
  EXPECT_THAT(complaint(), HasSubstr("overwritten"));
}

TEST_F(Folder, AReaderIsNeverGivenAStrangerUnderItsFilesName) {
  ASSERT_EQ(shell("mv old/mark data && rm data/log-1"), 0);
  for (const auto& [name, access] : kFiles) EXPECT_EQ(read_whole(*folder, name).error().code, Errc::io);
}

TEST_F(Folder, WhatStoodInTheWayIsKept) {
  ASSERT_EQ(shell("touch old/log-9 old/notes && rm -r data && mv old data"), 0);
  EXPECT_THAT(folder->mend().value(), HasSubstr("moved 3 files"));
  EXPECT_EQ(shell("test -e data/notes && test ! -e data/log-9 && mv data/set-aside-* kept"), 0);
  EXPECT_TRUE(found_at("kept/mark") == contents('a'));
}

TEST_F(Folder, ADeletedFileOutlastsAPassingReadError) {
  const int held = folder->open("mark", Access::write).value()->descriptor();
  const int readable = dup(held);
  const int unreadable = open((root / "data/mark").c_str(), O_WRONLY);
  ASSERT_EQ(shell("rm data/mark"), 0);
  ASSERT_EQ(dup2(unreadable, held), held);
  EXPECT_FALSE(folder->mend());
  EXPECT_TRUE(folder->has_only_copy());
  ASSERT_EQ(dup2(readable, held), held);
  EXPECT_TRUE(folder->mend());
  EXPECT_TRUE(found_at("data/mark") == contents('b'));
  close(readable);
  close(unreadable);
}

TEST_F(Folder, AnotherDaemonsFolderIsLeftAlone) {
  const auto other = DataFolder::at(root / "old").value();
  ASSERT_EQ(shell("rm -r data && ln -s old data"), 0);
  EXPECT_EQ(folder->mend().error().code, Errc::conflict);
  EXPECT_TRUE(other->check());
}

TEST_F(Folder, BackupsAndOtherHarmlessVisitsAreNoFault) {
  ASSERT_EQ(shell("cp -a data copy && cp -al data links && touch data/* && touch -m -d @0 data/* && "
                  "chmod 640 data/* && echo mine > data/notes && mv data away && mv away data"),
            0);
  EXPECT_EQ(complaint(), "");
  EXPECT_EQ(folder->mend(), "");
}

TEST_F(Folder, TheStoresOwnWorkIsNeverTakenForAnothers) {
  std::atomic<size_t> checks = 0;
  const std::jthread checker([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++checks) EXPECT_EQ(complaint(), "");
  });
  std::mt19937_64 random(std::random_device{}());
  for (size_t step = 0; step < 3000 || checks < 100; ++step) {
    const auto& [name, access] = kFiles[random() % 2];
    const auto file = folder->open(name, access).value();
    const uint64_t at = random() % 6 * kBlockSize + (access == Access::write ? random() % kBlockSize : 0);
    const uint64_t dice = random() % 20;
    ASSERT_TRUE(dice == 0   ? folder->remove(name)
                : dice == 1 ? file->resize(0)
                : dice == 2 ? file->resize(at)
                            : file->write(at, std::string(1 + random() % 6000, static_cast<char>(step))));
  }
}

}  // namespace
}  // namespace keel::storage
