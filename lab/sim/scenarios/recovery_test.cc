// What an operator does when more is lost than Keel survives by itself: docs/runbook.md.
#include "control/rebalance.h"
#include "control/rebuild.h"
#include "protocol/holder/import.h"
#include "protocol/records/salvage.h"
#include "sim/scenarios/scenario.h"
#include "storage/segments/layout.h"

namespace keel::sim {
namespace {

// A stand-in would avert many of these.
class Disaster : public Scenario {
 protected:
  explicit Disaster(uint64_t seed = 1)
      : Scenario({.seed = seed,
                  .controller = true,
                  .repair_after = 5s,
                  .stand_ins = false,
                  .keep_tombstones = 60s}) {}

  template <class T>
  Result<T> call(const std::function<void(Callback<T>)>& start) {
    const auto result = std::make_shared<std::optional<Result<T>>>();
    start([result](Result<T> got) { *result = std::move(got); });
    within(10s, [&] { return result->has_value(); });
    return result->value_or(fail(Errc::unknown, "no answer"));
  }

  Result<Salvage> plan() {
    const VmRecord record = vm().record();
    return call<Salvage>([&](const auto& done) {
      E.node().survey(record.hosts(), "vm", 1s,
                      [=](const auto& reports) { done(plan_salvage(record, reports)); });
    });
  }

  Result<VmRecord> force(Host& survivor) {
    vm().doomed = true;
    return call<VmRecord>([&](const auto& done) { survivor.node().force(vm().record(), done); });
  }

  void destroy(Host& first, Host& second) {
    for (Host* host : {&first, &second}) host->wipe();
    wait(2500ms);
  }

  bool becomes(VmState state) {
    return world.poll_until([&] { return status().state == state; }, 30s);
  }
};

TEST_F(Disaster, AMoveJustAfterAFailoverIsNotTakenForAnother) {
  A.crash();
  Host* successor = await(EventKind::resumed);
  Host& heir = successor == &B ? C : B;
  wait(50ms);
  const auto slow = hold(a<Handover>());
  successor->node().change_goal(
      "vm", [&](VmRecord record) { return record.goal.primary = heir.name, record.goal; },
      [](const auto&) {});
  ASSERT_NE(await(EventKind::guest_stopped), nullptr);
  wait(100ms);
  lift(slow);
  EXPECT_EQ(await(EventKind::resumed), &heir);
}

// As happens on an idle connection to a host that has restarted.
TEST_F(Disaster, OneLostAnswerDoesNotMakeAHostSeemLost) {
  B.lose_power();
  A.lose_power();
  A.start();
  wait(kPromptly);
  drop(once(a<Surveyed>() & from(A) & to(E)));
  EXPECT_FALSE(plan());
}

using Forced = Disaster;

TEST_F(Forced, ABackupGoesOnOnlyWhenTold) {
  const Request& before = settle();
  ASSERT_TRUE(answered(before, kPromptly));
  wait(kPromptly);
  destroy(A, B);
  const Request& during = settle({&C});
  EXPECT_FALSE(answered(during, 60s));
  const Salvage salvage = plan().value();
  EXPECT_EQ(salvage.survivor, C.name);
  EXPECT_FALSE(salvage.in_doubt);
  EXPECT_EQ(salvage.given_up.size(), 2);

  ASSERT_TRUE(force(C));
  EXPECT_TRUE(answered(during, 30s));
  EXPECT_TRUE(answered_again(before));
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(applied_at_bank(), 3);
}

TEST_F(Forced, IsRefusedWhileAMajorityLives) {
  EXPECT_EQ(plan().error().code, Errc::conflict);
  B.wipe();
  wait(2500ms);
  EXPECT_EQ(plan().error().code, Errc::conflict);
  for (Host* host : {&A, &C}) EXPECT_EQ(force(*host).error().code, Errc::conflict);
  EXPECT_EQ(generation(), 1);
}

// The audit fails if the swap leaves while one disk has it.
TEST_F(Forced, APrimaryKeepsItsUncommittedWorkAndSendsItOnceReplicated) {
  for (Host* host : {&B, &C, &D}) host->wipe();
  const Request& request = settle({&A});
  wait(2500ms);
  ASSERT_TRUE(force(A));
  EXPECT_FALSE(answered(request, 30s));
  EXPECT_EQ(applied_at_bank(), 1);
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(applied_at_bank(), 2);
}

// The two backups are a majority, so a commit does not wait for the primary's own disk.
TEST_F(Forced, APrimaryThatLostPowerCanLackACommit) {
  A.disk.set_latency(10s);
  ASSERT_TRUE(answered(settle({&A}), kPromptly));
  A.lose_power();
  A.disk.set_latency();
  A.start();
  destroy(B, C);
  EXPECT_FALSE(plan().value().in_doubt);
  ASSERT_TRUE(force(A));
  clients.excuse("vm");
  EXPECT_TRUE(becomes(VmState::halted));
  EXPECT_EQ(applied_at_bank(), 2);
}

TEST_F(Forced, ASurvivorThatIsBehindTheBankHalts) {
  const auto cut = drop(touching(C));
  ASSERT_TRUE(answered(settle({&A}), kPromptly));
  destroy(A, B);
  lift(cut);
  ASSERT_TRUE(force(C));
  clients.excuse("vm");
  settle();
  EXPECT_TRUE(becomes(VmState::halted));
  wait(5s);
  EXPECT_EQ(applied_at_bank(), 2);
}

// Otherwise a second recovery, or a rebuild of the lease store, could go back to the history that was given
// up.
TEST_F(Forced, AReplicaThatWasGivenUpVouchesForNothingUntilItIsCopied) {
  D.crash();
  E.crash();
  for (Host* host : {&A, &B}) host->lose_power();
  wait(2500ms);
  ASSERT_TRUE(force(C));
  const auto no_copy = drop(to(A) & (a<CopyBegin>() | a<Append>()));
  A.start();
  wait(kPromised);
  EXPECT_EQ(vm().replica(A.name).freshness(), Freshness{});
  lift(no_copy);
  EXPECT_EQ(recover(), "");
}

// A cut swap 2 and lost the VM before it was committed. The bank has another swap 2, so the counts agree, and
// the guest would be given the other's outcome. That must not happen after a crash in the recovery either.
class ForcedFromAFork : public Disaster, public testing::WithParamInterface<EventKind> {};

TEST_P(ForcedFromAFork, HaltsThoughTheCountsAgree) {
  clients.excuse("vm");
  const auto cut = drop(touching(A) & on_data_lane());
  settle({&A});
  wait(kPromptly);
  clients.abandon("vm");
  A.crash();
  lift(cut);
  ASSERT_TRUE(answered(settle({&B, &C}), kPromised));
  ASSERT_EQ(applied_at_bank(), 2);
  destroy(B, C);
  A.start();
  wait(2s);
  EXPECT_TRUE(plan().value().in_doubt);

  vm().doomed = true;
  A.node().force(vm().record(), [](const auto&) {});
  ASSERT_NE(await(GetParam(), 30s), nullptr);
  A.lose_power();
  A.start();
  EXPECT_TRUE(becomes(VmState::halted));
  EXPECT_EQ(applied_at_bank(), 2);
}

INSTANTIATE_TEST_SUITE_P(CrashAfter, ForcedFromAFork,
                         testing::Values(EventKind::claimed, EventKind::stamped, EventKind::resumed,
                                         EventKind::members_changing, EventKind::members_changed,
                                         EventKind::halted));

class ForcedBySeed : public Disaster, public testing::WithParamInterface<int> {
 protected:
  ForcedBySeed() : Disaster(GetParam()) {}
};

// They have committed far more than C, and with no spare host they must be taken back.
TEST_P(ForcedBySeed, TheDestroyedComeBackWithTheirLongerHistory) {
  D.crash();
  E.crash();
  const auto cut = drop(touching(C) & (touching(A) | touching(B)));
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(answered(clients.send("vm", {.pages = 3}, {&A}), kPromised));
  const bool restart = GetParam() % 2 == 0;
  for (Host* host : {&A, &B}) restart ? host->lose_power() : host->freeze();
  wait(2500ms);
  ASSERT_TRUE(force(C));
  wait(world.sim.random.spread(1ms, 3s));
  lift(cut);
  world.heal();
  EXPECT_TRUE(answered(settle({&C}), 30s));
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(applied_at_bank(), 2);
}

// It may halt. If it does not, the bank has no swap that the VM's history lacks, so none can be made again.
TEST_P(ForcedBySeed, ABusyVmLosesTwoReplicasAmidFailovers) {
  Random& random = world.sim.random;
  world.habits = {.stirs_every = random.spread(5ms, 500ms), .swaps = 0.5};
  operate.move("vm", B.name);  // A guest takes up new habits when it next starts.
  wait(1s);
  std::vector<Host*> hosts{&A, &B, &C};
  for (uint32_t step = random.between(0, 3); step > 0; --step) {
    const auto cut = drop(touching(*random.pick(hosts)));
    wait(random.spread(5ms, 3s));
    if (step > 1 || random.chance(0.3)) lift(cut);
  }
  // A long cut gets a member replaced.
  std::ranges::transform(vm().record().members, hosts.begin(),
                         [&](const Member& each) { return &world.host(each.host); });
  random.shuffle(hosts);
  for (Host* host : {hosts[0], hosts[1]}) random.chance(0.5) ? host->wipe() : host->freeze();
  world.network.heal();
  if (random.chance(0.3)) hosts[2]->lose_power();
  hosts[2]->start();
  wait(3s);
  // The survivor may have been in mid-copy.
  ASSERT_EQ(plan().has_value(), vm().replica(hosts[2]->name).freshness().whole);
  if (!plan()) return;
  ASSERT_TRUE(force(*hosts[2]));
  wait(random.spread(1ms, 5s));
  if (random.chance(0.3)) hosts[2]->lose_power();
  world.heal();
  ASSERT_TRUE(
      world.poll_until([&] { return status().stream_checked || status().state == VmState::halted; }, 60s));
  if (status().state == VmState::halted) return;
  EXPECT_EQ(recover(), "");
  for (const bank::AuditEntry& entry : world.bank.log()) {
    EXPECT_TRUE(entry.kind != bank::AuditKind::applied || vm().in_history(std::stoull(entry.value)));
  }
}

INSTANTIATE_TEST_SUITE_P(Each, ForcedBySeed, testing::Range(1, 41));

class Restored : public Disaster {
 protected:
  using Disaster::Disaster;

