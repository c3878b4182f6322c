#include "storage/segments/apply_queue.h"

#include <gmock/gmock.h>

#include "storage/test_host.h"

namespace keel::storage {
namespace {

class Slices : public testing::Test {
 protected:
  Slices() {
    workers.time_in_tasks = [this] { return spent; };
  }

  void add(int count, Duration each) {
    while (count-- > 0) {
      queue.add(disk.now(), [this, each] {
        spent += each;
        ++applied;
      });
    }
  }

  FakeFileSystem files{1};
  FakeWorkers workers{1};
  Disk disk{files, workers, {}};
  segments::ApplyQueue queue{disk};
  Duration spent{};
  int applied = 0;
};

TEST_F(Slices, OtherWorkGoesBetweenThem) {
  add(10, 8us);
  EXPECT_EQ(applied, 0);
  std::optional<int> applied_before;
  workers.after({}, [&] { applied_before = applied; });
  while (workers.step()) {
  }
  EXPECT_EQ(applied_before, 3);
  EXPECT_EQ(applied, 10);
}

TEST_F(Slices, OneTakesAllThatHaveWaitedLong) {
  add(10, 8us);
  spent += 10ms;
  add(10, 8us);
  ASSERT_TRUE(workers.step());
  EXPECT_EQ(applied, 10);
}

TEST(Applies, AnAppendBeginsBeforeThemAndAReadWaitsForThem) {
  TestHost host;
  host.open();
  ASSERT_TRUE(host.save(test_meta()));
  const Checkpoint first = filling(1, 0, 1, 'a');
  ASSERT_TRUE(host.append(first));

  host.workers().hang(Crew::log);
  host.store->apply(kVm, first, [] {});
  host.store->append(kVm, filling(2, 0, 1, 'b'), [] {});
  EXPECT_EQ(host.workers().release(), 1);
  EXPECT_EQ(read_files(*host.store), ModelImages{});

  const auto read = [&](auto done) { host.store->read_pages(kVm, Space::memory, {0}, done); };
  EXPECT_EQ(host.get<Result<Bytes>>(read).value(), first.guest);
}

}  // namespace
}  // namespace keel::storage
