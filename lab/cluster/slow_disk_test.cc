#include <gtest/gtest.h>

#include <thread>

#include "base/bytes.h"
#include "base/time.h"
#include "cluster/disk_queue.h"
#include "cluster/process.h"
#include "setup/test_directory.h"

namespace keel::cluster {
namespace {

class SlowDiskLibrary : public testing::Test {
 protected:
  void slow_to(int64_t bytes_per_s) {
    queue_->bytes_per_s = bytes_per_s;
    queue_->slow = true;
  }

  // Writes 1 MiB.
  Command writer(const std::string& file, const std::string& flag) const {
    return {{"dd", "if=/dev/zero", "of=" + (root_ / file).string(), "bs=64K", "count=16", flag},
            {"LD_LIBRARY_PATH=" KEEL_BUILD_DIR "/lib/keel", fmt::format("LD_PRELOAD={}", kSlowDiskLibrary),
             fmt::format("{}={}", kDiskQueueVariable, (root_ / "queue").string())}};
  }

  TestDirectory root_;
  std::unique_ptr<DiskQueue, DiskQueue::Unmap> queue_{DiskQueue::map((root_ / "queue").c_str())};
};

TEST_F(SlowDiskLibrary, WritersShareOneRate) {
  slow_to(4 * MiB);
  Time start = Time::clock::now();
  std::jthread other([&] { EXPECT_TRUE(run(writer("a", "conv=fdatasync"))); });
  EXPECT_TRUE(run(writer("b", "oflag=dsync")));
  other.join();
  EXPECT_GE(Time::clock::now() - start, 500ms);
}

TEST_F(SlowDiskLibrary, AStallHoldsSyncsUntilItEndsAndLetsBufferedWritesPass) {
  slow_to(0);
  EXPECT_TRUE(run(writer("buffered", "conv=notrunc")));
  auto syncing = Process::start(writer("synced", "conv=fsync"), root_ / "log");
  std::this_thread::sleep_for(500ms);
  EXPECT_FALSE((*syncing)->exited());
  queue_->slow = false;
  while (!(*syncing)->exited()) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(file_size(root_ / "synced"), MiB);
}

}  // namespace
}  // namespace keel::cluster
