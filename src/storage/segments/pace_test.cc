#include "storage/segments/pace.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "storage/fake/file_system.h"
#include "storage/fake/workers.h"

namespace keel::storage::segments {
namespace {

class Paced : public testing::Test {
 protected:
  static constexpr VmId kHeavy{1};
  static constexpr VmId kLight{2};
  static constexpr uint64_t kLeast = 32 * KiB;
  static constexpr uint64_t kReplicas = 4;

  Paced() {
    workers.time_in_tasks = [this] { return now; };
    pace.sweep_began();
    now += 1s;
    pace.sweep_ended();
    pace.sweep_began();
  }

  // Logs as much of that as it may, and says how much.
  uint64_t log(VmId vm, uint64_t wanted) {
    const uint64_t bytes = std::min(wanted, pace.allows(vm, room));
    if (bytes > 0) pace.charge(vm, bytes, room, kReplicas);
    room -= std::min(room, bytes);
    return bytes;
  }

  uint64_t log_all(VmId vm) {
    uint64_t all = 0;
    while (const uint64_t bytes = log(vm, room)) all += bytes;
    return all;
  }

  Duration now{};
  uint64_t room = 100 * MiB;
  int wakes = 0;
  FakeFileSystem files{1};
  FakeWorkers workers{1};
  Disk disk{files, workers, nullptr};
  Pace pace{disk, kLeast, [this] { ++wakes; }};
};

TEST_F(Paced, TheRoomOutlastsASweepThatTakesTenTimesTheUsual) {
  for (Duration logged_at = now, end = now + 10s; now < end; now += 1ms) {
    if (log_all(kHeavy) > 0) logged_at = now;
    ASSERT_LT(now - logged_at, 50ms);
  }
  EXPECT_GT(room, 10 * MiB);
  EXPECT_LT(room, 30 * MiB);
}

TEST_F(Paced, ALightVmDoesNotWaitBesideAHeavyOne) {
  for (int payment = 0; payment < 50; ++payment) {
    for (const Duration end = now + 20ms; now < end;) {
      now += 1ms;
      log_all(kHeavy);
    }
    ASSERT_EQ(log(kLight, kLeast), kLeast) << payment;
  }
}

TEST_F(Paced, ALogWithinItsRateIsNotHeld) {
  for (int write = 0; write < 100; ++write, now += 10ms) ASSERT_EQ(log(kHeavy, 200 * KiB), 200 * KiB);
  EXPECT_FALSE(pace.has_held());
}

TEST_F(Paced, RefusalsShareOneWakeUp) {
  log_all(kHeavy);
  log_all(kHeavy);
  EXPECT_TRUE(pace.has_held());
  while (workers.step()) {
  }
  EXPECT_EQ(wakes, 1);
}

}  // namespace
}  // namespace keel::storage::segments
