// Old disks, clones and reboots: what a restarted host must prove, and what that may cost.
#include "protocol/records/salvage.h"
#include "sim/scenarios/scenario.h"
#include "storage/segments/survey.h"

namespace keel::sim {
namespace {

class Lives : public Scenario {
 protected:
  using Scenario::Scenario;

  // It has a reply and no swap, so the bank cannot notice its loss.
  const Request& confirm(Host& through) {
    const Request& request = clients.send("vm", {.pages = 1}, {&through});
    EXPECT_TRUE(answered(request, kPromised));
    return request;
  }

  static void reboot(Host& host) {
    host.lose_power();
    host.start();
  }

  void stop_cleanly(Host& host) {
    host.node().stop();
    ASSERT_TRUE(within(kPromptly, [&] { return host.node().stopped(); }));
    host.lose_power();
  }

  bool is_out(const Host& host) { return vm().record().member_on(host.name)->out; }
  ReplicaStatus replica_on(Host& host) { return host.node().report("vm").replicas.at(0); }

  void expect_waits_for(const Host& absent, Host& witness) {
    const size_t resumed = count(EventKind::resumed);
    EXPECT_FALSE(answered(settle(), 20s));
    EXPECT_EQ(count(EventKind::resumed), resumed);
    EXPECT_EQ(replica_on(witness).awaited, std::vector{absent.name});
    EXPECT_NE(replica_on(witness).waiting.find("keel host lost " + absent.name.value), std::string::npos);
  }

