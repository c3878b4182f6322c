// VMs with two outlets.
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

class TwoOutlets : public Scenario {
 protected:
  TwoOutlets() : Scenario({.controller = true, .repair_after = 5s, .outlets = 2}) {
    operate.outlets = "default,other";
  }

  const Request& settle_at_other(std::vector<Host*> through = {}) {
    return clients.send("vm", {.kind = Order::Kind::settle, .outlet = 1}, std::move(through));
  }
  uint64_t applied_at_other() { return other.last_applied(vm().record().id); }

  bool restart_with(const std::string& outlets, const std::string& name = "vm") {
    operate.outlets = outlets;
    RestartRequest request = operate.restart_request(name, {});
    request.finish_within = {};
    // Or the swaps that the old program leaves would hold the new one back.
    request.with.program.environment.emplace_back("KEEL_RECONCILES=1");
    const auto done = std::make_shared<bool>();
    operate.send_restart(name, request, [done](const Result<>& result) { *done = result.has_value(); });
    return within(kPromised, [&] { return *done; });
  }

  void force_from_c() {
    for (Host* host : {&A, &B}) host->wipe();
    wait(2500ms);
    vm().doomed = true;
    clients.excuse("vm");
    C.node().force(vm().record(), [](const auto&) {});
  }

  FakeBank& other = world.banks[1];
};

TEST_F(TwoOutlets, ADeadBankHoldsUpNoOtherThroughAFailover) {
  other.down = true;
  const Request& stuck = settle_at_other();
  EXPECT_TRUE(answered(settle(), kPromptly));
  A.crash();
  EXPECT_TRUE(answered(settle({&B, &C}), kPromised));
  wait(5s);
  EXPECT_TRUE(status().reason.starts_with("output waits for the outlet other: "));
  EXPECT_EQ(generation(), 2);
  EXPECT_TRUE(stuck.open());
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(applied_at_other(), 1);
}

TEST_F(TwoOutlets, APrimaryHandsOverOnlyToAHostThatReachesMoreOfThem) {
  other.cut_off = {A.name};
  world.bank.cut_off = {B.name, C.name};
  const Request& stuck = settle_at_other();
  wait(10s);
  EXPECT_EQ(generation(), 1);
  world.bank.cut_off = {B.name};
  EXPECT_TRUE(answered(stuck, 2 * kPromised));
  EXPECT_EQ(running_on(), &C);
}

TEST_F(TwoOutlets, SwapsLeftAtAnOutletThatTheNewProgramLacksAreStillMade) {
  other.down = true;
  settle_at_other();
  wait(kPromptly);
  clients.excuse("vm");
  ASSERT_TRUE(restart_with("default"));
  A.crash();
  EXPECT_TRUE(answered(settle({&B, &C}), kPromised));
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(applied_at_other(), 1);
  // The outcome may still be on its way from the bank.
  EXPECT_TRUE(within(kPromptly, [&] { return status().streams.size() == 1; }));

  ASSERT_TRUE(restart_with("other"));
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_EQ(applied_at_other(), 2);
}

TEST_F(TwoOutlets, AfterAPowerCutOnlyTheOutletsInUseMustAgree) {
  operate.outlets = "default";
  launch("plain", {A.name, B.name, C.name});
  launch("changed", {A.name, B.name, C.name});
  ASSERT_TRUE(restart_with("default,other", "changed"));
  other.down = true;
  for (Host& host : world.hosts) host.lose_power();
  for (Host& host : world.hosts) host.start();
  const std::array waiting{&settle(), &clients.send("changed", {})};
  EXPECT_TRUE(answered(clients.send("plain", {.kind = Order::Kind::settle}), 10s));
  for (const Request* request : waiting) EXPECT_FALSE(answered(*request, 5s));
  other.down = false;
  for (const Request* request : waiting) EXPECT_TRUE(answered(*request, 10s));
}

// The survivor has forgotten a swap at one bank, and would make it again at the other.
TEST_F(TwoOutlets, AForcedRecoverySendsNothingNewUntilEveryBankHasAgreed) {
  ASSERT_TRUE(restart_with("default"));
  wait(1s);
  const auto cut = drop(touching(C));
  ASSERT_TRUE(restart_with("other"));
  ASSERT_TRUE(answered(settle({&A}), kPromptly));
  other.down = true;
  for (Host* host : {&A, &B}) host->crash();
  lift(cut);
  force_from_c();
  EXPECT_FALSE(answered(settle(), 20s));
  C.crash();
  C.start();
  wait(10s);
  EXPECT_EQ(status().state, VmState::running);
  other.down = false;
  EXPECT_TRUE(world.poll_until([&] { return status().state == VmState::halted; }, 30s));
  EXPECT_EQ(applied_at_bank(), 1);
}

TEST_F(TwoOutlets, AForcedRecoveryThatLostNothingGoesOnAtBoth) {
  ASSERT_TRUE(answered(settle_at_other(), kPromptly));
  wait(1s);
  force_from_c();
  EXPECT_TRUE(answered(settle(), 30s));
  EXPECT_TRUE(answered(settle_at_other(), kPromptly));
  EXPECT_EQ(recover(), "");
}

}  // namespace
}  // namespace keel::sim
