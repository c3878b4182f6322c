// Guests that go on writing more than their disks or a backup's link can take. The VM named "vm" stays quiet.
#include "protocol/flow/constants.h"
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

class Overload : public Scenario {
 protected:
  Overload()
      : Scenario({.through_wire = false,
                  .habits = {.stirs_every = 20ms, .places = 256, .quiet_vm = "vm"},
                  .store = {.scrub_bytes_per_s = 0}}) {}

  // Their primaries go round the hosts from A, and their backups are on the hosts that follow.
  void launch_writers(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      const auto host = [&](size_t step) { return world.names()[(i + step) % world.hosts.size()]; };
      launch(writers.emplace_back(fmt::format("writer{}", i)), {host(0), host(1), host(2)}, {4096, 4096});
    }
  }

  static Duration report(const std::string& what, Duration took) {
    fmt::print("{}: {:.0f} ms\n", what, to_ms(took));
    return took;
  }

  static std::shared_ptr<DiskQueue> disk_of(uint64_t bytes_per_s) {
    return std::make_shared<DiskQueue>(DiskQueue{bytes_per_s});
  }

  // The longest that the quiet VM takes over a request, which needs two commits.
  Duration slowest_answer_in(Duration span) {
    std::vector<const Request*> sent;
    for (const Duration end = world.sim.now() + span; world.sim.now() < end; wait(100ms))
      sent.push_back(&settle());
    within(10s, [&] { return clients.first_open() == nullptr; });
    return report("slowest answer", std::ranges::max(sent, {}, &Request::took)->took());
  }

  bool all_protected() {
    return std::ranges::all_of(writers, [&](const auto& name) { return world.fully_protected(vm(name)); });
  }

  // From the host's death until the bank has applied a new instruction from each writer that ran there.
  Duration outage_after_losing(Host& host) {
    const Duration began = world.sim.now();
    host.lose_power();
    std::map<VmId, uint64_t> applied;
    for (const std::string& name : writers) {
      if (vm(name).record().holder != host.name) continue;
      applied[vm(name).record().id] = world.bank.last_applied(vm(name).record().id);
      clients.send(name, {.kind = Order::Kind::settle}, {&B, &C});
    }
    EXPECT_FALSE(applied.empty());
    const auto back = [&](const auto& before) {
      return world.bank.last_applied(before.first) > before.second;
    };
    within(60s, [&] { return std::ranges::all_of(applied, back); });
    return report("outage", world.sim.now() - began);
  }

  std::vector<std::string> writers;
};

class SharedDisk : public Overload {
 protected:
  static constexpr uint64_t kRate = 24 * MiB;

  // Twenty guests offer about ten times what the disk takes.
  void saturate() {
    launch_writers(20);
    for (Host& host : world.hosts) host.disk.queue = disk;
    world.habits.pages = 32;
  }

  const std::shared_ptr<DiskQueue> disk = disk_of(kRate);
};

TEST_F(SharedDisk, GuestsAreSlowerAndNothingMore) {
  saturate();
  wait(5s);
  const uint64_t before = disk->checkpoint_bytes;
  const Duration began = world.sim.now();
  EXPECT_LT(to_ms(slowest_answer_in(20s)), 1000);
  const double used =
      static_cast<double>(disk->checkpoint_bytes - before) / to_ms(world.sim.now() - began) * 1000 / kRate;
  fmt::print("useful share of the disk: {:.2f}\n", used);
  EXPECT_GT(used, 0.8);
  for (const EventKind kind : {EventKind::claimed, EventKind::handing_over, EventKind::copy_started})
    EXPECT_EQ(count(kind), 0) << to_string(kind);

  world.habits.pages = 1;
  wait(5s);
  EXPECT_TRUE(all_protected());
  EXPECT_LT(to_ms(slowest_answer_in(1s)), 50);
}

TEST_F(SharedDisk, ACrashIsOverInTime) {
  saturate();
  wait(8s);
  EXPECT_LT(to_ms(outage_after_losing(A)), to_ms(kPromised));
  wait(3s);
  EXPECT_EQ(count(EventKind::resumed), 5);
  EXPECT_EQ(count(EventKind::takeover_abandoned), 0);
  EXPECT_EQ(count(EventKind::copy_started), 0);
}

