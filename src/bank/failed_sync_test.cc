// The log on a disk whose sync fails as Linux's does: the pages stay readable, but they are marked clean, so
// no later sync writes them. The linker sends this program's pwrite and fdatasync here.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <future>
#include <set>

#include "bank/log_writer.h"

namespace keel::bank {
namespace {

namespace fs = std::filesystem;
using Numbers = std::vector<uint64_t>;

// What a disk really holds of one file.
class Platter {
 public:
  void follow(const fs::path& file) {
    const std::lock_guard held(mutex_);
    file_ = file;
    bytes_ = cached();
    dirty_.clear();
  }

  void fail_next_sync() { fail_ = true; }

  void wrote(int descriptor, size_t offset, size_t size) {
    const std::lock_guard held(mutex_);
    if (!follows(descriptor)) return;
    for (size_t page = offset / kPage; page * kPage < offset + size; ++page) dirty_.insert(page * kPage);
  }

  bool sync(int descriptor) {
    const std::lock_guard held(mutex_);
    if (!follows(descriptor)) return true;
    const std::set<size_t> pages = std::exchange(dirty_, {});
    if (fail_.exchange(false)) return false;
    const std::string cache = cached();
    for (const size_t at : pages) bytes_.replace(at, kPage, cache, at, kPage);
    return true;
  }

  void remount() {
    const std::lock_guard held(mutex_);
    std::ofstream(std::exchange(file_, {}), std::ios::binary) << bytes_;
  }

 private:
  static constexpr size_t kPage = 4096;

  bool follows(int descriptor) const {
    std::error_code none_is_followed;
    return fs::equivalent(fmt::format("/proc/self/fd/{}", descriptor), file_, none_is_followed);
  }

  std::string cached() const { return (std::ostringstream() << std::ifstream(file_).rdbuf()).str(); }

  std::mutex mutex_;
  fs::path file_;
  std::string bytes_;
  std::set<size_t> dirty_;
  std::atomic<bool> fail_ = false;
};

Platter& platter() {
  static Platter only;
  return only;
}

class FailedSync : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(start());
    write(1).get();
    writer.reset();
    platter().follow(files.segment(0));
    ASSERT_TRUE(start());
  }

  ~FailedSync() override {
    writer.reset();
    fs::remove_all(files.directory);
  }

  Result<> start() {
    writer.reset();
    replayed.clear();
    failure = {};
    const auto replay = [this](const AuditEntry& entry) -> Result<> {
      replayed.push_back(entry.number);
      return {};
    };
    return LogWriter::open(files, replay, [this](const Error&) { failure.set_value(); })
        .map([this](auto opened) { writer = std::move(opened); });
  }

  // Over several pages, so that the next frame does not happen to carry it to the disk.
  std::future<void> write(uint64_t number) {
    writer->append({.number = number, .value = std::string(10'000, 'v')});
    const auto synced = std::make_shared<std::promise<void>>();
    writer->sync([synced] { synced->set_value(); });
    return synced->get_future();
  }

  void fail_to_write(uint64_t number) {
    platter().fail_next_sync();
    write(number);
    failure.get_future().get();
  }

  void expect_after_remount(const Numbers& numbers) {
    writer.reset();
    platter().remount();
    const Result<> started = start();
    ASSERT_TRUE(started) << started.error().message;
    EXPECT_EQ(replayed, numbers);
  }

  const LogFiles files{fs::path(KEEL_BUILD_DIR) / fmt::format("bank-sync-test-{}", getpid()), 256 * KiB};
  Numbers replayed;
  std::promise<void> failure;
  std::unique_ptr<LogWriter> writer;
};

TEST_F(FailedSync, WhatARestartedBankReadsAndConfirmsIsOnTheDisk) {
  fail_to_write(2);
  ASSERT_TRUE(start());
  ASSERT_EQ(replayed, (Numbers{1, 2}));
  write(3).get();
  expect_after_remount({1, 2, 3});
}

TEST_F(FailedSync, TheBankDoesNotStartWhileTheDiskStillFails) {
  fail_to_write(2);
  platter().fail_next_sync();
  ASSERT_FALSE(start());
  ASSERT_TRUE(start());
  write(3).get();
  expect_after_remount({1, 2, 3});
}

}  // namespace
}  // namespace keel::bank

// NOLINTBEGIN(*-reserved-identifier, *-dcl37-c, *-dcl51-cpp, *-identifier-naming): the linker's names.
extern "C" ssize_t __real_pwrite(int descriptor, const void* bytes, size_t size, off_t offset);

extern "C" ssize_t __wrap_pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  keel::bank::platter().wrote(descriptor, offset, size);
  return __real_pwrite(descriptor, bytes, size, offset);
}

extern "C" int __wrap_fdatasync(int descriptor) {
  if (keel::bank::platter().sync(descriptor)) return 0;
  errno = EIO;
  return -1;
}
// NOLINTEND(*-reserved-identifier, *-dcl37-c, *-dcl51-cpp, *-identifier-naming)