  void expect_resumes_with(const Request& confirmed) {
    EXPECT_TRUE(answered(settle(), kPromised));
    EXPECT_TRUE(answered_again(confirmed));
    EXPECT_EQ(recover(), "");
  }
};

// Whether the primary could mark the laggard out, and whether the old disk's host kept its RAM.
class OldDisk : public Lives, public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(OldDisk, AndALaggardWaitForThePrimary) {
  const auto [marked, rebooted] = GetParam();
  if (!marked) world.leases.cut_off.insert(A.name);
  world.leases.cut_off.insert(B.name);
  const auto cut = drop(touching(C) & touching(A));
  wait(2s);
  ASSERT_EQ(is_out(C), marked);
  const auto a_moment_ago = B.disk.files->copy();
  const Request& confirmed = confirm(A);
  A.lose_power();
  B.put_back(a_moment_ago, rebooted);
  world.leases.heal();
  lift(cut);
  B.start();
  if (rebooted) {
    expect_waits_for(A, C);
  } else {
    EXPECT_FALSE(answered(settle(), 20s));
    EXPECT_EQ(count(EventKind::disk_renewed, &B), 1);
  }
  A.start();
  expect_resumes_with(confirmed);
}

INSTANTIATE_TEST_SUITE_P(Lives, OldDisk, testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(Lives, AStaleStoreThatIsAdoptedLosesItsIdThoughThePowerFailsAsTheRecordNamesIt) {
  const auto record = [this] { return *decode_life(world.leases.get(life_key(B.name))); };
  const auto stale = B.disk.files->copy();
  const Request& confirmed = confirm(A);
  B.put_back(stale, true);
  const DiskIdentity old = storage::segments::survey(*B.disk.files, 0)->contents.catalog.identity;
  ASSERT_EQ(record().disk, old.id);
  B.place = {{1}, Place::Origin::copied, old.boots};
  B.start();
  ASSERT_TRUE(within(kPromptly, [&] { return record().place == B.place.id; }));
  reboot(B);
  ASSERT_EQ(await(EventKind::host_ready), &B);
  EXPECT_NE(record().disk, old.id);
  expect_resumes_with(confirmed);
}

TEST_F(Lives, AHostBeginsNoLifeInAPlaceThatItsRecordDoesNotName) {
  const Entry before = world.leases.get(life_key(B.name));
  B.place = {{1}};
  reboot(B);
  EXPECT_EQ(await(EventKind::host_superseded), &B);
  wait(2s);
  EXPECT_EQ(world.leases.get(life_key(B.name)).revision, before.revision);
  B.place = {};
  reboot(B);
  expect_resumes_with(confirm(A));
}

// The disks would be the same if B had stored that checkpoint, and then gone back.
TEST_F(Lives, TwoSuspectsNeedConsentToPassALongerLogThatDamageHasTaken) {
  const Request& confirmed = confirm(A);
  drop(on_data_lane());
  cut_one_more();
  for (Host* host : {&A, &B, &C}) host->lose_power();
  A.disk.files->rot("key");
  world.audit.rotten = A.name;
  A.start();
  ASSERT_NE(await(EventKind::host_ready), nullptr);
  ASSERT_EQ(count(EventKind::replica_damaged, &A), 1);
  A.lose_power();
  world.network.heal();
  for (Host* host : {&A, &B, &C}) host->start();
  const size_t resumed = count(EventKind::resumed);
  wait(5s);
  EXPECT_EQ(count(EventKind::resumed), resumed);

  const Result<Salvage> plan = plan_salvage(
      vm().record(), {{A.name, A.node().report()}, {B.name, B.node().report()}, {C.name, C.node().report()}});
  ASSERT_TRUE(plan) << plan.error().message;
  world.host(plan->survivor)
      .node()
      .force(
          vm().record(), [](const auto&) {}, plan->holder_is_stuck);
  expect_resumes_with(confirmed);
}

// Whether the host has lost power, and not only its daemon.
class FrameWithNoEcho : public Lives, public testing::WithParamInterface<bool> {};

// Any vote may have been in such a frame, so the disk cannot keep its id.
TEST_P(FrameWithNoEcho, CostsOneRepairAndNoVm) {
  using namespace storage;
  launch("other", {C.name, B.name, A.name});
  const auto confirm_other = [&]() -> const Request& {
    const Request& request = clients.send("other", {.pages = 1}, {&C});
    EXPECT_TRUE(answered(request, kPromised));
    return request;
  };
  // The last of these frames is echoed by `acknowledged`, and the first only by the others.
  constexpr uint64_t kSpoiled = 6 * kBlockSize;
  const auto has_tail = [&] {
    const auto found = segments::survey(*B.disk.files, 0);
    return found->replayed >= kSpoiled && found->end.address % found->pool.segment_size >= kSpoiled;
  };
  const Request* confirmed = nullptr;
  const Request* also_confirmed = nullptr;
  for (int tries = 0; confirmed == nullptr || !has_tail(); ++tries) {
    ASSERT_LT(tries, 100);
    confirmed = &confirm(A);
    also_confirmed = &confirm_other();
    wait(kPromptly);
  }
  B.crash();
  const segments::Survey survey = segments::survey(*B.disk.files, 0).value();
  for (uint64_t at = survey.end.address - kSpoiled; at < survey.end.address; at += kBlockSize) {
    const auto [file, offset] = survey.layout.place_of(at);
    B.disk.files->spoil(segments::kDataNames[file], offset);
  }
  if (GetParam()) B.lose_power();
  ASSERT_NE(segments::survey(*B.disk.files, 0)->damage, "");
  world.audit.rotten = B.name;
  const auto recovered = [&] {
    return world.fully_protected(vm()) && world.fully_protected(vm("other")) &&
           std::ranges::none_of(B.node().report().replicas, &ReplicaStatus::suspect);
  };
  for (int starts = 0; starts < 3; ++starts) {
    starts == 0 ? B.start() : reboot(B);
    ASSERT_EQ(await(EventKind::host_ready), &B);
    ASSERT_TRUE(world.poll_until(recovered, 10s));
    EXPECT_EQ(count(EventKind::disk_renewed, &B), 1);
  }
  EXPECT_EQ(count(EventKind::disk_failed), 0);

  A.lose_power();  // Both VMs now depend on B.
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_TRUE(answered_again(*confirmed));
  EXPECT_TRUE(answered_again(*also_confirmed));
  confirm_other();
  EXPECT_EQ(recover(), "");
}

INSTANTIATE_TEST_SUITE_P(Lives, FrameWithNoEcho, testing::Bool());

TEST_F(Lives, ThePrimarysOldDiskAndALaggardWaitForTheThird) {
  const auto behind = drop(touching(C));
  const auto a_moment_ago = A.disk.files->copy();
  const Request& confirmed = confirm(A);
  wait(kPromptly);
  const auto cut = drop(touching(B));
  A.put_back(a_moment_ago, true);
  A.start();
  lift(behind);
  expect_waits_for(B, C);
  lift(cut);
  expect_resumes_with(confirmed);
}

TEST_F(Lives, AnOldDiskDoesNotForgetItsPromise) {
  const auto late_writes = hold(from(A) & a<Append>());
  settle({&A});
  wait(50ms);
  const auto before_the_promise = C.disk.files->copy();
  const auto cut = drop(touching(A));
  world.leases.cut_off.insert(A.name);
  confirm(B);
  ASSERT_EQ(generation(), 2);
  B.freeze();
  C.put_back(before_the_promise, true);
  C.start();
  wait(kPromptly);
  EXPECT_EQ(replica_on(C).promised.value, 2);
  lift(cut);
  lift(late_writes);
  wait(1s);
  EXPECT_EQ(count(EventKind::deposed, &A), 1);
  EXPECT_EQ(recover(), "");
}

// B is told of the holder's log, and of nothing that is in it, before the holder dies.
TEST_F(Lives, ASuspectIsNotClearedBeforeItHoldsTheWholeLog) {
  world.leases.cut_off.insert(A.name);
  const auto cut = drop(touching(C) & touching(A));
  const auto a_moment_ago = B.disk.files->copy();
  const CheckpointNumber then = tip(B).number;
  const Request& confirmed = confirm(A);
  B.put_back(a_moment_ago, true);
  const auto partly = deliver_only_up_to(then, B);
  B.start();
  wait(500ms);
  EXPECT_TRUE(replica_on(B).suspect);
  A.lose_power();
  lift(cut);
  lift(partly);
  world.leases.heal();
  expect_waits_for(A, C);
  A.start();
  expect_resumes_with(confirmed);
}

TEST_F(Lives, ASuspectStaysOneThroughACrashAndACleanStop) {
  A.lose_power();
  reboot(B);
  wait(kPromptly);
  B.crash();
  B.start();
  wait(kPromptly);
  stop_cleanly(B);
  B.start();
  expect_waits_for(A, C);
}

TEST_F(Lives, EvidenceServesOnlyTheNextLife) {
  stop_cleanly(B);
  const auto at_the_stop = B.disk.files->copy();
  B.start();
  wait(kPromptly);
  EXPECT_FALSE(replica_on(B).suspect);
  const auto cut = drop(touching(C));
  const Request& confirmed = confirm(A);
  A.lose_power();
  B.put_back(at_the_stop, true);
  B.start();
  lift(cut);
  expect_waits_for(A, C);
  A.start();
  expect_resumes_with(confirmed);
}

// The original stays down, so its RAM is still that of the life before the clone's.
TEST_F(Lives, ADaemonsEvidenceIsVoidOnceACloneHasLived) {
  const auto copy = B.disk.files->copy();
  B.crash();
  world.start_clone(B, copy, {A.index, C.index}, false);
  ASSERT_EQ(await(EventKind::cleared), world.clone());
  const auto cut = drop(touching(C));
  const Request& confirmed = confirm(A);
  A.lose_power();
  world.end_clone();
  B.start();
  lift(cut);
  expect_waits_for(A, C);
  A.start();
  expect_resumes_with(confirmed);
}

// The audit fails if A, on the grant of B's original, and a new primary may both run.
TEST_F(Lives, ACloneThatInheritsACleanStopWaitsOutTheOriginalsLastGrant) {
  drop(touching(A) & touching(C));
  world.leases.cut_off = {A.name, clone_of(B.name)};
  Host& clone = world.start_clone(B, B.disk.files->copy(), {C.index}, false);
  drop(touching(A) & touching(clone));
  B.disk.files->set_full(true);  // So that B does not test its disk, which would show the copy to be old.
  wait(3s);
  stop_cleanly(B);
  world.leases.cut_off = {A.name};
  ASSERT_EQ(await(EventKind::host_ready), &clone);
  ASSERT_FALSE(replica_on(clone).suspect);
  EXPECT_TRUE(answered(settle({&C}), kPromised));
}

TEST_F(Lives, APrimarysCloneDoesNotFreeADeletedVmsNameWhileTheOriginalHasALease) {
  world.leases.cut_off = {A.name};
  drop(touching(A));
  Host& clone = world.start_clone(A, A.disk.files->copy(), {B.index, C.index, D.index, E.index}, false);
  const VmId old = vm().record().id;
  VmRecord tombstone = vm().record();
  tombstone.goal.deleted = true;
  world.leases.swap(vm_key("vm"), tombstone.revision, encode_record(tombstone));
  ASSERT_EQ(await(EventKind::host_ready), &clone);
  operate.create("vm", {4, 4}, {B.name, C.name, D.name});
  ASSERT_TRUE(within(kPromised, [&] { return vm().record().id != old; }));
  const Request& request = settle({&A});
  wait(kPromptly);
  EXPECT_TRUE(request.open());
}

// B's clone and C drop their replicas, while A goes on with B's original.
TEST_F(Lives, AClonesWordDoesNotFreeADeletedVmsName) {
  world.leases.cut_off = {A.name, B.name};
  const auto cut =
      drop([&](const Packet& packet) { return (packet.from <= B.index) != (packet.to <= B.index); });
  Host& clone = world.start_clone(B, B.disk.files->copy(), {C.index, D.index, E.index}, false);
  ASSERT_EQ(await(EventKind::host_ready), &clone);
  const VmId old = vm().record().id;
  VmRecord tombstone = vm().record();
  tombstone.goal.deleted = true;
  world.leases.swap(vm_key("vm"), tombstone.revision, encode_record(tombstone));
  operate.create("vm", {4, 4}, {C.name, D.name, E.name});
  wait(10s);
  ASSERT_EQ(count(EventKind::replica_removed, &clone) + count(EventKind::replica_removed, &C), 2);
  EXPECT_EQ(vm().record().id, old);

  lift(cut);
  world.heal();
  EXPECT_TRUE(within(10s, [&] { return vm().record().id != old; }));
}

TEST_F(Lives, ADeletedVmsNameIsFreeWhileOneOfItsHostsIsDown) {
  const VmId old = vm().record().id;
  A.lose_power();
  VmRecord tombstone = vm().record();
  tombstone.goal.deleted = true;
  world.leases.swap(vm_key("vm"), tombstone.revision, encode_record(tombstone));
  operate.create("vm", {4, 4}, {C.name, D.name, E.name});
  EXPECT_TRUE(within(kPromised, [&] { return vm().record().id != old; }));
}

TEST_F(Lives, AVmWhoseOnlyCopyIsLostDuringItsCreationSaysSo) {
  drop(from(A) & a<Append>());
  operate.create("new", {4, 4}, {A.name, D.name, E.name});
  wait(1s);
  ASSERT_EQ(vm("new").record().members.size(), 1);
  A.wipe();
  A.start();
  wait(3s);
  EXPECT_NE(D.node().report("new").replicas.at(0).waiting.find("--accept-loss and create it again"),
            std::string::npos);
  world.heal();
  operate.revive("new");
  EXPECT_TRUE(within(10s, [&] { return world.fully_protected(vm("new")); }));
}

TEST_F(Lives, DisksThatWereNotMountedForOneBootCountAgain) {
  const Request& confirmed = confirm(A);
  std::map<Host*, storage::FakeFileSystem::Copy> volumes;
  for (Host* host : {&A, &B, &C}) host->lose_power();
  for (Host* host : {&A, &B}) {
    volumes.emplace(host, host->disk.files->copy());
    host->wipe();
  }
  for (Host* host : {&A, &B, &C}) host->start();
  EXPECT_FALSE(answered(settle(), 5s));
  for (const auto& [host, volume] : volumes) {
    host->put_back(volume, true);
    host->start();
  }
  expect_resumes_with(confirmed);
}

// A's mark of C never lands, so A goes on needing B. B claims, and is gone before it has fenced anyone.
TEST_F(Lives, AHolderThatIsOutbidWhileItMarksAMemberGivesWay) {
  world.leases.rule = [&](const HostId& host, const Entry& entry) {
    return host == A.name && entry.key == vm_key("vm") ? Fate::drop : Fate::pass;
  };
  const auto cut = drop(touching(C));
  wait(3s);
  B.lose_power();
  const VmRecord claim = vm().record().claimed_by(B.name, {}, {});
  world.leases.swap(vm_key("vm"), claim.revision, encode_record(claim));
  wait(2s);
  world.leases.heal();
  lift(cut);
  EXPECT_TRUE(answered(settle({&C}), kPromised));
}

TEST_F(Lives, ACloneAcrossAPartitionHasNoVote) {
  for (const Host* host : {&A, &B}) world.leases.cut_off.insert(host->name);
  const auto cut =
      drop([&](const Packet& packet) { return (packet.from <= B.index) != (packet.to <= B.index); });
  world.start_clone(B, B.disk.files->copy(), {C.index, D.index, E.index}, false);
  EXPECT_FALSE(answered(settle({&C}), 20s));
  const Request& confirmed = confirm(A);
  EXPECT_EQ(generation(), 1);
  lift(cut);
  world.leases.heal();
  EXPECT_EQ(await(EventKind::host_superseded), &B);
  world.end_clone();
  expect_resumes_with(confirmed);
}

// Whether the claim is answered. Its answer brings the members' lives, which must otherwise be read.
class OlderLife : public Lives, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, OlderLife, testing::Bool());

// A commits with the clone. C and the original, which knows of no newer life, are then a majority of trusted
// ones.
TEST_P(OlderLife, IsNotCountedByAClaimant) {
  world.leases.cut_off.insert(B.name);
  drop(touching(A) & (touching(B) | touching(C)));
  const auto stalled = drop(touching(B) & touching(C));
  Host& clone = world.start_clone(B, B.disk.files->copy(), {A.index}, false);
  world.leases.cut_off.insert(A.name);
  ASSERT_EQ(await(EventKind::cleared), &clone);
  const Request& confirmed = confirm(A);
  if (!GetParam()) {
    world.leases.rule = [this](const HostId& host, const Entry& proposed) {
      if (host != C.name || proposed.key != vm_key("vm") || generation() > 1) return Fate::pass;
      world.sim.after(0ns, [this] { world.leases.release(); });
      return Fate::hold;
    };
  }
  A.lose_power();
  lift(stalled);
  EXPECT_FALSE(answered(settle({&C}), 20s));
  EXPECT_GT(generation(), 1);
  world.heal();
  expect_resumes_with(confirmed);
}

TEST_F(Lives, ASecondDaemonForAHostThatIsWellIsRefused) {
  const Life life = vm().record().holder_life;
  Host& second = world.start_clone(A, {}, {}, true);
  EXPECT_EQ(await(EventKind::host_superseded), &second);
  EXPECT_TRUE(answered(settle(), kPromptly));
  wait(5s);
  EXPECT_FALSE(second.up());
  EXPECT_EQ(decode_life(world.leases.get(life_key(A.name)))->life, life);
  EXPECT_EQ(generation(), 1);
}

TEST_F(Lives, AHostWithAnothersDiskDoesNotStartAndHarmsNothing) {
  for (int i = 0; i < 3; ++i) {
    reboot(C);
    wait(1s);
  }
  const auto its_own = B.disk.files->copy();
  B.put_back(C.disk.files->copy(), true);
  B.start();
  EXPECT_EQ(await(EventKind::host_superseded), &B);
  wait(2s);
  EXPECT_EQ(count(EventKind::lease_store_old) + count(EventKind::disk_renewed), 0);
  B.put_back(its_own, true);
  EXPECT_EQ(recover(), "");
}

TEST_F(Lives, AHostThatIsDeclaredLostIsWaitedForNoLongerAndMayStillReturn) {
  const Request& confirmed = confirm(A);
  A.lose_power();
  reboot(B);
  expect_waits_for(A, B);
  operate.declare_lost(A);
  expect_resumes_with(confirmed);
}

TEST_F(Lives, OneReplicaDoesNotGoOnAloneThoughBothOthersAreGone) {
  const auto cut = drop(touching(C));
  const Request& confirmed = confirm(A);
  A.lose_power();
  operate.declare_lost(A);
  lift(cut);
  world.leases.cut_off.insert(B.name);
  ASSERT_EQ(await(EventKind::claimed), &C);
  B.wipe();
  world.leases.heal();
  B.start();
  EXPECT_FALSE(answered(settle(), 10s));
  EXPECT_EQ(count(EventKind::stamped), 0);
  A.start();
  expect_resumes_with(confirmed);
}

// The operator was wrong: B's disk was old as well. A has applied what the VM went on without.
// Whether its log says so, or only its images.
class NotAdopted : public Lives, public testing::WithParamInterface<bool> {};

TEST_P(NotAdopted, IsRebuiltByCopy) {
  // The lease store must not know of the commits, and a cut alone lets a few writes land late.
  world.leases.cut_off.insert(A.name);
  world.leases.rule = [this](const HostId& from, const Entry&) {
    return from == A.name ? Fate::drop : Fate::pass;
  };
  const auto cut = drop(touching(C));
  const auto a_moment_ago = B.disk.files->copy();
  for (int left = GetParam() ? 5 : 1; left > 0; --left) {
    confirm(A);
    wait(kPromptly);
  }
  clients.abandon("vm");
  vm().doomed = true;
  const CheckpointNumber not_adopted = tip(A).number;
  A.lose_power();
  world.leases.heal();
  B.put_back(a_moment_ago, true);
  B.start();
  lift(cut);
  operate.declare_lost(A);
  EXPECT_TRUE(answered(settle({&C}), kPromised));
  if (GetParam()) {
    // Its second life does not know that it was given up.
    drop(touching(A));
    A.start();
    ASSERT_EQ(await(EventKind::host_ready), &A);
    reboot(A);
  } else {
    // Were it to vouch for what it has cut, a takeover before its copy would wait for that for ever.
    drop(a<CopyBegin>());
    A.start();
    ASSERT_EQ(await(EventKind::replica_damaged), &A);
    wait(kPromptly);
    EXPECT_LT(replica_on(A).vouches_for, not_adopted);
  }
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(count(EventKind::copy_finished), 1);
}

INSTANTIATE_TEST_SUITE_P(Lives, NotAdopted, testing::Bool());

TEST_F(Lives, ARebootOfABackupCostsTheVmNoPauseAndNoChangeOfItsRecord) {
  const Revision revision = vm().record().revision;
  reboot(B);
  for (int i = 0; i < 20; ++i) {
    EXPECT_TRUE(answered(settle({&A}), 30ms));
    wait(50ms);
  }
  EXPECT_FALSE(replica_on(B).suspect);
  EXPECT_EQ(vm().record().revision, revision);
}

TEST_F(Lives, EveryHostReboots) {
  const Request& confirmed = confirm(A);
  for (Host& host : world.hosts) reboot(host);
  expect_resumes_with(confirmed);
}

// The host that is away, and the one that reboots.
class SecondReboot : public Lives, public testing::WithParamInterface<std::pair<size_t, size_t>> {};

TEST_P(SecondReboot, WhileAFirstHasBeenAwayForAFewSeconds) {
  Host& second = world.hosts[GetParam().second];
  world.hosts[GetParam().first].lose_power();
  wait(2500ms);
  const Request& confirmed = confirm(second);
  second.lose_power();
  wait(5s);
  second.start();
  expect_resumes_with(confirmed);
}

TEST_P(SecondReboot, AsAFirstHasItsDiskEmptied) {
  const Request& confirmed = confirm(A);
  world.hosts[GetParam().first].wipe();
  world.hosts[GetParam().first].start();
  reboot(world.hosts[GetParam().second]);
  expect_resumes_with(confirmed);
}

TEST_P(SecondReboot, IsSparedByEvidenceIfItWasOnlyTheDaemonOrACleanStop) {
  for (const bool cleanly : {false, true}) {
    const Request& confirmed = confirm(D);
    Host& second = world.hosts[GetParam().second];
    cleanly ? stop_cleanly(second) : second.crash();
    world.hosts[GetParam().first].lose_power();
    second.start();
    expect_resumes_with(confirmed);
  }
}

INSTANTIATE_TEST_SUITE_P(Lives, SecondReboot,
                         testing::Values(std::pair(0, 1), std::pair(0, 2), std::pair(1, 0), std::pair(1, 2)));

TEST_F(Lives, AMemberThatIsOutCountsOnlyOnceTheRecordSaysSo) {
  const auto cut = drop(touching(C));
  ASSERT_EQ(await(EventKind::member_out), &A);
  world.leases.down = true;
  lift(cut);
  drop(touching(B));
  const Request& request = settle({&A});
  EXPECT_FALSE(answered(request, 10s));
  world.leases.heal();
  EXPECT_TRUE(answered(request, kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(Lives, NoMemberIsMarkedOutUntilBothOthersHaveEveryCommit) {
  const auto behind = deliver_only_up_to(tip(A).number, B);
  confirm(A);
  drop(touching(C));
  EXPECT_FALSE(within(2s, [&] { return is_out(C); }));
  lift(behind);
  EXPECT_TRUE(within(kPromised, [&] { return is_out(C); }));
  EXPECT_EQ(recover(), "");
}

class VoidMark : public Lives {
 protected:
  // C is out in the record, and has committed the result with A alone.
  const Request& commit_without_b() {
    const auto cut = drop(touching(C));
    EXPECT_EQ(await(EventKind::member_out), &A);
    world.leases.down = true;
    lift(cut);
    wait(1s);
    old_disk = C.disk.files->copy();
    drop(touching(B));
    return confirm(A);
  }

  decltype(C.disk.files->copy()) old_disk;
};

TEST_F(VoidMark, TwoGoodReplicasGoOnWithoutTheLeaseStore) {
  const Request& confirmed = commit_without_b();
  A.lose_power();
  world.leases.heal();
  world.network.heal();
  expect_resumes_with(confirmed);
}

TEST_F(VoidMark, TheMemberCountsOnlyOnceBothOthersHaveStoredTheVoid) {
  const auto cut = drop(touching(C));
  ASSERT_EQ(await(EventKind::member_out), &A);
  world.leases.down = true;
  drop(to(B) & a<Fence>());
  lift(cut);
  wait(1s);
  drop(touching(B));
  EXPECT_FALSE(answered(settle({&A}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(VoidMark, TheMemberThatMissedACommitDoesNotGoOnWithAnOldDisk) {
  const Request& confirmed = commit_without_b();
  A.lose_power();
  C.put_back(old_disk, true);
  world.leases.heal();
  world.network.heal();
  C.start();
  EXPECT_FALSE(answered(settle({&B}), 10s));
  A.start();
  expect_resumes_with(confirmed);
}

TEST_F(VoidMark, OneThatOutlivesItsHolderDoesNotVoidALaterMark) {
  for (Host* host : {&D, &E}) host->lose_power();  // A stand-in would change the roster, which ends any void.
  const auto cut = drop(touching(C));
  ASSERT_EQ(await(EventKind::member_out), &A);
  world.leases.down = true;
  lift(cut);
  wait(1s);
  A.crash();
  world.leases.heal();
  A.start();
  wait(10s);
  Host& primary = holder();
  Host& away = &primary == &C ? B : C;
  away.lose_power();
  wait(5s);
  ASSERT_TRUE(is_out(away));
  reboot(primary);
  EXPECT_TRUE(answered(settle(), kPromised));
}

TEST_F(VoidMark, AHandOverThatWaitsForTheLeaseStoreDoesNotPreventIt) {
  const auto cut = drop(touching(C));
  ASSERT_EQ(await(EventKind::member_out), &A);
  world.leases.down = true;
  world.bank.cut_off = {A.name};
  settle({&A});
  wait(8s);
  world.bank.cut_off.clear();
  lift(cut);
  wait(2s);
  B.lose_power();
  EXPECT_TRUE(answered(settle({&A}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(VoidMark, ATakeoverThatItHoldsUpNamesTheHost) {
  const Request& confirmed = commit_without_b();
  C.lose_power();
  reboot(A);
  world.leases.heal();
  world.network.heal();
  EXPECT_FALSE(answered(settle({&B}), 5s));
  Host& claimant = holder();
  EXPECT_EQ(replica_on(claimant).awaited, std::vector{C.name});
  EXPECT_NE(replica_on(claimant).waiting.find("keel host lost " + C.name.value), std::string::npos);
  C.start();
  expect_resumes_with(confirmed);
}

// The parameter is whether the mark lands in the end.
class UnknownMark : public Lives, public testing::WithParamInterface<bool> {
 protected:
  // A has sent the swap that marks C out, and never hears of it again. C is back.
  void lose_track_of_mark() {
    world.leases.rule = [&](const HostId&, const Entry& proposed) {
      const auto record = decode_record({proposed.key, proposed.value, 1});
      if (!record || std::ranges::none_of(record->members, &Member::out)) return Fate::pass;
      world.leases.down = true;
      return GetParam() ? Fate::hold : Fate::drop;
    };
    const auto away = drop(touching(C));
    ASSERT_TRUE(within(kPromised, [&] { return world.leases.down; }));
    lift(away);
  }

  void settle_mark() {
    world.leases.rule = nullptr;
    world.leases.down = false;
    world.leases.release();
    ASSERT_EQ(within(50ms, [&] { return is_out(C); }), GetParam());
  }
};
INSTANTIATE_TEST_SUITE_P(Each, UnknownMark, testing::Bool());

TEST_P(UnknownMark, NoTakeoverReliesOnItOnceTheMemberHasCounted) {
  lose_track_of_mark();
  wait(1s);
  const auto old_disk = C.disk.files->copy();
  drop(touching(B));
  const Request& confirmed = confirm(A);
  A.lose_power();
  C.put_back(old_disk, true);
  settle_mark();
  world.network.heal();
  C.start();
  EXPECT_FALSE(answered(settle({&B}), 10s));
  A.start();
  expect_resumes_with(confirmed);
}

TEST_P(UnknownMark, TheMemberCountsOnlyOnceBothOthersHaveStoredTheVoid) {
  drop(to(B) & a<Fence>());
  lose_track_of_mark();
  wait(1s);
  drop(touching(B));
  EXPECT_FALSE(answered(settle({&A}), kPromised));
}

TEST_P(UnknownMark, ItsVoidDoesNotOutliveIt) {
  lose_track_of_mark();
  wait(1s);
  world.leases.cut_off = {A.name};
  settle_mark();
  world.leases.heal();
  wait(3s);
  C.lose_power();
  wait(3s);
  ASSERT_TRUE(is_out(C));
  reboot(A);
  EXPECT_TRUE(answered(settle({&B}), kPromised));
}

TEST_F(Lives, NoMemberIsMarkedOutWhileTheLeaseStoreIsDown) {
  world.leases.down = true;
  for (const Host* host : {&B, &C, &B}) {
    const auto cut = drop(touching(*host));
    wait(3s);
    EXPECT_TRUE(answered(settle({&A}), kPromptly));
    lift(cut);
    wait(1s);
  }
}

TEST_F(Lives, AHolderThatCannotUnmarkAMemberLetsItTakeOver) {
  const auto cut = drop(touching(C));
  ASSERT_EQ(await(EventKind::member_out), &A);
  world.leases.cut_off.insert(A.name);
  wait(4s);
  B.lose_power();
  lift(cut);
  EXPECT_TRUE(answered(settle({&C}), kPromised));
  EXPECT_EQ(recover(), "");
}

// Whether the third member is down, so that the primary's own replica must vote.
class DamageInMemory : public Lives, public testing::WithParamInterface<bool> {
 protected:
  DamageInMemory() : Lives({.through_wire = false}) {}
};

TEST_P(DamageInMemory, EndsTheHolderAndIsReported) {
  if (GetParam()) C.lose_power();
  wait(2s);
  bool struck = false;
  world.network.add_rule([&](const Packet& packet) {
    const Append* append = packet.as<Append>();
    if (append == nullptr || append->checkpoints.empty() || append->checkpoints.back().guest.empty() ||
        std::exchange(struck, true)) {
      return Fate::pass;
    }
    // After the primary's own replica has taken it. Every copy in this host's memory shares these bytes.
    world.sim.after(20us, [bytes = append->checkpoints.back().guest] {
      const_cast<char&>(bytes.view().back()) ^= 1;  // NOLINT(*-const-cast)
    });
    return Fate::pass;
  });
  EXPECT_TRUE(answered(settle({&A}), kPromised));
  EXPECT_EQ(count(EventKind::checkpoint_damaged, &A), 1);
  EXPECT_EQ(generation(), 2);
  EXPECT_EQ(recover(), "");
}

INSTANTIATE_TEST_SUITE_P(Lives, DamageInMemory, testing::Bool());

}  // namespace
}  // namespace keel::sim
