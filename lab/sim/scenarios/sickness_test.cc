// Hosts that are sick but still beat, and troubles that only look like that.
#include "protocol/timing.h"
#include "sim/scenarios/scenario.h"
#include "sim/spares.h"

namespace keel::sim {
namespace {

class Sickness : public Scenario {
 protected:
  using Scenario::Scenario;

  static void hang_disk(Host& host) { host.disk.set_latency(1h); }
  bool is_member(const Host& host) { return vm().record().member_on(host.name) != nullptr; }
};

TEST_F(Sickness, APrimaryCutFromTheBankLetsGoInTime) {
  world.bank.cut_off = {A.name};
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, APrimaryCutFromTheBankAndTheLeaseStoreLetsGoInTime) {
  world.bank.cut_off = world.leases.cut_off = {A.name};
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, NorDoesItWaitForAnHeirThatIsCutFromTheLeaseStoreToo) {
  for (int round = 0; round < 4; ++round) {
    Host& sick = holder();
    Host& backup = world.hosts[(sick.index + 1 + round % 2) % kReplicas];
    world.bank.cut_off = {sick.name};
    world.leases.cut_off = {sick.name, backup.name};
    EXPECT_TRUE(answered(settle({&backup}), kPromised)) << round;
    ASSERT_EQ(recover(), "");
    wait(3s);
  }
}

TEST_F(Sickness, APrimaryCutFromTheLeaseStoreCanBeMoved) {
  world.leases.cut_off = {A.name};
  B.node().change_goal(
      "vm",
      [&](const VmRecord& record) -> Result<Goal> {
        Goal goal = record.goal;
        goal.primary = B.name;
        return goal;
      },
      [](const auto&) {});
  EXPECT_TRUE(within(kPromised, [&] { return running_on() == &B; }));
  EXPECT_EQ(recover(), "");
}

// The case stop-is-not-heard, which the tester `record`, a model, found.
TEST_F(Sickness, APrimaryHearsOfAStopFromAHostThatIsCutFromIt) {
  drop((from(A) & to(D)) | (from(D) & to(A)));
  D.node().change_goal(
      "vm", [](VmRecord record) { return record.goal.run = false, record.goal; }, [](const auto&) {});
  EXPECT_TRUE(within(kPromised, [&] { return running_on() == nullptr; }));
}

TEST_F(Sickness, APrimaryThatNoHostCouldRelieveKeepsItsGuest) {
  world.leases.down = true;
  world.bank.cut_off = {A.name};
  settle();
  wait(10s);
  EXPECT_EQ(count(EventKind::handing_over) + count(EventKind::deposed), 0);
  EXPECT_EQ(running_on(), &A);
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, ABankThatIsDownForAllMovesNothing) {
  for (Duration outage = 300ms; outage < 9s; outage += 700ms) {
    world.bank.down = true;
    const Request& request = settle();
    wait(outage);
    world.bank.down = false;
    EXPECT_TRUE(answered(request, 10s));
  }
  EXPECT_EQ(generation(), 1);
}

TEST_F(Sickness, APrimaryWithAHungDiskAndOneBackupInReachLetsGoInTime) {
  hang_disk(A);
  drop((from(A) & to(B)) | (from(B) & to(A)));
  EXPECT_TRUE(answered(settle({&C}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, AQuietVmIsNotProtectedByAHungDisk) {
  hang_disk(C);
  wait(4s);
  EXPECT_FALSE(status().fully_protected);
  EXPECT_FALSE(C.node().report().may_hold_still);
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, AQuietVmLeavesAHungDisk) {
  hang_disk(A);
  EXPECT_TRUE(within(6s, [&] { return running_on() == &B || running_on() == &C; }));
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, DisksThatAreAllSlowAreNotStalled) {
  choose_spares(world, "vm");
  for (Host& host : world.hosts) host.disk.set_latency(300ms);
  for (int i = 0; i < 20; ++i) {
    EXPECT_TRUE(answered(settle(), 20s));
    for (Host& host : world.hosts) EXPECT_FALSE(host.node().report().disk_stalled);
  }
  EXPECT_EQ(generation(), 1);
}

class BadLink : public Sickness, public testing::WithParamInterface<Impairment> {
 protected:
  // It fills a packet, as most real requests' checkpoints do.
  const Request& pay() { return settle({&B, &C}, 4); }
};
INSTANTIATE_TEST_SUITE_P(Each, BadLink,
                         testing::Values(Impairment{.delay = 400ms}, Impairment{.delay = 700ms},
                                         Impairment{.loss = 0.35}, Impairment{.largest = 1500},
                                         Impairment{.loss = 0.54}, Impairment{.loss = 0.73}));

TEST_P(BadLink, ThePrimaryLetsGoInTimeAndOnce) {
  world.network.impair(A.index, GetParam());
  for (int i = 0; i < 10; ++i, wait(1s)) ASSERT_TRUE(answered(pay(), kPromised)) << i;
  EXPECT_NE(running_on(), &A);
  EXPECT_EQ(count(EventKind::resumed), 1);
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, ADistantPrimaryThatAloneReachesTheBankKeepsItsVm) {
  world.bank.cut_off = {B.name, C.name, D.name, E.name};
  world.network.impair(A.index, {.delay = 150ms});
  for (int i = 0; i < 10; ++i, wait(1s)) ASSERT_TRUE(answered(settle({&A}), kPromised)) << i;
  EXPECT_EQ(generation(), 1);
}

TEST_P(BadLink, ABackupMovesNothing) {
  world.network.impair(C.index, GetParam());
  for (int i = 0; i < 10; ++i, wait(1s)) ASSERT_TRUE(answered(settle({&B}, 4), kPromptly)) << i;
  EXPECT_EQ(generation(), 1);
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, AQuietPrimaryWhoseLargePacketsVanishLetsGo) {
  world.network.impair(A.index, {.largest = 1500});
  EXPECT_TRUE(within(kPromised, [&] { return running_on() == &B || running_on() == &C; }));
  EXPECT_EQ(recover(), "");
}

// What gets through is enough for the primary to go on hearing its backups, but none of it is an answer.
TEST_F(Sickness, APrimaryThatHearsNoAnswersStopsRenewing) {
  drop(to(A) & (a<HeartbeatAnswer>() | a<Promise>()));
  const Duration began = world.sim.now();
  while (running_on() != &B && running_on() != &C && world.sim.now() < began + kPromised) {
    for (Host* backup : {&B, &C}) settle({backup});
    wait(200ms);
  }
  EXPECT_TRUE(running_on() == &B || running_on() == &C);
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, APrimaryThatLetsGoNeedsOnlyOneOfItsInvitationsToArrive) {
  for (size_t round = 0; round < 4; ++round) {
    Host& sick = holder();
    drop(a<Handover>() & to(world.hosts[(sick.index + 1 + round % 2) % kReplicas]));
    world.network.impair(sick.index, {.largest = 1500});
    ASSERT_EQ(await(EventKind::deposed), &sick);
    EXPECT_NE(await(EventKind::resumed, kPromptly), nullptr) << round;
    ASSERT_EQ(recover(), "");
    wait(5s);
  }
}

TEST_F(Sickness, APrimaryThatIsAboutToLetGoAsksForNoLongLease) {
  Duration last_asked{};
  drop([&](const Packet& packet) {
    const auto* heartbeat = packet.as<Heartbeat>();
    if (heartbeat != nullptr && packet.to == B.index && !heartbeat->renewals.empty())
      last_asked = heartbeat->wanted;
    return false;
  });
  // Without each other's beats, the backups cannot find it sick first.
  drop(a<Beat>() & touching(B) & touching(C));
  // A link that slows by steps gives the lease time to grow.
  for (const Duration delay : {40ms, 80ms, 110ms, 200ms}) {
    wait(500ms);
    world.network.impair(A.index, {.delay = delay});
  }
  ASSERT_EQ(await(EventKind::deposed), &A);
  EXPECT_EQ(last_asked, timing::kLease);
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, AClaimantThatStoodBackClaimsAgainIfThePrimaryGivesUpToo) {
  wait(6s);  // The lease is then short.
  const auto away = hold(touching(A));
  world.leases.latency = 50ms;
  ASSERT_TRUE(within(kPromised, [&] { return generation() == 2; }));
  // The claimant hears the primary again before it hears that it has won. But the primary gets no lease.
  drop(to(A) & (a<HeartbeatAnswer>() | a<Promise>() | a<Beat>()));
  lift(away);
  ASSERT_NE(await(EventKind::claim_lost, kPromptly), nullptr);
  EXPECT_NE(await(EventKind::resumed, 700ms), nullptr);
  EXPECT_NE(&holder(), &A);
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, AClientsRepeatsBringOneReplyOverASlowLink) {
  size_t replies = 0;
  drop([&](const Packet& packet) { return replies += packet.as<Submitted>() != nullptr ? 1 : 0, false; });
  const auto jam = hold(from(A) & to(D) & on_data_lane());
  clients.patience = 200ms;
  const Request& request = settle({&D});
  wait(2s);
  EXPECT_EQ(replies, 1);
  lift(jam);
  EXPECT_TRUE(answered(request, kPromptly));
  EXPECT_GE(world.sim.counters[Sight::answers_repeated], 9);
}

TEST_F(Sickness, ARepeatStillMakesUpForALostRequest) {
  drop(once(a<Submit>()));
  clients.patience = 100ms;
  EXPECT_TRUE(answered(settle({&B}), kPromptly));
}

TEST_F(Sickness, APrimaryThatMissedItsDeletionRefusesNothingForTheNextVmOfItsName) {
  const VmId old = vm().record().id;
  world.leases.cut_off = {A.name};
  const auto away = drop(touching(A));
  D.node().change_goal(
      "vm", [](VmRecord record) { return record.goal.deleted = true, record.goal; }, [](const auto&) {});
  ASSERT_TRUE(within(kPromptly, [&] { return vm().record().goal.deleted; }));
  operate.create("vm", {32, 32}, {B.name, C.name, D.name});
  ASSERT_TRUE(within(kPromised, [&] { return vm().record().id != old; }));
  const Request& request = settle({&A});
  wait(kPromptly);
  lift(away);
  EXPECT_TRUE(answered(request, kPromised));
}

TEST_F(Sickness, ABackupsFirstAnswerSaysWhichOutletsItReaches) {
  std::optional<size_t> reached;
  bool asked = false;
  drop([&](const Packet& packet) {
    if (const auto* heartbeat = packet.as<Heartbeat>(); heartbeat != nullptr && packet.to == B.index)
      asked = asked || heartbeat->check_outlet;
    const auto* answer = packet.as<HeartbeatAnswer>();
    if (answer != nullptr && asked && !reached && packet.from == B.index)
      reached = answer->reachable_outlets.size();
    return false;
  });
  wait(2s);
  world.network.impair(A.index, {.largest = 1500});
  ASSERT_TRUE(within(kPromised, [&] { return reached.has_value(); }));
  EXPECT_GT(*reached, 0);
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, BackupsAreInTouchBeforeTheyNeedEachOther) {
  std::set<size_t> senders;
  drop([&](const Packet& packet) {
    if (packet.as<DataProbe>() != nullptr && packet.from + packet.to == B.index + C.index)
      senders.insert(packet.from);
    return false;
  });
  wait(11s);
  EXPECT_EQ(senders, (std::set{B.index, C.index}));
  EXPECT_EQ(recover(), "");
}

// One request makes a checkpoint of about 1 MiB.
class LargeWrites : public Scenario {
 protected:
  LargeWrites() : Scenario({.habits = {.places = 4096}, .store = {.scrub_bytes_per_s = 0}}, {4096, 4096}) {}

  const Request& write_much() { return settle({&B}, 250); }
};

TEST_F(LargeWrites, APrimaryLeavesALinkThatIsTooNarrowForThem) {
  world.network.cap(A.index, 1 * MiB);
  EXPECT_TRUE(answered(settle({&B}, 1500), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(LargeWrites, LinksThatAreAllAsNarrowMoveNothing) {
  for (Host& host : world.hosts) world.network.cap(host.index, 512 * KiB);
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(answered(write_much(), 30s));
  EXPECT_EQ(generation(), 1);
  EXPECT_EQ(recover(), "");
}

// The case a-slow-backup-falls-behind-and-the-failover-waits, which the tester `distance`, a model, found.
TEST_F(LargeWrites, NotYetASlowBackupWithoutASpareIsNotLeftBehind) {
  C.disk.queue = std::make_shared<DiskQueue>(DiskQueue{512 * KiB});
  for (const Duration end = world.sim.now() + 30s; world.sim.now() < end;) answered(settle({&B}, 50), 30s);
  A.lose_power();
  EXPECT_NOT_YET(answered(settle({&B}), kPromised));
}

class SmallLog : public Scenario {
 protected:
  SmallLog() : Scenario(setup(), {4096, 4096}) {}

  static sim::Setup setup() {
    sim::Setup small{.habits = {.places = 4096}, .store = {.scrub_bytes_per_s = 0}};
    small.node.retained_bytes = 1 * MiB;
    return small;
  }
};

TEST_F(SmallLog, AVerySlowBackupHoldsUpNoAnswerForLong) {
  world.network.impair(C.index, {.delay = 2s});
  // It is always taking one of these, so it never counts as stalled.
  for (int i = 0; i < 100; ++i, wait(100ms)) ASSERT_TRUE(answered(settle({&B}), kPromised)) << i;
  // More than the guest may be ahead of it.
  EXPECT_TRUE(answered(settle({&B}, 140), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, APrimaryOnASlowLinkKeepsItsVmIfTheLeaseStoreHasJustStopped) {
  world.leases.down = true;
  world.network.impair(A.index, {.delay = 300ms});
  wait(3s);
  world.network.heal();
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_EQ(count(EventKind::deposed), 0);
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, OrIfItTakesNoWrites) {
  world.leases.rule = [](const HostId&, const Entry&) { return Fate::drop; };
  world.network.impair(A.index, {.delay = 300ms});
  wait(3s);
  world.network.heal();
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_EQ(count(EventKind::deposed), 0);
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, ADistantHostThatAloneReachesTheBankGetsTheVm) {
  world.bank.cut_off = {A.name, C.name, D.name, E.name};
  for (const Duration delay : {220ms, 300ms}) {
    world.network.impair(B.index, {.delay = delay});
    wait(2s);
    EXPECT_TRUE(answered(settle({&B}), 10s));
    EXPECT_EQ(running_on(), &B);
    world.network.heal();
    wait(2s);
    operate.move("vm", A.name);
    ASSERT_TRUE(within(kPromised, [&] { return running_on() == &A; }));
  }
  EXPECT_EQ(generation(), 5);
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, NotYetAVmOutlivesALeaseStoreThatStopsJustAsItsPrimaryLetsGo) {
  world.network.impair(A.index, {.largest = 1500});
  ASSERT_TRUE(within(kPromised, [&] { return count(EventKind::deposed) > 0; }));
  world.leases.down = true;
  world.network.heal();
  EXPECT_NOT_YET(answered(settle({&B}), kPromised));
}

TEST_F(LargeWrites, AFailoverDoesNotWaitForABackupThatHasJustSlowed) {
  choose_spares(world, "vm");
  C.disk.queue = std::make_shared<DiskQueue>(DiskQueue{512 * KiB});
  for (int i = 0; i < 6; ++i) answered(write_much(), kPromised);
  A.lose_power();
  EXPECT_TRUE(answered(settle({&B}), kPromised));
}

TEST_F(LargeWrites, NorDoesItIfEveryCheckpointHasAnOutput) {
  choose_spares(world, "vm");
  C.disk.queue = std::make_shared<DiskQueue>(DiskQueue{512 * KiB});
  for (const Duration end = world.sim.now() + 300ms; world.sim.now() < end;)
    ASSERT_TRUE(answered(clients.send("vm", {.pages = 24}, {&B}), kPromised));
  A.lose_power();
  EXPECT_TRUE(answered(settle({&B}), kPromised));
}

TEST_F(LargeWrites, ASpareIsFilledWhileASlowBackupStoresItsPromise) {
  choose_spares(world, "vm");
  for (int i = 0; i < 12; ++i) ASSERT_TRUE(answered(write_much(), kPromised));
  wait(6s);
  C.disk.queue = std::make_shared<DiskQueue>(DiskQueue{64 * KiB, world.sim.now() + 2300ms});
  drop(from(A) & to(C) & a<Append>());
  ASSERT_TRUE(answered(write_much(), kPromptly));
  world.network.cap(B.index, 6 * MiB);  // A copy takes about as long as that promise.
  A.lose_power();
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(LargeWrites, NotYetAFailoverDoesNotWaitForWhatASlowDiskHasBegunToWrite) {
  choose_spares(world, "vm");
  wait(1s);
  C.disk.queue = std::make_shared<DiskQueue>(DiskQueue{512 * KiB, world.sim.now() + 4s});  // That is 2 MiB.
  A.lose_power();
  const Request& request = settle({&B});
  ASSERT_TRUE(answered(request, 6s));
  EXPECT_NOT_YET(request.took() < kPromised);
}

TEST_F(LargeWrites, NotYetAFailoverDoesNotWaitForACopy) {
  choose_spares(world, "vm");
  for (int i = 0; i < 12; ++i) answered(write_much(), kPromised);
  for (Host& host : world.hosts) world.network.cap(host.index, 1 * MiB);
  C.lose_power();
  ASSERT_TRUE(within(kPromised, [&] { return vm().record().member_on(D.name) != nullptr; }));
  A.lose_power();
  const Request& request = settle({&B});
  ASSERT_TRUE(answered(request, 60s));
  EXPECT_NOT_YET(request.took() < kPromised);
}

TEST_F(LargeWrites, APrimaryLeavesANarrowLinkWhileTheLeaseStoreIsSlow) {
  world.leases.latency = 1s;
  wait(2s);
  world.network.cap(A.index, 64 * KiB);
  EXPECT_TRUE(answered(write_much(), kPromised + 2 * world.leases.latency));
}

TEST_F(Sickness, AMemberCountsAgainThoughTheFateOfItsMarkIsUnknown) {
  world.leases.rule = [&](const HostId&, const Entry& proposed) {
    const auto record = decode_record({proposed.key, proposed.value, 1});
    if (record && std::ranges::any_of(record->members, &Member::out)) world.leases.down = true;
    return world.leases.down ? Fate::drop : Fate::pass;
  };
  const auto away = drop(touching(C));
  ASSERT_TRUE(within(kPromised, [&] { return world.leases.down; }));
  lift(away);
  wait(3s);
  B.lose_power();
  EXPECT_TRUE(answered(settle({&A}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, NotYetAVmOutlivesItsPrimaryAndAMemberThatIsJustJoining) {
  world.leases.rule = [&](const HostId&, const Entry& proposed) {
    const auto record = decode_record({proposed.key, proposed.value, 1});
    if (!record || record->member_on(D.name) == nullptr) return Fate::pass;
    world.sim.after(0ns, [&] { A.lose_power(), D.lose_power(); });
    return Fate::drop;
  };
  operate.set_hosts("vm", {A.name, B.name, D.name});
  ASSERT_TRUE(within(10s, [&] { return !D.up(); }));
  EXPECT_NOT_YET(answered(settle({&B}), kPromised));
}

TEST_F(Sickness, AFailoverComesThoughOneBackupIsVeryDistant) {
  world.network.impair(C.index, {.delay = 400ms});
  wait(2s);
  A.lose_power();
  EXPECT_TRUE(answered(settle({&B}), 20s));
}

TEST_F(Sickness, NotYetAFailoverIsInTimeThoughOneBackupIsVeryDistant) {
  world.network.impair(C.index, {.delay = 400ms});
  wait(2s);
  A.lose_power();
  EXPECT_NOT_YET(answered(settle({&B}), kPromised));
}

TEST_F(Sickness, NotYetAFailoverComesThoughNoLeaseCouldSpanTheWayToOneBackup) {
  world.network.impair(C.index, {.delay = 800ms});
  wait(2s);
  A.lose_power();
  EXPECT_NOT_YET(answered(settle({&B}), 60s));
}

// The parameter picks which backup is distant, as either may be the first to claim.
class DistantBackup : public Sickness, public testing::WithParamInterface<bool> {
 protected:
  void lose_primary(Duration each_way) {
    world.network.impair(distant.index, {.delay = each_way});
    wait(6s);  // The leases then have their usual lengths.
    A.lose_power();
  }

  Host& near = GetParam() ? B : C;
  Host& distant = GetParam() ? C : B;
};
INSTANTIATE_TEST_SUITE_P(Each, DistantBackup, testing::Bool());

TEST_P(DistantBackup, APaymentIsInTimeOverARoundTripOf400Ms) {
  lose_primary(200ms);
  EXPECT_TRUE(answered(settle({&near}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_P(DistantBackup, TheGuestResumesInTimeOverARoundTripOf700Ms) {
  lose_primary(350ms);
  EXPECT_TRUE(within(kPromised, [&] { return running_on() == &near; }));
  EXPECT_EQ(recover(), "");
}

// It now agrees to a takeover while its grant still runs, and the guest with it. The audit looks for two.
TEST_P(DistantBackup, APrimaryThatIsOnlyCutOffHasStoppedByThen) {
  world.network.impair(distant.index, {.delay = 350ms});
  wait(6s);
  drop(from(A));
  ASSERT_TRUE(within(kPromised, [&] { return count(EventKind::suspected, &distant) > 0; }));
  world.network.impair(distant.index, {});
  EXPECT_TRUE(answered(settle({&near}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_P(DistantBackup, ItCarriesTheVmAloneWhenTheOtherDies) {
  world.network.impair(distant.index, {.delay = 350ms});
  wait(6s);
  near.lose_power();
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(answered(settle({&A}), kPromised));
  EXPECT_EQ(count(EventKind::paused), 0);
  EXPECT_EQ(generation(), 1);
}

TEST_P(DistantBackup, ADeadMemberIsReplacedBesideIt) {
  world.network.impair(distant.index, {.delay = 200ms});
  near.lose_power();
  operate.set_hosts("vm", {A.name, distant.name, D.name});
  EXPECT_TRUE(within(10s, [&] { return is_member(D); }));
  EXPECT_EQ(recover(), "");
}

TEST_P(DistantBackup, ASpareGrantsTheLeaseThatCouldNotSpanTheWayToIt) {
  choose_spares(world, "vm");
  wait(1s);
  drop(from(A) & (to(D) | to(E)));  // Or it would have called one in itself.
  lose_primary(800ms);
  EXPECT_TRUE(answered(settle({&near}), 10s));
  EXPECT_TRUE(answered(settle({&near}), kPromptly));
  EXPECT_EQ(recover(), "");
}

TEST_P(DistantBackup, AlsoIfThePrimaryDiesAsTheLinkSlows) {
  choose_spares(world, "vm");
  wait(6s);
  world.network.impair(distant.index, {.delay = 800ms});
  A.lose_power();
  EXPECT_TRUE(answered(settle({&near}), 10s));
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, LinksThatAllLosePacketsMoveNothing) {
  for (Host& host : world.hosts) world.network.impair(host.index, {.loss = 0.08});
  for (int i = 0; i < 300; ++i, wait(100ms)) settle({&B});
  EXPECT_EQ(count(EventKind::deposed), 0);
  EXPECT_EQ(recover(), "");
}

TEST_F(Sickness, LinksThatAreAllSlowMoveNothing) {
  for (Duration delay = 20ms; delay < 320ms; delay += 10ms, wait(500ms)) {
    world.network.weather.delay = delay;
    settle();
  }
  wait(5s);
  EXPECT_EQ(generation(), 1);
}

// The parameter is the delay each way, in ms. It comes without warning, when leases are at their shortest.
class SuddenCongestion : public Sickness, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Each, SuddenCongestion,
                         testing::Values(50, 140, 200, 300, 400, 500, 600, 900, 2000));

TEST_P(SuddenCongestion, MovesNothing) {
  const Weather usual = world.network.weather;
  for (const Duration lasting : {700ms, 1300ms, 2000ms, 8000ms}) {
    wait(40s);
    world.network.weather.delay = GetParam() * 1ms;
    for (const Duration end = world.sim.now() + lasting; world.sim.now() < end; wait(100ms)) settle({&A});
    world.network.weather = usual;
    EXPECT_TRUE(answered(settle({&A}), 10s));
    wait(3s);
    ASSERT_EQ(count(EventKind::resumed), 0) << to_ms(lasting);
  }
}

TEST_F(Sickness, DataThatStopsForAllMovesNothing) {
  for (Duration outage = 100ms; outage < 700ms; outage += 100ms, wait(1s)) {
    const auto stopped = hold(on_data_lane());
    settle();
    wait(outage);
    lift(stopped);
  }
  EXPECT_EQ(generation(), 1);
}

class SicknessUnderControl : public Sickness {
 protected:
  SicknessUnderControl() : Sickness({.racks = 5, .controller = true}) {}

  void SetUp() override {
    Sickness::SetUp();
    wait(5s);
  }

  // For a controller that is about to be lost. Any host may have won the election, and it could be the spare.
  void keep_replicas_off(Host& controller) {
    operate.drain(controller, false);
    wait(5s);
    ASSERT_TRUE(controller.control().leading());
  }

  bool protected_within(Duration limit, const Host& without) {
    return world.poll_until([&] { return !is_member(without) && status().fully_protected; }, limit);
  }
};

TEST_F(SicknessUnderControl, AHostWithAHungDiskIsNoSpareAndGetsNoNewVm) {
  Host& spare = world.host(vm().record().goal.spares.back().host);
  hang_disk(spare);
  wait(6s);
  launch("new", {});
  EXPECT_FALSE(vm("new").record().involves(spare.name));
  C.lose_power();
  EXPECT_TRUE(protected_within(kPromised, C));
}

TEST_F(SicknessUnderControl, ADrainPassesOverAHostCutFromTheBank) {
  for (Host* cut_off : {&B, &C}) {
    world.bank.cut_off = {cut_off->name};
    wait(4s);
    Host& drained = holder();
    operate.drain(drained, false);
    wait(5s);
    EXPECT_NE(running_on(), &drained);
    EXPECT_EQ(count(EventKind::resumed, cut_off), cut_off == &B ? 0 : 1);
    operate.end_drain(drained);
  }
}

TEST_F(SicknessUnderControl, ADrainAndAMoveThatTimedOutDoNotLandAfterContraryCommands) {
  int failed = 0, made = 0;
  const auto note = [&](const auto& result) { ++(result ? made : failed); };
  world.leases.rule = [](const HostId&, const Entry& proposed) {
    const auto record = decode_record({proposed.key, proposed.value, 1});
    const auto host = decode_host({proposed.key, proposed.value, 1});
    const bool is_late = (record && record->goal.primary) || (host && host->mode == HostMode::removing);
    return is_late ? Fate::hold : Fate::pass;
  };
  D.control().move("vm", B.name, note);
  D.control().drain(C.name, true, note);
  ASSERT_TRUE(within(10s, [&] { return failed == 2; }));
  D.control().move("vm", A.name, note);
  D.control().uncordon(C.name, note);
  ASSERT_TRUE(within(10s, [&] { return made == 2; }));
  world.leases.release();
  wait(5s);
  EXPECT_EQ(running_on(), &A);
  EXPECT_EQ(std::ranges::count(vm().record().goal.hosts, C.name), 1);
}

TEST_F(SicknessUnderControl, ADrainHandsNothingOverIfItWasEndedAsItReadTheVms) {
  std::optional<bool> went_on;
  C.freeze();  // So that the reading takes a while.
  D.control().drain(A.name, false, [&](const auto& progress) { went_on = progress.has_value(); });
  wait(100ms);
  B.control().uncordon(A.name, [](const auto&) {});
  ASSERT_TRUE(within(10s, [&] { return went_on.has_value(); }));
  EXPECT_EQ(went_on, false);
}

TEST_F(SicknessUnderControl, AMoveToThePrimaryIsNotDoneOnceAnotherHostHasTheVm) {
  world.network.impair(D.index, {.delay = 300ms});
  const auto stay = [&](VmRecord record) {
    if (record.holder == A.name) C.control().move("vm", B.name, [](const auto&) {});
    return record.goal.primary = A.name, record.goal;
  };
  HostId bound_for;
  const auto note = [&](const Result<VmRecord>& now) {
    bound_for = now.value().goal.primary.value_or(now->holder);
  };
  D.node().change_goal("vm", stay, note, true);
  ASSERT_TRUE(within(10s, [&] { return bound_for != HostId{}; }));
  EXPECT_EQ(bound_for, A.name);
}

TEST_F(SicknessUnderControl, ASecondLostBackupGetsAStandInToo) {
  for (Host* lost : {&B, &C}) {
    lost->lose_power();
    EXPECT_TRUE(protected_within(12s, *lost)) << lost->name.value;
  }
}

TEST_F(SicknessUnderControl, APrimaryWithoutTheLeaseStoreHandsOverOnceABackupMustBeReplaced) {
  world.leases.cut_off.insert(A.name);
  wait(10s);
  EXPECT_EQ(generation(), 1);
  C.lose_power();
  ASSERT_TRUE(
      within(world.setup.repair_after + 20s, [&] { return vm().record().member_on(C.name) == nullptr; }));
  EXPECT_EQ(&holder(), &B);
  EXPECT_EQ(generation(), 2);
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(SicknessUnderControl, AVmIsRepairedThoughNoMemberReachesBothTheLeaseStoreAndTheBank) {
  world.leases.cut_off = {A.name};
  world.bank.cut_off = {B.name};
  C.lose_power();
  EXPECT_TRUE(protected_within(world.setup.repair_after + 20s, C));
  EXPECT_TRUE(answered(settle({&A}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(SicknessUnderControl, AMemberThatWasMarkedThroughABackupCountsAgainOnItsReturn) {
  for (Host* spare : {&D, &E}) spare->lose_power();
  world.leases.cut_off = {A.name};
  world.bank.cut_off = {B.name, C.name};
  const auto away = drop(touching(C));
  const auto is_out = [&] { return vm().record().member_on(C.name)->out; };
  ASSERT_TRUE(within(20s, is_out));
  EXPECT_TRUE(answered(settle({&A}), kPromised));
  wait(5s);
  lift(away);
  EXPECT_TRUE(within(20s, [&] { return !is_out(); }));
  EXPECT_EQ(generation(), 1);
  EXPECT_TRUE(A.node().report().lacks_lease_store);
  world.leases.cut_off = {};
  EXPECT_TRUE(world.poll_until([&] { return !A.node().report().lacks_lease_store; }, 5s));
  EXPECT_EQ(recover(), "");
}

TEST_F(SicknessUnderControl, ARepairThroughABackupOutlastsTheLossOfEachWritesAnswer) {
  size_t lost = 0;
  const auto losses = drop([&](const Packet& packet) {
    return packet.as<StoreAnswer>() != nullptr && packet.as<StoreAnswer>()->done && ++lost > 0;
  });
  world.leases.cut_off = {A.name};
  world.bank.cut_off = {B.name};
  C.lose_power();
  EXPECT_TRUE(protected_within(world.setup.repair_after + 20s, C));
  EXPECT_GT(lost, 0);
  lift(losses);
  EXPECT_TRUE(answered(settle({&A}), kPromised));
  A.lose_power();
  EXPECT_EQ(recover(), "");
}

TEST_F(SicknessUnderControl, AControllerThatLacksReportsAnnouncesFewRecordsInOneTurn) {
  Host& controller = *std::ranges::find_if(world.hosts, [](Host& host) { return host.control().leading(); });
  std::vector<Host*> others{&A, &B, &C, &D, &E};
  std::erase(others, &controller);
  constexpr size_t kVms = 160;
  for (size_t i = 0; i < kVms; ++i)
    launch(fmt::format("vm{}", i), {others[0]->name, others[1]->name, others[2]->name});
  std::map<Duration, size_t> sent_at;
  size_t sent = 0;
  const auto late = drop([&](const Packet& packet) {
    if (packet.from == controller.index && packet.as<Announce>() != nullptr)
      ++sent, ++sent_at[world.sim.now()];
    return packet.as<Surveyed>() != nullptr && packet.as<Surveyed>()->host == others[0]->name;
  });
  wait(3s);
  lift(late);
  EXPECT_GE(sent, 2 * kVms);
  for (const auto& [time, count] : sent_at) EXPECT_LT(count, kVms);
}

TEST_F(SicknessUnderControl, AControllerCutFromAPrimaryMakesWay) {
  Host& controller = *std::ranges::find_if(world.hosts, [](Host& host) { return host.control().leading(); });
  // The controller has no part in the VM, and the lost host none in any other.
  const bool apart = !is_member(controller);
  if (!apart) launch("other", {D.name, E.name, (&controller == &A ? B : A).name});
  Host& primary = apart ? A : D;
  drop((from(primary) & to(controller)) | (from(controller) & to(primary)));
  (apart ? C : E).lose_power();
  EXPECT_TRUE(within(15s, [&] { return !controller.control().leading(); }));
}

TEST_F(SicknessUnderControl, ARepairComesThoughItNeedsTheHostThatTheControllerIsCutFrom) {
  Host& controller = *std::ranges::find_if(world.hosts, [](Host& host) { return host.control().leading(); });
  std::vector<Host*> others{&A, &B, &C, &D, &E};
  std::erase(others, &controller);
  launch("unheard", {others[0]->name, others[1]->name, others[2]->name});
  launch("needy", {others[1]->name, controller.name, others[2]->name});
  others[3]->disk.files->set_full(true);
  wait(5s);
  drop((from(*others[0]) & to(controller)) | (from(controller) & to(*others[0])));
  others[2]->lose_power();
  const auto replaced = [&] { return !vm("needy").record().involves(others[2]->name); };
  // The controller first allows time for its own repair.
  EXPECT_TRUE(world.poll_until(replaced, 2 * world.setup.repair_after + 40s));
}

TEST_F(SicknessUnderControl, ARepairIsNotLateForAChangeOfController) {
  Host& controller = *std::ranges::find_if(world.hosts, [](Host& host) { return host.control().leading(); });
  keep_replicas_off(controller);
  std::vector<Host*> others{&A, &B, &C, &D, &E};
  std::erase(others, &controller);
  launch("other", {others[0]->name, others[1]->name, others[2]->name});
  drop((from(*others[0]) & to(controller)) | (from(controller) & to(*others[0])));
  others[2]->lose_power();
  const auto replaced = [&] {
    return std::ranges::count(vm("other").record().goal.hosts, others[2]->name) == 0;
  };
  const auto has_left = [&] { return vm("other").record().member_on(others[2]->name) == nullptr; };
  EXPECT_TRUE(world.poll_until(replaced, world.setup.repair_after + 5s) && within(kPromised, has_left));
}

TEST_F(SicknessUnderControl, ANewControllerGivesAnAbsentHostJustTheRestOfItsTime) {
  Host& controller = *std::ranges::find_if(world.hosts, [](Host& host) { return host.control().leading(); });
  keep_replicas_off(controller);
  std::vector<Host*> others{&A, &B, &C, &D, &E};
  std::erase(others, &controller);
  launch("other", {others[0]->name, others[1]->name, others[3]->name});
  others[3]->lose_power();
  wait(5s);
  controller.lose_power();
  const auto replaced = [&] {
    return std::ranges::count(vm("other").record().goal.hosts, others[3]->name) == 0;
  };
  EXPECT_FALSE(world.poll_until(replaced, world.setup.repair_after - 8s));
  EXPECT_TRUE(world.poll_until(replaced, 8s));
}

TEST_F(SicknessUnderControl, AVmThatCannotBeRepairedKeepsNoControllerInOffice) {
  Host& controller = *std::ranges::find_if(world.hosts, [](Host& host) { return host.control().leading(); });
  std::vector<Host*> others{&E, &D, &C, &B, &A};
  std::erase(others, &controller);
  launch("unheard", {others[2]->name, others[3]->name, others[0]->name});
  for (Host* host : {others[2], others[3]}) host->disk.files->set_full(true);
  wait(5s);
  launch("stuck", {controller.name, others[0]->name, others[1]->name});
  drop(from(*others[2]) & to(controller) & a<Surveyed>());
  others[0]->lose_power();
  EXPECT_TRUE(within(world.setup.repair_after + 25s, [&] { return !controller.control().leading(); }));
}

TEST_F(SicknessUnderControl, ARepairGivesUpAHostThatThePrimaryCannotReach) {
  drop((from(A) & to(D)) | (from(D) & to(A)));
  C.lose_power();
  operate.set_hosts("vm", {A.name, B.name, D.name});
  EXPECT_TRUE(protected_within(15s, C));
  EXPECT_TRUE(is_member(E));
}

TEST_F(SicknessUnderControl, AMoveGivesUpAHostThatThePrimaryCannotReach) {
  for (Host* destination : {&B, &C, &D, &E}) {
    if (destination->control().leading()) continue;
    const auto cut = drop((from(A) & to(*destination)) | (from(*destination) & to(A)));
    wait(1s);
    Host& asked = destination == &B ? C : B;  // Either end of the cut would refuse at once.
    asked.run([&] { asked.control().move("vm", destination->name, [](const auto&) {}); });
    ASSERT_TRUE(within(1s, [&] { return vm().record().goal.primary.has_value(); }));
    EXPECT_TRUE(within(8s, [&] { return !vm().record().goal.primary; })) << destination->name.value;
    EXPECT_EQ(generation(), 1);
    lift(cut);
    wait(5s);
  }
}

TEST_F(SicknessUnderControl, AMoveGivesUpAHostThatThePrimaryCannotFence) {
  Host& destination = D.control().leading() ? E : D;
  // The controller goes on hearing both, even if it is on A.
  drop(((from(A) & to(destination)) | (from(destination) & to(A))) & (a<Fence>() | a<Promise>()));
  B.run([&] { B.control().move("vm", destination.name, [](const auto&) {}); });
  ASSERT_TRUE(within(1s, [&] { return vm().record().goal.primary.has_value(); }));
  EXPECT_TRUE(within(8s, [&] { return !vm().record().goal.primary; }));
  EXPECT_EQ(generation(), 1);
  EXPECT_EQ(recover(), "");
}

TEST_F(SicknessUnderControl, AControllerGivesUpAMoveToItselfIfThePrimaryCannotReachIt) {
  Host& controller = *std::ranges::find_if(world.hosts, [](Host& host) { return host.control().leading(); });
  std::vector<Host*> others{&A, &B, &C, &D, &E};
  std::erase(others, &controller);
  launch("other", {others[0]->name, others[1]->name, others[2]->name});
  drop((from(*others[0]) & to(controller)) | (from(controller) & to(*others[0])));
  others[3]->run([&] { others[3]->control().move("other", controller.name, [](const auto&) {}); });
  ASSERT_TRUE(within(1s, [&] { return vm("other").record().goal.primary.has_value(); }));
  EXPECT_TRUE(within(10s, [&] { return !vm("other").record().goal.primary; }));
}

TEST_F(SicknessUnderControl, ACreateGivesUpAHostThatThePrimaryCannotReach) {
  Host& cut_off = B.control().leading() ? C : B;
  Host& primary = D.control().leading() ? E : D;
  drop((from(primary) & to(cut_off)) | (from(cut_off) & to(primary)));
  launch("new", {primary.name, cut_off.name, A.name});
  EXPECT_FALSE(vm("new").record().involves(cut_off.name));
}

TEST_F(SicknessUnderControl, APrimaryThatNoControllerHearsHoldsUpNoOtherRepair) {
  Host& slow = A.control().leading() ? B : A;
  operate.move("vm", slow.name);
  launch("other", {C.name, E.name, D.name});
  wait(2s);
  drop(from(slow) & a<Surveyed>());
  D.lose_power();
  const auto replaced = [&] { return std::ranges::count(vm("other").record().goal.hosts, D.name) == 0; };
  EXPECT_TRUE(world.poll_until(replaced, world.setup.repair_after + 15s));
  EXPECT_EQ(running_on(), &slow);
}

}  // namespace
}  // namespace keel::sim
