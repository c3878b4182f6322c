// When a VM changes hands, and when it must not.
#include "protocol/timing.h"
#include "sim/scenarios/late_claim.h"

namespace keel::sim {
namespace {

using Lease = Scenario;

TEST_F(Lease, TwoClaimantsForOneGeneration) {
  std::set<HostId> claimants;
  world.leases.rule = [&](const HostId& host, const Entry& proposed) {
    if (proposed.key == vm_key("vm")) claimants.insert(host);
    return claimants.size() < 2 ? Fate::hold : Fate::pass;
  };
  A.lose_power();
  const Request& request = settle();
  ASSERT_TRUE(within(kPromised, [&] { return claimants.size() == 2; }));
  world.leases.release();
  wait(kPromised);
  EXPECT_LT(request.took(), kPromised);
  EXPECT_EQ(generation(), 2);
  EXPECT_EQ(count(EventKind::resumed), 1);
}

TEST_F(Lease, AFailoverDoesNotWaitForAClaimantWhoseReadsHang) {
  for (Host* host : {&B, &C}) host->disk.latency[static_cast<size_t>(storage::Crew::images)] = 1h;
  A.lose_power();
  (await(EventKind::claimed) == &B ? C : B).disk.heal(world.sim);
  EXPECT_TRUE(answered(settle({&D}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(Lease, AClaimLandsAfterThePrimaryIsHeardAgain) {
  world.leases.down = true;
  drop(touching(A));
  wait(1500ms);
  world.network.heal();
  ASSERT_TRUE(answered(settle({&B}), kPromised));
  wait(kPromptly);
  world.leases.down = false;
  for (int i = 0; i < 60; ++i) {
    EXPECT_TRUE(answered(settle(), kPromptly));
    wait(50ms);
  }
  EXPECT_GT(generation(), 1);
  EXPECT_EQ(running_on(), &A);
  EXPECT_EQ(count(EventKind::deposed), 0);
}

using Informed = ScenarioWith<bool>;

// B's claim lands long after B gave it up. Only the host that then reads the record knows.
TEST_P(Informed, AClaimThatNobodyFollowsUpLeavesTheRecordAheadOfTheHolder) {
  const bool member_knows = GetParam();
  VmRecord claim = vm().record();
  claim.generation = {2};
  claim.holder = B.name;
  world.leases.swap(vm_key("vm"), claim.revision, encode_record(claim));
  (member_knows ? C : D).node().read_record("vm", [](const Result<VmRecord>&) {});
  wait(10ms);
  if (!member_knows) {
    EXPECT_TRUE(answered(settle({&D}), kPromised));
  }
  EXPECT_TRUE(within(kPromised, [&] { return &holder() == &A; }));
}

INSTANTIATE_TEST_SUITE_P(Lease, Informed, testing::Bool(),
                         [](const auto& info) { return info.param ? "a_backup" : "an_outsider"; });

TEST_F(Lease, OvertakenHeartbeatsOfADeadPrimaryRenewNothing) {
  world.network.add_rule([this](const Packet& packet) {
    if (packet.as<Heartbeat>() == nullptr) return Fate::pass;
    for (Duration late = 500ms; late < 10s; late += 500ms) {
      world.sim.after(late, [this, packet] { world.hosts[packet.to].receive(A.name, packet.message); });
    }
    return Fate::pass;
  });
  wait(5 * timing::kHeartbeat);
  A.lose_power();
  EXPECT_TRUE(answered(settle(), kPromised));
}

TEST_F(Lease, HeartbeatsFromBeforeThePrimaryRestartedKeepArriving) {
  world.network.add_rule([this, life = vm().record().holder_life](const Packet& packet) {
    if (packet.as<Heartbeat>() == nullptr || packet.as<Heartbeat>()->mine != life) return Fate::pass;
    for (Duration late = 0s; late < 10s; late += 500ms) {
      world.sim.after(late, [this, packet] { world.hosts[packet.to].receive(A.name, packet.message); });
    }
    return Fate::drop;
  });
  wait(timing::kHeartbeat);
  A.crash();
  A.start();
  EXPECT_TRUE(answered(settle(), kPromised));
}

TEST_F(Lease, AClaimantsOwnDiskHangs) {
  drop(touching(A));
  Host* claimant = await(EventKind::claimed);
  ASSERT_NE(claimant, nullptr);
  claimant->disk.set_latency(1h);
  world.network.heal();
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_EQ(count(EventKind::claimed, claimant), 1);
}

using TakeoverStep = ScenarioWith<EventKind>;

TEST_P(TakeoverStep, AClaimantDiesAfterEachTakeoverStep) {
  drop(touching(A));
  Host* claimant = await(GetParam());
  ASSERT_NE(claimant, nullptr);
  claimant->lose_power();
  world.network.heal();
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_EQ(recover(), "");
}

INSTANTIATE_TEST_SUITE_P(Lease, TakeoverStep,
                         testing::Values(EventKind::suspected, EventKind::claimed, EventKind::promised,
                                         EventKind::fenced, EventKind::stamped, EventKind::settled,
                                         EventKind::resumed),
                         [](const auto& info) { return std::string(to_string(info.param)); });

TEST_F(Lease, TheLeaseLeaderStallsOrChanges) {
  world.leases.down = true;
  for (int i = 0; i < 30; ++i) {
    EXPECT_TRUE(answered(settle(), kPromptly));
    wait(500ms);
  }
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(generation(), 1);
}

TEST_F(Lease, WithoutTheLeaseStoreNothingFailsOver) {
  world.leases.down = true;
  A.lose_power();
  const Request& request = settle();
  EXPECT_FALSE(answered(request, 10s));
  EXPECT_EQ(count(EventKind::resumed), 0);
  world.leases.down = false;
  EXPECT_TRUE(answered(request, kPromised));
}

TEST_F(Lease, WithoutAMajorityTheVmIsPausedAndSaysWhy) {
  B.lose_power();
  C.lose_power();
  const Request& request = settle({&A});
  EXPECT_FALSE(answered(request, 10s));
  EXPECT_EQ(running_on(), nullptr);
  EXPECT_EQ(status().state, VmState::paused);
  EXPECT_NE(status().reason, "");
  C.start();
  EXPECT_TRUE(answered(request, kPromised));
}

using Pause = ScenarioWith<int>;

// The audit fails the run at the instant that two guests may both run.
TEST_P(Pause, TheDaemonAloneIsFrozen) {
  const Duration pause = GetParam() * 1ms;
  for (int i = 0; i < 5; ++i) settle({&A});
  wait(2ms);
  A.freeze();
  const Request& request = settle({&B});
  wait(pause);
  if (pause >= timing::kLease) {
    EXPECT_NE(running_on(), &A);
  }
  A.wake();
  EXPECT_EQ(recover(), "");
  EXPECT_LT(request.took(), kPromised);
}

INSTANTIATE_TEST_SUITE_P(Lease, Pause, testing::Values(500, 850, 900, 950, 1000, 1050, 1100, 1300, 10000),
                         testing::PrintToStringParamName());

TEST_F(Lease, ABackupFreezesWithItsSocketsOpen) {
  B.freeze();
  for (int i = 0; i < 20; ++i) {
    EXPECT_TRUE(answered(settle({&A}, 8), kPromptly));
    wait(200ms);
  }
  std::map<HostId, HostReport> reports;
  C.node().survey(world.names(), "", 300ms, [&](auto answers) { reports = std::move(answers); });
  wait(400ms);
  EXPECT_FALSE(reports.contains(B.name));
  EXPECT_FALSE(reports.at(A.name).vms.at(0).fully_protected);
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(generation(), 1);
}

TEST_F(Lease, ABackupIsFencedForOneVmAndStillExchangesHeartbeats) {
  launch("other", {A.name, B.name, D.name});
  drop(touching(C) | (to(A) & (a<Refusal>() | a<Announce>() | a<Fence>() | a<Ask>())));
  world.leases.cut_off = {A.name, B.name, C.name};
  VmRecord claim = vm().record();
  claim.generation = {2};
  claim.holder = C.name;
  claim.revision = world.leases.swap(vm_key("vm"), claim.revision, encode_record(claim)).now.revision;
  B.receive(C.name, Fence{claim});
  wait(timing::kLease);
  EXPECT_EQ(running_on(), nullptr);
  EXPECT_TRUE(answered(clients.send("other", {}, {&A}), kPromptly));
}

// B's claim is delayed until A has a fresh lease from C. Then A's daemon freezes, and its guest runs on.
class LateClaim : public ScenarioWithLateClaim {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    claim_while_c_renews(from(B) & to(A), timing::kLease);
    A.freeze();
    let_the_claim_land();
  }

  void expect_one_guest_at_a_time() {
    EXPECT_EQ(running_on(), &A);
    EXPECT_TRUE(answered(settle({&B}), kPromised));
  }
};

TEST_F(LateClaim, AReplicaRestartsJustAfterGrantingALease) {
  C.crash();
  C.start();
  ASSERT_EQ(await(EventKind::fenced), &B);
  expect_one_guest_at_a_time();
}

TEST_F(LateClaim, MembersChangeBeforeTheOldLeaseEnds) {
  ASSERT_EQ(await(EventKind::fenced), &B);
  operate.set_hosts("vm", {B.name, D.name, E.name});
  expect_one_guest_at_a_time();
}

TEST_F(LateClaim, TheClaimantGivesUpBeforeTheOldLeaseEnds) {
  ASSERT_EQ(await(EventKind::fenced), &B);
  // C takes no notice of it while a claim of its own is under way.
  const Handover handover{vm().record(), vm().record().generation};
  const Host* fenced = nullptr;
  for (int tries = 0; fenced == nullptr && tries < 100; ++tries) {
    C.receive(B.name, handover);
    fenced = await(EventKind::fenced, 5ms);
  }
  ASSERT_EQ(fenced, &C);
  expect_one_guest_at_a_time();
}

TEST_F(Lease, ThePrimarySendsButCannotReceive) {
  drop(to(A));
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_NE(running_on(), &A);
}

TEST_F(Lease, ThePrimarysDataPathHangsWhileItHeartbeats) {
  hold(from(A) & on_data_lane());
  // A has the freshest log, and is the first to answer a fence.
  world.network.add_rule([this](const Packet& packet) {
    if (packet.from == A.index || packet.as<Promise>() == nullptr) return Fate::pass;
    world.sim.after(5ms, [this, packet] {
      world.hosts[packet.to].receive(world.hosts[packet.from].name, packet.message);
    });
    return Fate::drop;
  });
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_NE(running_on(), &A);
  EXPECT_EQ(generation(), 2);
}

}  // namespace
}  // namespace keel::sim
