// Who may vote, and whose writes count.
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

using Fencing = Scenario;

TEST_F(Fencing, OneFenceIsLostAndTheOldPrimarysWriteArrivesLate) {
  const auto late_writes = hold(from(A) & a<Append>());
  const Request& request = settle({&A});
  wait(50ms);
  const Position stale = tip(A);
  const auto cut = drop(touching(A));
  drop(once(a<Fence>()));
  ASSERT_TRUE(answered(settle({&B}), kPromised));

  lift(cut);
  lift(late_writes);
  drop(touching(A));
  wait(kPromptly);
  EXPECT_GT(count(EventKind::refused, &B), 0);
  EXPECT_GT(count(EventKind::refused, &C), 0);
  EXPECT_EQ(recover(), "");
  EXPECT_FALSE(vm().lineage().leads_to(stale, vm().final_position()));
  EXPECT_TRUE(request.answered_at);
}

TEST_F(Fencing, AnEmptiedReplicaAnswersFirstDuringATakeover) {
  drop(touching(B));
  const Request& confirmed = settle({&A});
  ASSERT_TRUE(answered(confirmed, kPromptly));
  A.crash();
  C.wipe();
  C.start();
  world.network.heal();
  const auto slow = hold(from(A));
  A.start();
  wait(5s);
  EXPECT_EQ(count(EventKind::resumed), 0);

  lift(slow);
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_TRUE(answered_again(confirmed));
  EXPECT_EQ(recover(), "");
}

TEST_F(Fencing, OneBackupIsWipedThePrimaryDiesAndTheOtherBackupIsBehind) {
  const auto cut = drop(touching(C));
  ASSERT_TRUE(answered(settle({&A}), kPromptly));
  B.wipe();
  A.lose_power();
  B.start();
  lift(cut);
  EXPECT_FALSE(answered(settle(), 10s));
  EXPECT_EQ(count(EventKind::resumed), 0);
  EXPECT_NE(C.node().report().replicas.at(0).waiting, "");
  EXPECT_EQ(recover(), "");
}

TEST_F(Fencing, OneSyncFailsAndTheNextWouldSucceed) {
  B.disk.files->fail_next_sync();
  const Position before = tip(B);
  size_t acknowledgements = 0;
  drop([&](const Packet& packet) {
    const Appended* appended = packet.as<Appended>();
    acknowledgements += packet.from == B.index && appended != nullptr && appended->durable > before.number;
    return false;
  });
  for (int i = 0; i < 10; ++i) {
    EXPECT_TRUE(answered(settle({&A}), kPromptly));
    wait(300ms);
  }
  EXPECT_TRUE(B.disk_failed());
  EXPECT_EQ(acknowledgements, 0);
  EXPECT_EQ(recover(), "");
}

TEST_F(Fencing, TheSwapOfMembersTimesOutAndThenLandsLate) {
  const Member old_member = *vm().record().member_on(C.name);
  bool swapping = false;
  world.leases.rule = [&](const HostId&, const Entry& proposed) {
    const auto record = decode_record({proposed.key, proposed.value, 1});
    swapping |= record && record->member_on(D.name) != nullptr;
    return swapping ? Fate::hold : Fate::pass;
  };
  operate.set_hosts("vm", {A.name, B.name, D.name});
  ASSERT_TRUE(within(kPromised, [&] { return swapping; }));

  drop(touching(B) | touching(D));
  const Request& request = settle({&A});
  EXPECT_FALSE(answered(request, 4s));
  world.leases.release();
  ASSERT_NE(vm().record().member_on(D.name), nullptr);
  EXPECT_FALSE(answered(request, 4s));
  EXPECT_TRUE(vm().intact(old_member));
  EXPECT_EQ(recover(), "");
}

TEST_F(Fencing, AChangeThatTimedOutDoesNotLandAfterAContraryOneThatChangedNothing) {
  const auto set_running = [&](bool run) {
    const auto change = [run](VmRecord record) { return record.goal.run = run, record.goal; };
    std::optional<bool> made;
    D.node().change_goal(
        "vm", change, [&](const Result<VmRecord>& now) { made = now.has_value(); }, true);
    EXPECT_TRUE(within(10s, [&] { return made.has_value(); }));
    return made == true;
  };
  world.leases.rule = [](const HostId&, const Entry& proposed) {
    const auto record = decode_record({proposed.key, proposed.value, 1});
    return record && !record->goal.run ? Fate::hold : Fate::pass;
  };
  ASSERT_FALSE(set_running(false));
  ASSERT_TRUE(set_running(true));
  world.leases.release();
  EXPECT_TRUE(vm().record().goal.run);
}

TEST_F(Fencing, AChangeWhoseConditionFailsIsNotConfirmedThoughItChangesNothing) {
  const auto fence_if = [&](Entry condition) {
    std::optional<bool> made;
    D.node().change_goal(
        "vm", [](const VmRecord& record) { return record.goal; },
        [&](const Result<VmRecord>& now) { made = now.has_value(); }, true, {std::move(condition)});
    EXPECT_TRUE(within(10s, [&] { return made.has_value(); }));
    return made == true;
  };
  const Revision before = vm().record().revision;
  EXPECT_FALSE(fence_if({.key = "/keel/missing", .revision = 1}));
  EXPECT_EQ(vm().record().revision, before);
  EXPECT_TRUE(fence_if({.key = "/keel/missing"}));
  EXPECT_GT(vm().record().revision, before);
}

TEST_F(Fencing, TheBankIsRestoredToAnEarlierState) {
  const size_t backup = world.bank.log().size();
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(answered(settle(), kPromptly));
  world.bank.restore(backup);
  clients.excuse("vm");
  EXPECT_FALSE(answered(settle(), kPromised));
  EXPECT_EQ(status().state, VmState::halted);
  EXPECT_NE(status().reason, "");
  EXPECT_EQ(running_on(), nullptr);
  EXPECT_EQ(applied_at_bank(), 1);
}

// Two things at once are more than Keel can survive, and still nothing is paid twice.
TEST_F(Fencing, TwoDisksArePutBackAndTheThirdIsBehind) {
  const auto cut = drop(touching(C));
  const std::array copies{A.disk.files->copy(), B.disk.files->copy()};
  ASSERT_TRUE(answered(settle({&A}), kPromptly));
  vm().doomed = true;
  for (Host* host : {&A, &B}) host->put_back(copies.at(host->index), true);
  lift(cut);
  world.heal();

  clients.excuse("vm");
  EXPECT_FALSE(answered(settle(), 5s));
  EXPECT_EQ(status().state, VmState::halted);
  EXPECT_NE(status().reason, "");
  EXPECT_EQ(applied_at_bank(), 2);
}

}  // namespace
}  // namespace keel::sim
