// A host that cannot run its VMs well hands them to hosts that can, and hosts that are all alike keep theirs.
#include "protocol/timing.h"
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

// A holds five VMs, whose backups are spread over the other hosts. The parameter is the seed.
class Starvation : public ScenarioWith<uint64_t> {
 protected:
  explicit Starvation(sim::Setup setup = {}) : ScenarioWith(seeded(std::move(setup))) {}

  static sim::Setup seeded(sim::Setup setup) {
    setup.seed = GetParam();
    return setup;
  }

  void SetUp() override {
    Scenario::SetUp();
    for (const auto& [one, other] : {std::pair{&B, &D}, {&C, &E}, {&D, &E}, {&B, &C}})
      launch(vms.emplace_back(fmt::format("vm{}", vms.size())), {A.name, one->name, other->name});
    wait(6s + world.sim.random.between(0ms, 1s));
  }

  // The whole daemon stands still again and again, for as long as `lasts` says.
  void starve(Host& host, Duration asleep, Duration awake, const std::function<bool()>& lasts = nullptr) {
    if (!lasts || lasts()) host.freeze();
    world.sim.after(asleep, faults.guard([=, this, &host] {
      host.wake();
      host.run([&host] { host.node().tick(); });  // The simulator drops the ticks that fell due meanwhile.
      world.sim.after(awake, faults.guard([=, this, &host] { starve(host, asleep, awake, lasts); }));
    }));
  }
  // No beat goes missing for this.
  void keep_waiting(Host& host, const std::function<bool()>& lasts = nullptr) {
    starve(host, 27ms, 3ms, lasts);
  }

  // The longest that any request waits, of those that the clients of every VM send to E during `span`.
  Duration slowest_answer_in(Duration span) {
    std::vector<const Request*> sent;
    for (const Duration end = world.sim.now() + span; world.sim.now() < end; wait(97ms)) {
      for (const std::string& name : vms)
        sent.push_back(&clients.send(name, {.kind = Order::Kind::settle}, {&E}));
    }
    within(kPromised, [&] { return clients.first_open() == nullptr; });
    return std::ranges::max(sent, {}, &Request::took)->took();
  }

  size_t vms_on(const Host& host) {
    return std::ranges::count(vms, host.name,
                              [this](const std::string& name) { return vm(name).record().holder; });
  }

  void end_faults() {
    faults.renew();
    for (Host& host : world.hosts) host.wake();
    EXPECT_EQ(recover(), "");
  }

  std::vector<std::string> vms{"vm"};
  Lifetime faults;
};
INSTANTIATE_TEST_SUITE_P(Each, Starvation, testing::Range<uint64_t>(1, 4));

TEST_P(Starvation, AHostThatIsKeptWaitingHandsItsVmsOverOneByOne) {
  const Duration usual = slowest_answer_in(2s);
  keep_waiting(A);
  const Duration starved = slowest_answer_in(1500ms);
  EXPECT_GT(starved, 3 * usual);
  ASSERT_EQ(await(EventKind::handing_over), &A);
  const Duration first = world.sim.now();
  ASSERT_TRUE(within(5s, [&] { return count(EventKind::resumed) == vms.size(); }));
  EXPECT_GT(world.sim.now() - first, 900ms);
  EXPECT_EQ(vms_on(A), 0);
  wait(500ms);
  const Duration relieved = slowest_answer_in(2s);
  fmt::print("slowest answers: {:.0f} ms, starved {:.0f}, relieved {:.0f}\n", to_ms(usual), to_ms(starved),
             to_ms(relieved));
  EXPECT_LT(relieved, usual * 3 / 2);
  EXPECT_EQ(count(EventKind::handing_over), vms.size());
  EXPECT_EQ(count(EventKind::suspected), 0);
  end_faults();
}

TEST_P(Starvation, OneThatRunsAFifthOfTheTimeDoesSoBeforeItsBackupsTakeThem) {
  starve(A, 85ms, 20ms);
  EXPECT_LT(slowest_answer_in(2s), 500ms);
  EXPECT_EQ(vms_on(A), 0);
  EXPECT_EQ(count(EventKind::handing_over), vms.size());
  EXPECT_EQ(count(EventKind::suspected), 0);
  end_faults();
}

TEST_P(Starvation, HostsThatAreAllKeptWaitingMoveNothing) {
  for (Host& host : world.hosts) {
    keep_waiting(host);
    wait(world.sim.random.between(0ms, 300ms));
  }
  slowest_answer_in(8s);
  EXPECT_EQ(count(EventKind::claimed), 0);
}

TEST_P(Starvation, NorDoAMachinesStallsThatAllShare) {
  for (Host& host : world.hosts) starve(host, 90ms, GetParam() * GetParam() * 100us);
  slowest_answer_in(3s);
  EXPECT_EQ(count(EventKind::claimed), 0);
}