  void restore(const FakeLeaseStore::Snapshot& snapshot, const std::set<HostId>& lost = {}) {
    for (Host& host : world.hosts) host.lose_power();
    world.restore_lease_store(snapshot, true);
    for (Host& host : world.hosts) {
      if (!lost.contains(host.name)) host.start();
    }
    wait(3s);
  }

  Result<Rebuilt> rebuild(const std::set<HostId>& lost = {}) {
    Host& asked = world.any_host();
    return call<Rebuilt>([&](const auto& done) { asked.rebuild({.lost = lost}, done); });
  }
};

using Names = std::vector<std::string>;

TEST_F(Restored, VmsThatWereCreatedMovedOrDeletedSinceAreAsTheyWereLeft) {
  for (const char* name : {"deleted", "replaced"}) launch(name, {B.name, C.name, D.name});
  wait(1s);  // The operator would repeat a recent create.
  const auto snapshot = world.leases.snapshot();
  launch("created", {C.name, D.name, E.name});
  const VmId replaced = vm("replaced").record().id;
  operate.recreate("replaced");
  E.node().change_goal(
      "deleted", [](VmRecord record) { return record.goal.deleted = true, record.goal; }, [](const auto&) {});
  for (Host* host : {&D, &E}) {
    operate.move("vm", host->name);
    ASSERT_TRUE(world.poll_until([&] { return &holder() == host && world.unsettled(vm()).empty(); }, 20s));
    ASSERT_TRUE(answered(settle(), kPromised));
  }
  wait(5s);
  const uint64_t used = generation();

  restore(snapshot);
  const Request& waiting = settle();
  EXPECT_FALSE(answered(waiting, 10s));
  const Rebuilt rebuilt = rebuild().value();
  EXPECT_EQ(rebuilt.restored, Names{"vm"});
  EXPECT_EQ(rebuilt.found, (Names{"created", "replaced"}));
  EXPECT_EQ(rebuilt.gone, Names{"deleted"});
  EXPECT_TRUE(answered(waiting, kPromised));
  EXPECT_GT(generation(), used);
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(world.leases.get(vm_key("deleted")).revision, 0);
  EXPECT_NE(vm("replaced").record().id, replaced);
  ASSERT_TRUE(world.poll_until([&] { return world.fully_protected(vm("created")); }, 10s));
  EXPECT_EQ(world.status(vm("created").record())->state, VmState::stopped);
}

TEST_F(Restored, WaitsForEveryHostToAnswerOrBeGivenUp) {
  const auto snapshot = world.leases.snapshot();
  EXPECT_EQ(rebuild().error().code, Errc::conflict);
  EXPECT_TRUE(answered(settle({&A}), kPromptly));

  restore(snapshot, {A.name});
  EXPECT_EQ(rebuild().error().code, Errc::unavailable);
  EXPECT_EQ(rebuild({A.name, B.name}).error().code, Errc::conflict);
  ASSERT_TRUE(rebuild({A.name}));
  EXPECT_TRUE(answered(settle(), kPromised));
}

TEST_F(Restored, AHostThatSleepsFromOneRebuildToTheNextWritesItsRecordAgain) {
  const auto begin_rebuild = [&] {
    const Entry entry = world.leases.get(kSealKey);
    Seal seal = decode_seal(entry);
    seal.state = Seal::State::rebuilding;
    world.leases.swap(kSealKey, entry.revision, encode_seal(seal));
    wait(3s);
  };
  begin_rebuild();
  const std::string key = std::string(kHostKeyPrefix) + D.name.value;
  world.leases.swap(key, world.leases.get(key).revision, std::nullopt);
  begin_rebuild();
  EXPECT_NE(world.leases.get(key).revision, 0);
}

// Only A and B have the last commit, and D is about to take C's seat.
TEST_F(Restored, AnOldDiskBesideADamagedOneUndoesNoCommitWhileMembersChange) {
  const auto snapshot = world.leases.snapshot();
  bool proposed = false;
  world.leases.rule = [&](const HostId&, const Entry& entry) {
    const auto record = decode_record({entry.key, entry.value, 1});
    if (!record || record->member_on(D.name) == nullptr) return Fate::pass;
    proposed = true;
    return Fate::drop;
  };
  E.node().change_goal(
      "vm",
      [&](const VmRecord&) {
        return Goal{{A.name, B.name, D.name}};
      },
      [](const auto&) {});
  ASSERT_TRUE(within(10s, [&] { return proposed; }));
  wait(kPromptly);
  const auto old = B.disk.files->copy();
  const auto behind = drop((to(C) | to(D)) & a<Append>());
  ASSERT_TRUE(answered(clients.send("vm", {.pages = 1}, {&A}), kPromptly));
  A.lose_power();
  for (const char* root : storage::segments::kRootNames) ASSERT_TRUE(A.disk.files->remove(root));
  world.audit.rotten = A.name;
  A.replace_disk(A.disk.files->copy());
  B.put_back(old, true);
  world.leases.rule = nullptr;
  restore(snapshot);
  lift(behind);

  const size_t resumed = count(EventKind::resumed);
  EXPECT_EQ(rebuild().value().no_majority, Names{"vm"});
  wait(10s);
  EXPECT_EQ(count(EventKind::resumed), resumed);
  EXPECT_FALSE(rebuild()) << "`vm recover` would send the operator to another rebuild";
  const Result<Salvage> salvage = plan();
  ASSERT_TRUE(salvage) << salvage.error().message;
  clients.excuse("vm");
  ASSERT_TRUE(force(world.host(salvage->survivor)));
  EXPECT_TRUE(becomes(VmState::running));
}

class OvertakenRebuild : public Restored {
 protected:
  // E's rebuild then waits for D's answer, until the rule that this gives is lifted.
  FakeNetwork::RuleId begin_first_rebuild() {
    restore(world.leases.snapshot());
    const auto late = hold(from(D) & to(E) & [](const Packet& packet) {
      return packet.as<Surveyed>() != nullptr &&
             packet.as<Surveyed>()->report.trouble.ends_with("being rebuilt");
    });
    E.rebuild({}, [this](const Result<Rebuilt>& result) { first = result; });
    wait(1s);
    return late;
  }

