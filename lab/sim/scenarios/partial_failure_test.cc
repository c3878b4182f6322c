// A host that half works must cost its VMs under a second, and one that is only busy must keep them.
#include "protocol/timing.h"
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

constexpr Duration kSecond = 1s;
constexpr uint64_t kTwoMegabits = 250'000;

// A holds five VMs, whose backups are spread over the other hosts. The parameter is the seed.
class PartialFailure : public ScenarioWith<uint64_t> {
 protected:
  explicit PartialFailure(bool controller = false)
      : ScenarioWith({.seed = GetParam(),
                      .through_wire = false,
                      .controller = controller,
                      .habits = {.places = 256},
                      .store = {.scrub_bytes_per_s = 0}}) {}

  void SetUp() final {
    Scenario::SetUp();
    launch_others();
  }

  virtual void launch_others() {
    for (const auto& [one, other] : {std::pair{&B, &D}, {&C, &E}, {&D, &E}, {&B, &C}})
      launch(vms.emplace_back(fmt::format("vm{}", vms.size())), {A.name, one->name, other->name}, {256, 32});
    wait(6s + world.sim.random.between(0ms, 1s));
  }

  // The longest that any request waits, of those that the clients of every VM send during `span`.
  Duration slowest_answer_in(Duration span, uint32_t pages = 1) {
    std::vector<const Request*> sent;
    for (const Duration end = world.sim.now() + span; world.sim.now() < end; wait(50ms)) {
      for (const std::string& name : vms)
        sent.push_back(&clients.send(name, {.kind = Order::Kind::settle, .pages = pages}, {&B, &C, &D, &E}));
    }
    within(kPromised, [&] { return clients.first_open() == nullptr; });
    return std::ranges::max(sent, {}, &Request::took)->took();
  }

  void expect_back_in_a_second(uint32_t pages = 1) {
    const Duration slowest = slowest_answer_in(3s, pages);
    RecordProperty("slowest_ms", static_cast<int>(to_ms(slowest)));
    EXPECT_LT(to_ms(slowest), to_ms(kSecond));
    faults.renew();
    for (Host& host : world.hosts) host.wake();
    EXPECT_EQ(recover(), "");
  }

  void expect_no_failover(uint32_t pages = 1) {
    slowest_answer_in(3s, pages);
    EXPECT_EQ(count(EventKind::resumed), 0);
  }

  // `stop` is Host::freeze for the whole daemon, or Host::stall for all but its pulse.
  void hobble(Host& host, void (Host::*stop)(), Duration asleep, Duration awake) {
    (host.*stop)();
    world.sim.after(asleep, faults.guard([=, this, &host] {
      host.wake();
      host.run([&host] { host.node().tick(); });  // The simulator drops the ticks that fell due meanwhile.
      world.sim.after(awake, faults.guard([=, this, &host] { hobble(host, stop, asleep, awake); }));
    }));
  }

  std::vector<std::string> vms{"vm"};
  Lifetime faults;
};
INSTANTIATE_TEST_SUITE_P(Each, PartialFailure, testing::Range<uint64_t>(1, 4));

TEST_P(PartialFailure, ThePrimarysLinkCarriesTwoMegabits) {
  world.network.impair(A.index, {.bytes_per_s = kTwoMegabits});
  expect_back_in_a_second();
}

TEST_P(PartialFailure, ThePrimarysLinkLosesTwoPacketsInFive) {
  world.network.impair(A.index, {.loss = 0.4});
  expect_back_in_a_second();
}

TEST_P(PartialFailure, ThePrimarysDaemonRunsATwentyFifthOfTheTime) {
  hobble(A, &Host::freeze, 96ms, 4ms);
  expect_back_in_a_second();
  EXPECT_EQ(count(EventKind::resumed), vms.size());  // Simulated work takes no time, so A would keep up.
}

TEST_P(PartialFailure, ThePrimarysDiskCrawls) {
  A.disk.queue = std::make_shared<DiskQueue>(DiskQueue{64 * KiB});
  expect_back_in_a_second(16);
}

TEST_P(PartialFailure, ThePrimaryHangs) {
  A.stall();
  expect_back_in_a_second();
}

TEST_P(PartialFailure, ThePrimaryCannotReceive) {
  drop(to(A));
  expect_back_in_a_second();
}

TEST_P(PartialFailure, ThePrimaryCannotSend) {
  drop(from(A));
  expect_back_in_a_second();
}

TEST_P(PartialFailure, ThePrimaryDiesSoonAfterItsOwnStart) {
  A.kill();
  A.start();
  wait(500ms);
  for (const std::string& name : vms) operate.move(name, A.name);
  const auto is_back = [&](const std::string& name) {
    return vm(name).record().holder == A.name && world.fully_protected(vm(name));
  };
  ASSERT_TRUE(world.poll_until([&] { return std::ranges::all_of(vms, is_back); }, kPromised));
  wait(GetParam() * 300ms);
  A.lose_power();
  expect_back_in_a_second();
}

