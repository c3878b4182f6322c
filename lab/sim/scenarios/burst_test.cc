// Guests that write faster than their links and disks can carry.
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

class Burst : public Scenario {
 protected:
  static Habits bursting() { return {.stirs_every = 4ms, .pages = 48}; }  // About 15 MiB a second.

  Burst() : Scenario({.habits = {.stirs_every = 100ms}}) {}

  void cap_every_link() {
    for (const Host& host : world.hosts) world.network.cap(host.index, 8 * MiB);
  }
};

// The VM is as large as the log that a holder keeps, and its guest rewrites all of it twice a second.
class Churn : public Scenario {
 protected:
  explicit Churn(uint64_t retained_bytes = 8 * MiB)
      : Scenario({.habits = {.stirs_every = 8ms, .pages = 64, .places = 1024},
                  .node = {.retained_bytes = retained_bytes}},
                 {1024, 1024}) {}
};

// Speeds, in KiB/s, at which a queue builds up behind the cap.
class ChurnOnLink : public Churn, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(Each, ChurnOnLink, testing::Values(3200, 4096, 4288, 4352));

TEST_P(ChurnOnLink, ANewReplicaJoinsWhileTheGuestDirtiesMemoryFasterThanTheLink) {
  world.network.cap(A.index, GetParam() * KiB);
  C.wipe();
  C.start();
  EXPECT_TRUE(world.poll_until([&] { return world.fully_protected(vm()); }, 25s));
  EXPECT_EQ(count(EventKind::copy_started), 1);
  EXPECT_EQ(recover(), "");
}

TEST_F(Churn, ANewReplicaJoinsOnALinkThatTakesAQuarterOfASecondForEachCheckpoint) {
  world.network.cap(A.index, 2368 * KiB);
  C.wipe();
  C.start();
  EXPECT_TRUE(world.poll_until([&] { return world.fully_protected(vm()); }, 60s));
  EXPECT_EQ(recover(), "");
}

class ChurnBeyondTheLog : public Churn {
 protected:
  ChurnBeyondTheLog() : Churn(4 * MiB) {}
};

TEST_F(ChurnBeyondTheLog, OnePassSuffices) {
  world.network.cap(A.index, 6 * MiB);
  C.wipe();
  C.start();
  EXPECT_EQ(await(EventKind::copy_finished, 25s), &A);
  EXPECT_EQ(count(EventKind::copy_started), 1);
  EXPECT_EQ(recover(), "");
}

// Most of the VM's pages are never written, and only the new replica's link is slow. The parameter is how
// long that replica freezes during its copy.
class ChurnBesideASlowJoiner : public ScenarioWith<int> {
 protected:
  ChurnBesideASlowJoiner()
      : ScenarioWith({.habits = {.stirs_every = 2ms, .pages = 16, .places = 4096},
                      .node = {.retained_bytes = 8 * MiB}},
                     {4096, 32}) {}
};
INSTANTIATE_TEST_SUITE_P(Each, ChurnBesideASlowJoiner, testing::Values(0, 420, 690));

TEST_P(ChurnBesideASlowJoiner, OutputFlowsAndOneCopySuffices) {
  wait(5s);
  world.network.cap(A.index, 5 * MiB, C.index);
  C.wipe();
  C.start();
  ASSERT_EQ(await(EventKind::copy_started), &A);
  wait(500ms);
  C.freeze();
  wait(1ms * GetParam());
  C.wake();
  for (int i = 0; i < 300 && count(EventKind::members_changed) == 0; ++i) {
    ASSERT_TRUE(answered(settle(), 500ms));
    wait(100ms);
  }
  EXPECT_EQ(count(EventKind::members_changed), 1);
  EXPECT_EQ(count(EventKind::copy_finished), 1);
  EXPECT_EQ(recover(), "");
}

TEST_F(Churn, AMoveEndsWhileTheGuestDirtiesMemoryFasterThanTheLink) {
  world.network.cap(A.index, 4 * MiB);
  operate.move("vm", D.name);
  EXPECT_EQ(await(EventKind::resumed, 40s), &D);
  EXPECT_EQ(recover(), "");
}

TEST_F(Burst, EveryDiskIsSlow) {
  world.habits = {.stirs_every = 20ms};
  for (int i = 0; i < 60; ++i) {
    for (Host& host : world.hosts) host.disk.set_latency(world.sim.random.spread(10ms, 1500ms));
    wait(500ms);
  }
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(generation(), 1);
}

TEST_F(Burst, ATakeoverOutlastsDisksThatAreAllSlow) {
  for (Host& host : world.hosts) host.disk.set_latency(3s);
  A.crash();
  EXPECT_TRUE(answered(settle(), 30s));
  EXPECT_EQ(generation(), 2);
}

TEST_F(Burst, APrimaryWhoseDiskAloneIsSlowHandsOver) {
  A.disk.set_latency(1500ms);
  for (int i = 0; i < 25; ++i) {
    EXPECT_TRUE(answered(settle(), 1s));
    wait(kPromptly);
  }
  EXPECT_NE(running_on(), &A);
  EXPECT_EQ(generation(), 2);
}

TEST_F(Burst, EveryVmBurstsOnACappedLinkWithASlowDisk) {
  launch("second", {A.name, B.name, C.name});
  launch("third", {B.name, C.name, A.name});
  cap_every_link();
  for (Host& host : world.hosts) host.disk.set_latency(30ms);
  world.habits = bursting();
  for (int i = 0; i < 5; ++i) {
    EXPECT_TRUE(answered(settle(), kPromised));
    wait(1s);
  }
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(count(EventKind::claimed), 0);
}

TEST_F(Burst, ThePrimaryDiesJustAfterABurstOnASlowLink) {
  cap_every_link();
  world.habits = bursting();
  wait(3s);
  world.habits.stirs_every = 0ns;
  A.lose_power();
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_EQ(recover(), "");
}

}  // namespace
}  // namespace keel::sim