  std::optional<Result<Rebuilt>> first;
};

TEST_F(OvertakenRebuild, StopsThoughTheStoreGoesBackToItsSeal) {
  const auto late = begin_first_rebuild();
  const auto midway = world.leases.snapshot();
  ASSERT_TRUE(call<Rebuilt>([&](const auto& done) { B.rebuild({}, done); }));
  ASSERT_TRUE(answered(settle(), kPromised));
  world.restore_lease_store(midway, false);
  lift(late);
  ASSERT_TRUE(within(10s, [&] { return first.has_value(); }));
  ASSERT_FALSE(*first);
  EXPECT_EQ(first->error().code, Errc::busy);
  ASSERT_TRUE(rebuild());
  EXPECT_TRUE(answered(settle(), kPromised));
}

// A host that starts during a rebuild has no life, before the other rebuild and after it.
TEST_F(OvertakenRebuild, StopsThoughTheHostsThatMovedOnHaveRestarted) {
  const auto late = begin_first_rebuild();
  const auto midway = world.leases.snapshot();
  world.leases.cut_off.insert({D.name, E.name});
  ASSERT_TRUE(call<Rebuilt>([&](const auto& done) { B.rebuild({}, done); }));
  ASSERT_TRUE(answered(settle({&A}), kPromised));
  for (Host* host : {&A, &B, &C}) host->lose_power();
  world.restore_lease_store(midway, false);
  world.leases.heal();
  for (Host* host : {&A, &B, &C}) host->start();
  wait(500ms);
  ASSERT_FALSE(first);
  lift(late);
  ASSERT_TRUE(within(10s, [&] { return first.has_value(); }));
  ASSERT_FALSE(*first);
  EXPECT_NE(first->error().message.find("has not held still"), std::string::npos);
  ASSERT_TRUE(rebuild());
  EXPECT_TRUE(answered(settle(), kPromised));
}

TEST_F(OvertakenRebuild, FailsIfThatHappensAfterTheHostsLastAnswers) {
  restore(world.leases.snapshot());
  int answers = 0;
  const auto late = hold(from(D) & to(E) & [&](const Packet& packet) {
    return packet.as<Surveyed>() != nullptr &&
           packet.as<Surveyed>()->report.trouble.ends_with("being rebuilt") && ++answers > 1;
  });
  E.rebuild({}, [this](const Result<Rebuilt>& result) { first = result; });
  ASSERT_TRUE(within(10s, [&] { return answers > 1; }));
  wait(50ms);
  const auto midway = world.leases.snapshot();
  E.freeze();
  lift(late);
  ASSERT_TRUE(call<Rebuilt>([&](const auto& done) { B.rebuild({.lost = {E.name}}, done); }));
  ASSERT_TRUE(answered(settle({&A}), kPromised));
  world.restore_lease_store(midway, false);
  E.wake();
  ASSERT_TRUE(within(20s, [&] { return first.has_value(); }));
  EXPECT_FALSE(*first);
  ASSERT_TRUE(rebuild());
  EXPECT_TRUE(answered(settle(), kPromised));
}

// Every host has confirmed that it holds still, so only the store can tell.
TEST_F(OvertakenRebuild, WritesNothingIfItWakesAfterTheHostsLastAnswers) {
  restore(world.leases.snapshot());
  int answers = 0;
  const auto late = hold(from(D) & to(E) & [&](const Packet& packet) {
    return packet.as<Surveyed>() != nullptr &&
           packet.as<Surveyed>()->report.trouble.ends_with("being rebuilt") && ++answers > 1;
  });
  E.rebuild({}, [this](const Result<Rebuilt>& result) { first = result; });
  ASSERT_TRUE(within(10s, [&] { return answers > 1; }));
  wait(50ms);
  E.freeze();
  lift(late);
  ASSERT_TRUE(call<Rebuilt>([&](const auto& done) { B.rebuild({.lost = {E.name}}, done); }));
  ASSERT_TRUE(answered(settle({&A}), kPromised));
  ASSERT_TRUE(world.poll_until([&] { return world.fully_protected(vm()); },
                               kPromptly));  // Its holder writes till then.
  const VmRecord resumed = vm().record();
  E.wake();
  ASSERT_TRUE(within(20s, [&] { return first.has_value(); }));
  EXPECT_FALSE(*first);
  EXPECT_EQ(vm().record().revision, resumed.revision);
  EXPECT_TRUE(answered(settle({&A}), kPromptly));
}

// It has had those answers too, and is about to read the records, so their revisions will not stop it.
TEST_F(OvertakenRebuild, WritesNothingIfItWakesJustBeforeItReadsTheRecords) {
  restore(world.leases.snapshot());
  int answers = 0;
  const auto late = hold(from(D) & to(E) & [&](const Packet& packet) {
    return packet.as<Surveyed>() != nullptr &&
           packet.as<Surveyed>()->report.trouble.ends_with("being rebuilt") && ++answers > 1;
  });
  E.rebuild({}, [this](const Result<Rebuilt>& result) { first = result; });
  ASSERT_TRUE(within(10s, [&] { return answers > 1; }));
  world.leases.cut_off.insert(E.name);
  lift(late);
  wait(50ms);
  E.freeze();
  world.leases.heal();
  ASSERT_TRUE(call<Rebuilt>([&](const auto& done) { B.rebuild({.lost = {E.name}}, done); }));
  ASSERT_TRUE(answered(settle({&A}), kPromised));
  const VmRecord resumed = vm().record();
  E.wake();
  ASSERT_TRUE(within(20s, [&] { return first.has_value(); }));
  ASSERT_FALSE(*first);
  EXPECT_NE(first->error().message.find("changed meanwhile"), std::string::npos) << first->error().message;
  EXPECT_EQ(vm().record().generation, resumed.generation);
  EXPECT_TRUE(answered(settle({&A}), kPromptly));
}

TEST_F(Restored, AVmThatWasStoppedSinceStaysStopped) {
  const auto snapshot = world.leases.snapshot();
  operate.set_running("vm", false);
  ASSERT_TRUE(world.poll_until([&] { return status().state == VmState::stopped; }, 5s));
  wait(100ms);
  restore(snapshot);
  ASSERT_TRUE(rebuild());
  EXPECT_FALSE(vm().record().goal.run);
}

TEST_F(Restored, ReplicasThatReturnAfterARebuildAreTakenInByTheNext) {
  C.lose_power();
  ASSERT_TRUE(answered(settle(), kPromised));
  restore(world.leases.snapshot(), {A.name, B.name});
  ASSERT_EQ(rebuild({A.name, B.name}).value().no_majority, Names{"vm"});
  EXPECT_EQ(rebuild({A.name, B.name}).error().code, Errc::conflict);
  for (Host* host : {&A, &B}) host->start();
  wait(3s);
  EXPECT_EQ(rebuild().value().no_majority, Names{});
  EXPECT_TRUE(answered(settle(), kPromised));
}

TEST_F(Restored, AStopThatOnlyTheReturningReplicasKnowOfIsKept) {
  C.lose_power();
  const auto snapshot = world.leases.snapshot();
  ASSERT_TRUE(answered(settle(), kPromised));
  operate.set_running("vm", false);
  ASSERT_TRUE(world.poll_until([&] { return status().state == VmState::stopped; }, 5s));
  wait(100ms);
  restore(snapshot, {A.name, B.name});
  ASSERT_EQ(rebuild({A.name, B.name}).value().no_majority, Names{"vm"});
  for (Host* host : {&A, &B}) host->start();
  wait(3s);
  ASSERT_TRUE(rebuild());
  EXPECT_FALSE(vm().record().goal.run);
}

TEST_F(Restored, AWriteThatWaitsForRoomRefusesARebuildBeforeItPausesAnything) {
  C.disk.files->set_full(true);
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(answered(settle({&A}, 16), kPromised));
  world.restore_lease_store({}, false);
  wait(5s);
  EXPECT_NE(rebuild().error().message.find("cannot finish its writes"), std::string::npos);
  EXPECT_TRUE(answered(settle({&A}), kPromptly));
}

TEST_F(Restored, OtherHostsNoticeThatACreationIsForgottenWhileItsOwnAreAway) {
  wait(2s);
  const auto snapshot = world.leases.snapshot();
  launch("new", {A.name, B.name, C.name});
  wait(100ms);
  for (Host* host : {&A, &B, &C}) host->lose_power();
  world.restore_lease_store(snapshot, false);
  wait(2s);
  EXPECT_EQ(decode_seal(world.leases.get(kSealKey)).state, Seal::State::broken);
}

TEST_F(Restored, OneReplicaAloneStillNeedsForce) {
  restore(world.leases.snapshot(), {A.name, B.name});
  EXPECT_EQ(rebuild({A.name, B.name}).value().no_majority, Names{"vm"});
  const Request& request = settle();
  EXPECT_FALSE(answered(request, 30s));
  ASSERT_TRUE(force(C));
  EXPECT_TRUE(answered(request, 30s));
}

// The store has etcd's old cluster id, so only the hosts can tell that it went back.
class WentBack : public Restored {
 protected:
  // B and then A die and are replaced. They keep their disks, which agree with the snapshot.
  const Request& replace_two() {
    for (Host* host : {&B, &A}) {
      host->lose_power();
      EXPECT_TRUE(world.poll_until(
          [&] { return vm().record().member_on(host->name) == nullptr && world.fully_protected(vm()); },
          30s));
    }
    const Request& confirmed = clients.send("vm", {.pages = 1}, {&C});
    EXPECT_TRUE(answered(confirmed, kPromised));
    wait(1s);
    return confirmed;
  }