TEST_P(PartialFailure, ThePrimaryDiesSoonAfterItsBackupsStart) {
  for (Host* host : {&B, &C}) {
    host->kill();
    host->start();
    wait(GetParam() * 200ms);
  }
  A.lose_power();
  expect_back_in_a_second();
}

TEST_P(PartialFailure, ThePrimaryDiesAndAnHeirRestartsAsItClaims) {
  world.on_event = [this, struck = false](Host& host, const Event& event) mutable {
    if (event.kind != EventKind::claimed || std::exchange(struck, true)) return;
    world.sim.after(0ns, [&host] { host.kill(); });
    world.sim.after(200ms, [&host] { host.start(); });
  };
  A.lose_power();
  expect_back_in_a_second();
}

// Each request then takes 100 ms to the leader and back, and 200 ms between the members.
TEST_P(PartialFailure, ThePrimaryDiesWhileTheLeaseStoreIsDistant) {
  world.leases.hold_up = [](const HostId&) -> Duration { return 150ms; };
  wait(2s);
  A.lose_power();
  expect_back_in_a_second();
}

TEST_P(PartialFailure, ThePrimaryDiesWhileTheOtherCoresStallAgainAndAgain) {
  for (Host* host : {&B, &C, &D, &E}) {
    hobble(*host, &Host::stall, timing::kStall + 10ms, 30ms);
    wait(world.sim.random.between(0ms, 100ms));
  }
  wait(2s);
  A.lose_power();
  EXPECT_TRUE(within(kPromised, [&] { return count(EventKind::resumed) >= vms.size(); }));
}

TEST_P(PartialFailure, SuchStallsMoveNothingEvenWithoutBeats) {
  drop(a<Beat>());
  wait(2s);
  for (Host* host : {&B, &C, &D, &E}) hobble(*host, &Host::stall, GetParam() * 400ms, 1ms);
  expect_no_failover();
}

TEST_P(PartialFailure, APrimaryWhoseCoreIsBusyKeepsItsVms) {
  hobble(A, &Host::stall, GetParam() * 200ms, 1ms);
  expect_no_failover();
}

TEST_P(PartialFailure, APrimaryWhoseOwnVmsFillItsLinkKeepsThem) {
  for (Host& host : world.hosts)
    world.network.impair(host.index, {.bytes_per_s = 2 * (GetParam() + 1) * MiB});
  expect_no_failover(8 * (GetParam() + 1));
}

TEST_P(PartialFailure, SoItDoesIfTheyCrowdItsBeatsOut) {
  const auto lossy = [this](const Packet&) { return world.sim.random.chance(0.3); };
  slowest_answer_in(1s, 4);
  drop(from(A) & a<Beat>() & lossy);
  expect_no_failover(4);
}

TEST_P(PartialFailure, SoItDoesWhereAllLinksAreNarrow) {
  for (Host& host : world.hosts) world.network.impair(host.index, {.bytes_per_s = kTwoMegabits});
  expect_no_failover();
}

TEST_P(PartialFailure, APrimaryWhoseOwnVmsFillItsDiskKeepsThem) {
  for (Host& host : world.hosts) host.disk.queue = std::make_shared<DiskQueue>(DiskQueue{2 * MiB});
  expect_no_failover(8);
}

TEST_P(PartialFailure, DaemonsThatAllRunAFifthOfTheTimeMoveNothing) {
  for (Host& host : world.hosts) {
    hobble(host, &Host::freeze, 80ms, 21ms);
    wait(world.sim.random.between(0ms, 40ms));
  }
  expect_no_failover();
}

TEST_P(PartialFailure, LinksThatAllLosePacketsMoveNothing) {
  for (Host& host : world.hosts)
    world.network.impair(host.index, {.loss = 0.05 * static_cast<double>(GetParam())});
  expect_no_failover();
}

// A, B and C each hold a VM and back up the other two. So as A falls sick, B and C turn to spares for its
// seats, and begin to hear beats from hosts of which they know nothing.
class PartialFailureBesideSpares : public PartialFailure {
 protected:
  PartialFailureBesideSpares() : PartialFailure(/*controller=*/true) {}

  void launch_others() override {
    launch(vms.emplace_back("of-b"), {B.name, C.name, A.name}, {256, 32});
    launch(vms.emplace_back("of-c"), {C.name, A.name, B.name}, {256, 32});
    wait(12s + world.sim.random.between(0ms, 1s));
  }
};
INSTANTIATE_TEST_SUITE_P(Each, PartialFailureBesideSpares, testing::Range<uint64_t>(1, 4));

TEST_P(PartialFailureBesideSpares, ThePrimarysLinkLosesTwoPacketsInFive) {
  world.network.impair(A.index, {.loss = 0.4});
  expect_back_in_a_second();
}

TEST_P(PartialFailureBesideSpares, ThePrimarysLinkCarriesTwoMegabits) {
  world.network.impair(A.index, {.bytes_per_s = kTwoMegabits});
  expect_back_in_a_second(2);
}

}  // namespace
}  // namespace keel::sim