TEST_F(Overload, AQuietVmStaysQuickBesideWritersOnSlowDisks) {
  launch_writers(5);
  for (Host& host : world.hosts) host.disk.queue = disk_of(16 * MiB);
  world.habits.pages = 32;
  world.habits.stirs_every = 3ms;
  wait(2s);
  EXPECT_LT(to_ms(slowest_answer_in(5s)), 150);
}

// The case own-load-is-taken-for-a-bad-link-again, which the tester `distance`, a model, found.
TEST_F(Overload, APrimaryWhoseOwnVmsFillItsLinkKeepsThem) {
  for (int i = 0; i < 8; ++i) launch(fmt::format("writer{}", i), {A.name, B.name, C.name}, {4096, 4096});
  world.habits.pages = 8;
  // At any one speed, whether it shows depends on the timing.
  for (const uint64_t kib : {512, 480, 448, 416, 384}) {
    for (Host& host : world.hosts) world.network.cap(host.index, kib * KiB);
    wait(10s);
    ASSERT_EQ(count(EventKind::deposed), 0) << kib;
  }
}

// The same, on links so full that no checkpoint arrives for a second.
TEST_F(Overload, APrimaryWhoseOwnVmsStallItsLinkKeepsThem) {
  for (int i = 0; i < 8; ++i) launch(fmt::format("writer{}", i), {A.name, B.name, C.name}, {4096, 4096});
  for (Host& host : world.hosts) world.network.cap(host.index, 256 * KiB);
  world.habits.pages = 8;
  wait(10s);
  EXPECT_EQ(count(EventKind::deposed), 0);
}

TEST_F(Overload, APrimaryThatWaitsForAProcessorDoesNotBlameItsLinks) {
  for (int turn = 0; turn < 60; ++turn) {
    settle({&B});
    A.stall();
    wait(280ms);
    A.wake();
    A.node().tick();  // The simulator may drop the tick that fell due meanwhile.
    wait(10us);
  }
  EXPECT_EQ(count(EventKind::deposed), 0);
  EXPECT_EQ(recover(), "");
}

TEST_F(Overload, AWriterDoesNotOutrunASlowBackupThatHasNoSpare) {
  launch_writers(1);
  world.habits.pages = 32;
  C.disk.queue = disk_of(512 * KiB);
  for (const Duration end = world.sim.now() + 20s; world.sim.now() < end;)
    ASSERT_TRUE(answered(clients.send("writer0", {.kind = Order::Kind::settle}, {&B}), kPromised));
  EXPECT_LT(to_ms(outage_after_losing(A)), to_ms(kPromised));
}

// Whether a backlog comes to feed itself depends on the schedule.
class ShiftedOverload : public Overload, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Each, ShiftedOverload, testing::Range(1, 25));

TEST_P(ShiftedOverload, AWriterDoesNotOutrunASlowBackup) {
  launch_writers(1);
  wait(GetParam() * 1ms);
  world.habits.pages = 32;
  C.disk.queue = disk_of(512 * KiB);
  for (const Duration end = world.sim.now() + 20s; world.sim.now() < end;)
    ASSERT_TRUE(answered(clients.send("writer0", {.kind = Order::Kind::settle}, {&B}), kPromised));
  EXPECT_LT(to_ms(outage_after_losing(A)), to_ms(kPromised));
}

TEST_F(Overload, AWritersOwnInstructionsPassItsWritesOnBusyLinks) {
  launch_writers(10);
  for (Host& host : world.hosts) world.network.cap(host.index, 16 * MiB);
  world.habits.pages = 8;
  world.habits.stirs_every = 1ms;
  world.habits.swaps = 0;
  wait(1s);
  Duration slowest{};
  for (int i = 0; i < 20; ++i, wait(30ms)) {
    const Request& request = clients.send("writer0", {.kind = Order::Kind::settle}, {&A});
    ASSERT_TRUE(answered(request, kPromised));
    slowest = std::max(slowest, request.took());
  }
  EXPECT_LT(to_ms(report("slowest answer", slowest)), 80);
  for (const EventKind kind : {EventKind::claimed, EventKind::handing_over, EventKind::copy_started})
    EXPECT_EQ(count(kind), 0) << to_string(kind);
}