  void expect_rebuild_restores(const Request& confirmed) {
    world.heal();
    wait(1500ms);
    EXPECT_EQ(count(EventKind::resumed, &A) + count(EventKind::resumed, &B), 0);
    ASSERT_TRUE(rebuild());
    operate.set_running("vm", true);
    EXPECT_TRUE(answered(settle(), kPromised));
    EXPECT_TRUE(answered_again(confirmed));
    EXPECT_EQ(recover(), "");
  }
};

TEST_F(WentBack, AHostThatHasSeenMoreBreaksTheSealAndNothingIsDeleted) {
  const auto snapshot = world.leases.snapshot();
  const Request& confirmed = replace_two();
  for (Host& host : world.hosts) host.lose_power();
  world.restore_lease_store(snapshot, false);
  for (Host* host : {&A, &B, &D, &E}) host->start();
  wait(5s);
  C.start();
  EXPECT_FALSE(answered(settle(), 10s));
  EXPECT_GT(count(EventKind::lease_store_old), 0);
  EXPECT_EQ(count(EventKind::replica_removed), 0);
  expect_rebuild_restores(confirmed);
}

TEST_F(WentBack, TheBankStopsAPairOfSuspectsThatNoHostContradicts) {
  const auto cut = drop(touching(C));
  ASSERT_EQ(await(EventKind::member_out), &A);
  const auto snapshot = world.leases.snapshot();
  lift(cut);
  ASSERT_EQ(await(EventKind::member_back), &A);
  const Request& confirmed = replace_two();
  for (Host& host : world.hosts) host.lose_power();
  // As if they had noted nothing since the snapshot.
  auto forged = snapshot;
  for (const Host* host : {&A, &B})
    forged.entries[life_key(host->name)] = world.leases.get(life_key(host->name));
  VmRecord old = decode_record(forged.entries.at(vm_key("vm"))).value();
  old.roster = vm().record().roster;
  forged.entries.at(vm_key("vm")).value = encode_record(old);
  forged.revision = world.leases.snapshot().revision;
  world.restore_lease_store(forged, false);
  for (Host* host : {&A, &B}) host->start();
  EXPECT_FALSE(answered(settle(), 20s));
  EXPECT_EQ(count(EventKind::lease_store_old), 0);
  EXPECT_TRUE(A.node().report().replicas.at(0).outdated_record);
  expect_rebuild_restores(confirmed);
}

TEST_F(WentBack, ARecordFromBeforeAChangeOfMembersIsNoticedByItsRosterAlone) {
  const auto snapshot = world.leases.snapshot();
  B.lose_power();
  ASSERT_TRUE(world.poll_until(
      [&] { return vm().record().member_on(B.name) == nullptr && world.fully_protected(vm()); }, 30s));
  ASSERT_EQ(generation(), 1);
  for (Host& host : world.hosts) host.lose_power();
  auto forged = world.leases.snapshot();
  forged.entries.at(vm_key("vm")) = snapshot.entries.at(vm_key("vm"));
  world.restore_lease_store(forged, false);
  C.start();
  wait(5s);
  EXPECT_GT(count(EventKind::lease_store_old), 0);
}

// D takes B's seat, and then only B and C are left with the restored store. The parameters are whether C
// heard how the change ended, and whether the two daemons restart and so forget their records.
class UnawareMembers : public WentBack, public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(UnawareMembers, DoNotTakeOverFromLogsThatTheNewOnesHavePassed) {
  const auto [heard, restart] = GetParam();
  const auto snapshot = world.leases.snapshot();
  world.leases.cut_off = {B.name, C.name};
  drop(touching(B));
  world.leases.rule = [&, heard = heard](const HostId&, const Entry& proposed) {
    const auto record = decode_record({proposed.key, proposed.value, 1});
    if (!heard && record && record->member_on(B.name) == nullptr) drop(touching(C));
    return Fate::pass;
  };
  ASSERT_TRUE(within(30s, [&] { return vm().record().member_on(B.name) == nullptr; }));
  wait(kPromptly);
  drop(touching(C));
  const Request& confirmed = clients.send("vm", {.pages = 1}, {&A});
  ASSERT_TRUE(answered(confirmed, kPromised));
  for (Host* host : {&A, &D, &E}) host->lose_power();
  world.restore_lease_store(snapshot, false);
  world.leases.heal();
  world.network.heal();
  if (restart) {
    for (Host* host : {&B, &C}) host->crash(), host->start();
  }
  EXPECT_FALSE(answered(settle(), 20s));
  EXPECT_EQ(count(EventKind::resumed, &C), 0);
  expect_rebuild_restores(confirmed);
}

INSTANTIATE_TEST_SUITE_P(Each, UnawareMembers, testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(WentBack, OldMembersStoreAChangeBeforeItsSwapAndNewOnesBeforeTheyCommit) {
  drop(touching(B));
  const auto deaf = drop(to(C) & a<Fence>());
  wait(30s);
  ASSERT_NE(vm().record().member_on(B.name), nullptr);
  ASSERT_TRUE(answered(settle({&A}), kPromptly));

  std::optional<FakeNetwork::RuleId> unseated;
  world.leases.rule = [&](const HostId&, const Entry& proposed) {
    const auto record = decode_record({proposed.key, proposed.value, 1});
    if (!unseated && record && record->member_on(B.name) == nullptr) unseated = drop(a<Fence>());
    return Fate::pass;
  };
  lift(deaf);
  ASSERT_TRUE(within(kPromised, [&] { return vm().record().member_on(B.name) == nullptr; }));
  wait(kPromptly);
  const Request& request = settle({&A});
  EXPECT_FALSE(answered(request, kPromptly));
  lift(unseated.value());
  EXPECT_TRUE(answered(request, kPromised));
}

// The proposal is on the old members' disks, and the swap never lands.
TEST_F(WentBack, AHolderThatDiesAsItProposesAMemberCostsNoMoreThanAnyOther) {
  world.leases.rule = [&](const HostId& host, const Entry& proposed) {
    const auto record = decode_record({proposed.key, proposed.value, 1});
    if (host != A.name || !record || record->member_on(D.name) == nullptr) return Fate::pass;
    world.sim.after(0ns, [&] { A.lose_power(); });
    return Fate::drop;
  };
  E.node().change_goal(
      "vm",
      [&](const VmRecord&) {
        return Goal{{A.name, B.name, D.name}};
      },
      [](const auto&) {});
  ASSERT_TRUE(within(10s, [&] { return !A.up(); }));
  EXPECT_TRUE(answered(settle({&B}), kPromised));
}

TEST_F(WentBack, TheTwoMembersThatStayDoNotWaitForARackThatIsLostInAMove) {
  world.leases.rule = [&](const HostId& host, const Entry& proposed) {
    const auto record = decode_record({proposed.key, proposed.value, 1});
    if (host != D.name || !record || record->member_on(D.name) == nullptr) return Fate::pass;
    world.sim.after(0ns, [&] { A.lose_power(), D.lose_power(); });
    return Fate::drop;
  };
  E.node().change_goal(
      "vm",
      [&](const VmRecord&) {
        return Goal{{D.name, B.name, C.name}, D.name};
      },
      [](const auto&) {});
  ASSERT_TRUE(within(10s, [&] { return !D.up(); }));
  EXPECT_TRUE(answered(settle({&B}), kPromised));
}

TEST_F(WentBack, NoMemberIsProposedWhileTheLeaseStoreIsDown) {
  E.node().change_goal(
      "vm",
      [&](const VmRecord&) {
        return Goal{{A.name, B.name, D.name}};
      },
      [](const auto&) {});
  ASSERT_NE(await(EventKind::copy_started), nullptr);
  world.leases.down = true;
  ASSERT_EQ(await(EventKind::members_changing, 10s), &A);
  wait(100ms);
  for (Host* host : {&A, &D}) host->lose_power();
  world.leases.heal();
  EXPECT_TRUE(answered(settle({&B}), kPromised));
}

TEST_F(Disaster, ARequestThatALinkDelaysDoesNotRunInTheNextVmOfItsName) {
  ASSERT_TRUE(answered(settle({&E}), kPromised));
  const auto late = hold(from(E) & a<Submit>());
  settle({&E});
  wait(kPromptly);
  const auto quiet = drop(to(E));
  clients.abandon("vm");
  VmRecord tombstone = vm().record();
  tombstone.goal.deleted = true;
  world.leases.cut_off = {E.name};
  world.leases.swap(vm_key("vm"), tombstone.revision, encode_record(tombstone));
  operate.create("vm", {32, 32}, {A.name, B.name, C.name});
  ASSERT_TRUE(
      world.poll_until([&] { return vm().record().id != tombstone.id && world.fully_protected(vm()); }, 10s));
  lift(late);
  wait(kPromptly);
  EXPECT_EQ(applied_at_bank(), 0);
  lift(quiet);
}

TEST_F(Disaster, ForgettingOtherClientsHoldsNoRequestUp) {
  const auto name = [](int index) { return fmt::format("old{}", index); };
  constexpr int kNames = 200;
  for (int i = 0; i < kNames; ++i)
    A.node().assign_client("vm", name(i), "client:old", [](const Result<>&) {});
  wait(1s);
  world.network.impair(E.index, {.delay = 20ms});
  const Request& request = settle({&E});
  int forgotten = 0;
  for (; forgotten < kNames && !answered(request, 10ms); ++forgotten)
    A.node().forget_client("vm", name(forgotten), [](const Result<>& done) { EXPECT_TRUE(done); });
  EXPECT_LT(forgotten, 30);
}

TEST_F(Disaster, ARequestThatALinkDelaysDoesNotRunAfterItsClientIsForgotten) {
  const Request& first = settle({&E});
  ASSERT_TRUE(answered(first, kPromised));
  const auto late = hold(from(E) & a<Submit>());
  bool has_left = false;
  E.node().submit(
      first.submission, [](const Result<Answer>&) {}, [&] { return has_left; });
  wait(kPromptly);
  has_left = true;
  A.node().forget_client("vm", first.submission.client, [](const Result<>& done) { EXPECT_TRUE(done); });
  wait(kPromptly);
  lift(late);
  wait(1s);
  std::optional<size_t> names;
  A.node().list_clients("vm", "", [&](const Result<ClientPage>& page) {
    names = std::ranges::count(page->clients, first.submission.client, &ClientStatus::name);
  });
  wait(kPromptly);
  EXPECT_EQ(names, 0);
}

TEST_F(WentBack, AnotherHostsRecordOfAnUnknownNamesakeDeposesNobody) {
  VmRecord stranger = vm().record();
  stranger.id = {7};
  stranger.generation.value += 100'000;
  stranger.holder = E.name;
  for (Host* host : {&A, &B, &C}) {
    host->receive(E.name, Announce{stranger});
    host->receive(E.name, Fence{stranger});
  }
  EXPECT_TRUE(answered(settle({&B}), kPromptly));
  wait(2s);
  EXPECT_EQ(count(EventKind::deposed), 0);
  EXPECT_EQ(count(EventKind::replica_created), 0);
}

// The store forgets a claim, and gives its generation to the other backup. A has promised it to the first.
TEST_F(WentBack, AReplicaServesOnlyOneHolderOfAGeneration) {
  operate.move("vm", B.name);
  ASSERT_EQ(await(EventKind::resumed), &B);
  wait(kPromptly);
  VmRecord rival = vm().record();
  rival.holder = C.name;
  bool promised = false;
  world.network.add_rule([&](const Packet& packet) {
    promised = promised || (packet.as<Promise>() != nullptr && packet.to == C.index);
    return Fate::pass;
  });
  A.crash();
  A.start();
  ASSERT_EQ(await(EventKind::host_ready), &A);
  A.receive(C.name, Fence{rival, {}, {}, {rival.roster}});
  EXPECT_EQ(await(EventKind::lease_store_old), &A);
  EXPECT_FALSE(promised);
  world.network.heal();
}

TEST_F(WentBack, HostsThatKeptRunningServeUntilTheRebuildAndAfterIt) {
  const auto snapshot = world.leases.snapshot();
  const Request& confirmed = replace_two();
  world.restore_lease_store(snapshot, false);
  wait(2s);
  EXPECT_TRUE(answered(settle({&C}), kPromptly));
  expect_rebuild_restores(confirmed);
}

TEST_F(WentBack, AnEmptiedStoreRefusesANamesakeAndRunningHostsRememberWhatRan) {
  world.restore_lease_store({}, false);
  const NewVm namesake{.name = "vm", .sizes = {32, 32}, .hosts = {D.name, B.name, C.name}};
  EXPECT_FALSE(call<VmRecord>([&](const auto& done) { D.node().create(namesake, done); }));
  wait(10s);
  EXPECT_TRUE(answered(settle({&A}), kPromptly));
  EXPECT_EQ(rebuild().value().restored, Names{"vm"});
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_EQ(count(EventKind::replica_removed), 0);
  EXPECT_EQ(rebuild().error().code, Errc::conflict);
}

TEST_F(WentBack, ReplicasOutliveARecordOfAnotherVmOrOneThatLeavesThemOut) {
  for (Host* host : {&A, &B, &C}) host->lose_power();
  const auto write = [&](VmRecord record) {
    auto forged = world.leases.snapshot();
    record.generation.value += 5;
    forged.entries[vm_key("vm")] = {vm_key("vm"), encode_record(record), ++forged.revision};
    world.leases.restore(forged, false);
    for (Host* host : {&A, &B, &C}) host->crash(), host->start();
    wait(10s);
    return count(EventKind::replica_removed);
  };
  const HostId nowhere = E.name;
  E.crash();
  VmRecord record = vm().record();
  record.holder = nowhere;
  record.members = {{nowhere, {7}}};
  record.goal.hosts = {nowhere, nowhere, nowhere};
  vm().store_went_back();
  EXPECT_EQ(write(record), 0);
  record.id = {7};
  EXPECT_EQ(write(record), 0);
  record.buried = {vm().record().id};
  EXPECT_EQ(write(record), 3);
}

TEST_F(WentBack, ARebuildThatIsOvertakenByAnotherWritesNothing) {
  world.restore_lease_store({}, false);
  wait(2s);
  // Its last report arrives once the VM has gone on.
  const auto late = hold([&](const Packet& packet) {
    return packet.to == E.index && packet.as<Surveyed>() != nullptr &&
           !packet.as<Surveyed>()->report.records.empty();
  });
  std::optional<Result<Rebuilt>> slow;
  E.rebuild({}, [&](const Result<Rebuilt>& result) { slow = result; });
  wait(1s);
  ASSERT_TRUE(call<Rebuilt>([&](const auto& done) { D.rebuild({}, done); }));
  ASSERT_TRUE(answered(settle({&A}), kPromised));
  const uint64_t resumed_as = generation();
  ASSERT_FALSE(slow);
  lift(late);
  ASSERT_TRUE(within(kPromised, [&] { return slow.has_value(); }));
  EXPECT_FALSE(*slow);
  EXPECT_EQ(generation(), resumed_as);
}

// The record in the snapshot has one member, whose own disk is behind its backups'.
TEST_F(WentBack, ToTheMiddleOfACreationThatHasJustEnded) {
  std::optional<FakeLeaseStore::Snapshot> snapshot;
  world.leases.rule = [&](const HostId&, const Entry& proposed) {
    const auto record = decode_record({proposed.key, proposed.value, 1});
    if (!snapshot && record && record->name == "new" && record->members.size() == kReplicas)
      snapshot = world.leases.snapshot();
    return Fate::pass;
  };
  operate.create("new", {32, 32}, {C.name, D.name, E.name});
  ASSERT_TRUE(within(kPromised, [&] { return operate.find("new") && vm("new").running_guest(); }));
  C.disk.set_latency(10s);
  const Request& confirmed = clients.send("new", {.pages = 1}, {&C});
  ASSERT_TRUE(answered(confirmed, kPromptly));
  for (Host& host : world.hosts) host.lose_power();
  world.restore_lease_store(*snapshot, false);
  world.heal();
  wait(5s);
  ASSERT_TRUE(rebuild());
  EXPECT_TRUE(answered_again(confirmed));
}

TEST_F(WentBack, AHostWhoseOwnRecordIsDeletedWritesItAgain) {
  const std::string key = host_key(B.name);
  world.leases.swap(key, world.leases.get(key).revision, std::nullopt);
  EXPECT_TRUE(within(4s, [&] { return world.leases.get(key).revision != 0; }));
}

TEST_F(WentBack, OneOldRecordIsNoticedBeforeAFailoverNeedsIt) {
  const Entry before = world.leases.get(vm_key("vm"));
  operate.move("vm", B.name);
  wait(2s);
  auto forged = world.leases.snapshot();
  forged.entries[before.key] = {before.key, before.value, ++forged.revision};
  world.restore_lease_store(forged, false);
  EXPECT_NE(await(EventKind::lease_store_old), nullptr);
  EXPECT_TRUE(answered(settle({&B}), kPromptly));
}

TEST_F(WentBack, OneStaleAnswerBreaksNothing) {
  for (const std::string& key : {life_key(B.name), vm_key("vm")}) {
    const Entry before = world.leases.get(key);
    operate.move("vm", key == vm_key("vm") ? C.name : B.name);
    wait(2s);
    ASSERT_GT(world.leases.get(key).revision, before.revision);
    world.leases.stale = before;
    B.node().read_record("vm", [](const auto&) {});
    wait(3s);
    EXPECT_FALSE(world.leases.stale);
  }
  EXPECT_EQ(count(EventKind::lease_store_old), 0);
  holder().crash();
  EXPECT_TRUE(answered(settle(), kPromised));
}

class RestoredBySeed : public Restored, public testing::WithParamInterface<int> {
 protected:
  RestoredBySeed() : Restored(GetParam()) {}
};

// The audit fails if a commit is lost, or if a generation falls or has two holders.
TEST_P(RestoredBySeed, TheStoreIsLostAmidMovesAndAHostWithIt) {
  Random& random = world.sim.random;
  const auto snapshot = world.leases.snapshot();
  world.habits = {.stirs_every = 20ms, .swaps = 0.5};
  for (int step = 0; step < 8; ++step) {
    const auto cut = drop(touching(world.any_host()));
    operate.move("vm", world.any_host().name);
    settle();
    wait(random.spread(5ms, 2s));
    lift(cut);
  }
  std::set<HostId> lost;
  if (GetParam() % 2 == 0) lost.insert(random.pick(vm().record().members).host);
  restore(snapshot, lost);
  EXPECT_EQ(rebuild(lost).value().no_majority, Names{});
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_EQ(recover(), "");
}

INSTANTIATE_TEST_SUITE_P(Each, RestoredBySeed, testing::Range(1, 41));

class Swept : public Disaster {
 protected:
  void remove() {
    E.node().change_goal(
        "vm", [](VmRecord record) { return record.goal.deleted = true, record.goal; }, [](const auto&) {});
  }
  bool has_record() { return world.leases.get(vm_key("vm")).revision != 0; }
};

TEST_F(Swept, ATombstoneWaitsForEveryHostAndItsNameGoesOnFromItsGeneration) {
  operate.move("vm", B.name);
  wait(1s);
  const uint64_t last = generation();
  ASSERT_GT(last, 1);
  C.crash();
  remove();
  wait(70s);
  ASSERT_TRUE(has_record());

  C.start();
  wait(50s);
  EXPECT_TRUE(C.node().report().replicas.empty());
  EXPECT_TRUE(has_record());
  wait(15s);
  EXPECT_FALSE(has_record());
  EXPECT_EQ(world.leases.list(std::string(kPinKeyPrefix)).size(), 0);

  launch("vm", {A.name, B.name, C.name});
  EXPECT_GT(generation(), last);
  for (Host* host : {&A, &E}) {
    const auto unnamed = call<Answer>([&](const auto& done) {
      host->node().submit({"vm", "late", 1, "pay"}, done);
    });
    EXPECT_EQ(unnamed.error().code, Errc::id_required);
  }
  EXPECT_TRUE(answered(settle(), kPromised));
}

using Imported = Disaster;

TEST_F(Imported, PartsCountOnceThroughAFailoverAndNothingRunsBeforeTheEnd) {
  const NewVm wanted{
      .name = "copy", .sizes = {32, 32}, .hosts = {A.name, B.name, C.name}, .import_after = Generation{7}};
  const VmRecord created = call<VmRecord>([&](const auto& done) { A.node().create(wanted, done); }).value();
  EXPECT_EQ(created.generation.value, 8);
  const auto ready = [&] {
    const VmStatus now = *world.status(vm("copy").record());
    return now.state == VmState::stopped || now.reason == "its import is not finished";
  };
  const auto on_holder = [&](const std::function<void(Node&, Callback<>)>& step) {
    EXPECT_TRUE(world.poll_until(
        [&] { return world.status(vm("copy").record()).value_or(VmStatus{}).committed > 0 && ready(); }, 5s));
    return call<void>([&](const auto& done) { step(world.host(vm("copy").record().holder).node(), done); });
  };
  const auto give = [&](uint64_t number, char fill) {
    std::string patch(kMaxPatchSize, '\0');
    write_page_patch(patch.data(), Space::disk, number, std::string(kPageSize, fill).data());
    return on_holder(
        [&](Node& node, auto done) { node.import_part(created.id, number, Bytes(patch), done); });
  };
  const auto end = [&](uint64_t parts) {
    return on_holder([&](Node& node, auto done) {
      node.end_import(created.id, parts, *imported_events({parts}, {}), done);
    });
  };

  operate.set_running("copy", true);
  ASSERT_TRUE(give(1, 'a'));
  A.lose_power();
  EXPECT_EQ(give(3, 'x').error().code, Errc::conflict);
  EXPECT_TRUE(give(1, 'x'));
  EXPECT_TRUE(give(2, 'b'));
  EXPECT_EQ(end(3).error().code, Errc::conflict);
  wait(1s);
  EXPECT_EQ(vm("copy").running_guest(), nullptr);
  operate.set_running("copy", false);
  wait(1s);
  A.start();
  EXPECT_TRUE(end(2));
  EXPECT_TRUE(end(2));
  EXPECT_TRUE(give(2, 'x'));
  EXPECT_EQ(give(3, 'x').error().code, Errc::conflict);

  ASSERT_TRUE(world.poll_until([&] { return world.unsettled(vm("copy")).empty(); }, 10s));
  std::string written;
  ASSERT_TRUE(
      read_image(A.store(), created.id, Space::disk, [&](uint32_t, auto bytes) { written += bytes[0]; }));
  EXPECT_EQ(written, "ab");
}

}  // namespace
}  // namespace keel::sim
