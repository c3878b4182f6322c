#include "storage/lazy_file.h"

#include <gtest/gtest.h>

#include <set>

#include "storage/fake/file_system.h"

namespace keel::storage {
namespace {

constexpr uint64_t kPages = 6000;
constexpr size_t kEffort = 12;

class LazyFileTest : public testing::TestWithParam<uint64_t> {
 protected:
  LazyFileTest() {
    auto opened = files.open("image", Access::write).value();
    EXPECT_TRUE(opened->resize(kPages * kBlockSize) && opened->sync() && files.sync());
    file.emplace(std::move(opened));
  }

  void write(uint64_t page) {
    written.insert(page);
    ASSERT_TRUE(file->write(page * kBlockSize, std::string(1, static_cast<char>(1 + page % 100))));
  }

  FakeFileSystem files{GetParam()};
  std::optional<LazyFile> file;
  std::set<uint64_t> written;
  std::mt19937_64 random{GetParam()};
};

TEST_P(LazyFileTest, APassMakesEarlierWritesDurableInSmallStepsThoughAWriterKeepsUp) {
  for (uint64_t page = 0; page < kPages; ++page) {
    if (random() % 2 == 0) write(page);
  }
  const auto before = written;
  size_t longest = 0;
  for (LazyFile::Pass pass; !pass.finished;) {
    longest = std::max(longest, file->advance(pass, kEffort).value());
    for (size_t count = 0; count < kEffort; ++count) write(random() % kPages);
  }
  EXPECT_LT(longest, 300);
  EXPECT_GT(file->dirty_pages(), 300);  // A sync of the whole file would have had to write these.

  files.lose_power();
  for (const uint64_t page : before) {
    char byte = 0;
    ASSERT_TRUE(file->read(page * kBlockSize, {&byte, 1}));
    ASSERT_EQ(byte, 1 + page % 100) << page;
  }
}

TEST_P(LazyFileTest, AWriteBehindOnePassIsLeftForTheNext) {
  for (uint64_t page = 100; page < kPages; page += 2) write(page);
  LazyFile::Pass first;
  while (first.synced_to == 0) ASSERT_TRUE(file->advance(first, kEffort));
  write(1);
  while (!first.finished) ASSERT_TRUE(file->advance(first, kEffort));

  LazyFile::Pass second;
  EXPECT_EQ(file->advance(second, kEffort), 2);  // The page and the sync.
  LazyFile::Pass third;
  EXPECT_EQ(file->advance(third, kEffort), 0);
  EXPECT_TRUE(third.finished);
}

TEST_P(LazyFileTest, ABurstBehindAPausedPassIsNotSyncedAllAtOnce) {
  for (uint64_t page = 0; page < kPages; page += 64) write(page);
  LazyFile::Pass pass;
  while (pass.written_to < kPages * 3 / 4) ASSERT_TRUE(file->advance(pass, kEffort));
  for (uint64_t page = 1; page < kPages; page += 2) write(page);
  while (!pass.finished) ASSERT_LT(file->advance(pass, kEffort).value(), 300);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LazyFileTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace keel::storage