// A writer that pays now and then. It commits with B, and offers more than the narrower way to C carries.
class PayingWriter : public Overload {
 protected:
  void SetUp() override {
    Overload::SetUp();
    launch_writers(1);
    world.network.cap(A.index, 12 * MiB, B.index);
    world.network.cap(A.index, 4 * MiB, C.index);
    world.habits.pages = 8;
    world.habits.stirs_every = 1ms;
    slowest_payment_in(3s);
  }

  Duration slowest_payment_in(Duration span) {
    std::vector<const Request*> sent;
    for (const Duration end = world.sim.now() + span; world.sim.now() < end; wait(20ms))
      sent.push_back(&clients.send("writer0", {.kind = Order::Kind::settle}, {&A}));
    within(10s, [&] { return clients.first_open() == nullptr; });
    return report("slowest answer", std::ranges::max(sent, {}, &Request::took)->took());
  }
};

TEST_F(PayingWriter, LosesLittleTimeWithItsQuickerBackup) {
  B.lose_power();
  EXPECT_LT(to_ms(slowest_payment_in(1s)), flow::kLateForBulk / 2ms);
}

TEST_F(PayingWriter, LosesLittleTimeInAMoveToItsSlowerBackup) {
  operate.move("writer0", C.name);
  EXPECT_LT(to_ms(slowest_payment_in(1s)), flow::kLateForBulk / 2ms);
  EXPECT_EQ(vm("writer0").record().holder, C.name);
}

// An answer may need any amount of that work first.
TEST_F(PayingWriter, GoesOnWorkingWhileABackupMakesUpForAPause) {
  C.freeze();
  wait(1500ms);
  C.wake();
  const auto last = [this](const Host& host) { return vm("writer0").replica(host.name).durable().number; };
  for (int i = 0; i < 4; ++i) {
    const CheckpointNumber before = last(A);
    wait(500ms);
    EXPECT_GT(last(A), before + 5) << i;
  }
  EXPECT_LT(last(C) + 50, last(A));
}

TEST_F(Overload, AQuietVmStaysQuickWhileACopyGoesToItsSlowDisks) {
  launch("large", {D.name, E.name, A.name}, {4096, 32});
  world.habits.places = 4096;
  ASSERT_TRUE(answered(clients.send("large", {.pages = 16000}), kPromised));
  wait(6s);
  for (Host* host : {&B, &C}) host->disk.queue = disk_of(8 * MiB);
  operate.set_hosts("large", {D.name, B.name, C.name});
  ASSERT_EQ(await(EventKind::copy_started), &D);
  EXPECT_LT(to_ms(slowest_answer_in(1s)), 300);
  EXPECT_TRUE(within(2s, [&] { return count(EventKind::copy_finished) == 2; }));
  EXPECT_EQ(count(EventKind::copy_started), 2);
}

// The parameter is the backup's speed in KiB/s. The guest offers about 16 MiB/s.
class SlowBackup : public Overload, public testing::WithParamInterface<uint64_t> {
 protected:
  void write_for_a_while() {
    world.habits.pages = 200;
    world.habits.places = 4096;
    wait(12s);
  }
};
INSTANTIATE_TEST_SUITE_P(Each, SlowBackup, testing::Values(2048, 5120));

TEST_P(SlowBackup, ThePrimaryDiesWhileItsLinkIsSlow) {
  launch_writers(1);
  for (const Host* host : {&A, &B}) world.network.cap(host->index, GetParam() * KiB, C.index);
  write_for_a_while();
  EXPECT_LT(to_ms(outage_after_losing(A)), to_ms(kPromised));
}

TEST_P(SlowBackup, OutputsInEveryEpochLeaveItNoFurtherBehind) {
  launch_writers(1);
  for (const Host* host : {&A, &B}) world.network.cap(host->index, GetParam() * KiB, C.index);
  world.habits.swaps = 1;
  world.habits.pages = 16;
  world.habits.stirs_every = 2ms;
  wait(6s);
  for (int i = 0; i < 40; ++i, wait(100ms)) ASSERT_TRUE(all_protected()) << i;
  EXPECT_LT(to_ms(outage_after_losing(A)), to_ms(kPromised));
}

TEST_P(SlowBackup, ThePrimaryDiesWhileItsDiskIsSlow) {
  launch_writers(1);
  C.disk.queue = disk_of(GetParam() * KiB);
  write_for_a_while();
  EXPECT_LT(to_ms(outage_after_losing(A)), to_ms(kPromised));
}

}  // namespace
}  // namespace keel::sim