TEST_P(Starvation, NorDoAStallNowAndThenAndAShortShortage) {
  starve(A, 100ms, 700ms);
  slowest_answer_in(5s);
  faults.renew();
  A.wake();
  wait(2s);
  keep_waiting(A, [this, end = world.sim.now() + 500ms] { return world.sim.now() < end; });
  slowest_answer_in(4s);
  EXPECT_EQ(count(EventKind::claimed), 0);
}

TEST_P(Starvation, OnlyHostsThatAreNotKeptWaitingGetThem) {
  for (Host* host : {&A, &B, &C}) keep_waiting(*host);
  slowest_answer_in(8s);
  EXPECT_EQ(vms_on(A), 2);
  EXPECT_EQ(vms_on(D) + vms_on(E), 3);
  EXPECT_EQ(count(EventKind::claimed), 3);
}

TEST_P(Starvation, AVmThatStarvesEveryHostDoesNotGoRoundAndRound) {
  for (Host* host : {&A, &B, &C}) keep_waiting(*host, [this, host] { return &holder() == host; });
  wait(25s);
  EXPECT_EQ(generation(), 3);
}

TEST_P(Starvation, AnOperatorsMoveIsNotUndone) {
  const auto rule = hold(a<CopyEnd>());
  operate.move("vm", D.name);
  keep_waiting(A);
  wait(5s);
  EXPECT_EQ(vms_on(A), 1);
  lift(rule);
  EXPECT_TRUE(within(kPromised, [&] { return running_on() == &D; }));
}

TEST_P(Starvation, AFailoverPassesOverAStarvedBackup) {
  keep_waiting(B);
  slowest_answer_in(1s);
  A.lose_power();
  EXPECT_LT(slowest_answer_in(1s), 1s);
  EXPECT_EQ(count(EventKind::resumed), vms.size());
  EXPECT_EQ(count(EventKind::claimed, &B), 0);
}

TEST_P(Starvation, AHostThatKeepsLosingARunnerHandsItsVmOver) {
  vms = {"solo"};
  launch("solo", {E.name, B.name, C.name});
  for (int kills = 0; kills < 3; ++kills) {
    EXPECT_EQ(vms_on(E), 1);
    ASSERT_TRUE(E.machines().kill_one());
    EXPECT_LT(slowest_answer_in(2s), 1s);
  }
  EXPECT_EQ(vms_on(E), 0);
  EXPECT_EQ(count(EventKind::suspected), 0);
  end_faults();
}

// Each host has memory for two of these VMs.
class StarvationOfSmallHosts : public Starvation {
 protected:
  StarvationOfSmallHosts() : Starvation({.node = {.memory_bytes = 2 * 32 * kPageSize}}) {}
};
INSTANTIATE_TEST_SUITE_P(Each, StarvationOfSmallHosts, testing::Values(1));

TEST_P(StarvationOfSmallHosts, LeavesEachHeirRoomForAFailover) {
  keep_waiting(A);
  slowest_answer_in(8s);
  for (const Host* host : {&B, &C, &D, &E}) EXPECT_LE(vms_on(*host), 1);
  EXPECT_LT(vms_on(A), 3);
}

class StarvationBesideAnotherBank : public Starvation {
 protected:
  StarvationBesideAnotherBank() : Starvation({.outlets = 2}) {}
};
INSTANTIATE_TEST_SUITE_P(Each, StarvationBesideAnotherBank, testing::Range<uint64_t>(1, 4));

// No hand-over gets through, so it is for the backups to act.
TEST_P(StarvationBesideAnotherBank, ThatIsDownDoesNotHoldUpAFailover) {
  world.banks[1].down = true;
  wait(3s);
  drop(a<Prepare>());
  starve(A, 96ms, 4ms);
  EXPECT_TRUE(within(1s, [&] { return count(EventKind::resumed) == vms.size(); }));
}

TEST_P(Starvation, NorDoBackupsThatAreFarApart) {
  for (const Host* host : {&B, &C, &D, &E}) world.network.impair(host->index, {.delay = 8ms});
  wait(3s);
  drop(a<Prepare>());
  starve(A, 96ms, 4ms);
  EXPECT_TRUE(within(1200ms, [&] { return count(EventKind::resumed) == vms.size(); }));
}

TEST_P(Starvation, AHostThatAloneReachesTheBankKeepsItsVms) {
  world.bank.cut_off = {B.name, C.name, D.name, E.name};
  wait(3s);
  GetParam() == 1 ? keep_waiting(A) : starve(A, 96ms, GetParam() * 4ms);
  slowest_answer_in(5s);
  EXPECT_EQ(count(EventKind::claimed), 0);
}

}  // namespace
}  // namespace keel::sim
