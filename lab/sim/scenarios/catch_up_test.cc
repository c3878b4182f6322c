// Replicas that are made, repaired and caught up.
#include "sim/scenarios/rot.h"
#include "sim/scenarios/scenario.h"
#include "storage/segments/settings.h"

namespace keel::sim {
namespace {

using CatchUp = Scenario;

TEST_F(CatchUp, AnAcknowledgementFromBeforeACopyArrivesAfterIt) {
  // One of C's answers is delayed, and two checkpoints reach only A.
  const auto stale = hold(once(from(C) & a<Appended>()));
  ASSERT_TRUE(answered(settle({&A}), kPromptly));
  wait(kPromptly);
  drop(to(B) & a<Append>());
  const auto cut = drop(to(C) & a<Append>());
  const Request& request = clients.send("vm", {}, {&A});
  ASSERT_TRUE(within(kPromptly, [&] { return tip(A) != tip(B); }));
  const Position first = tip(A);
  cut_one_more();

  // C is copied, and gets only the first of them. It is not yet whole, so it must not count.
  drop(a<PagesFound>());
  rot_a_page(C, vm().record().id);
  ASSERT_EQ(await(EventKind::copy_finished), &A);
  lift(stale);
  lift(cut);
  deliver_only_up_to(first.number, C);
  EXPECT_FALSE(answered(request, 500ms));
  EXPECT_EQ(tip(C), first);
  EXPECT_EQ(recover(), "");
}

TEST_F(CatchUp, ACreatorRestartsAndItsFirstRecordLandsLate) {
  bool sent = false;
  world.leases.rule = [&](const HostId&, const Entry& proposed) {
    return proposed.key == vm_key("new") && !std::exchange(sent, true) ? Fate::hold : Fate::pass;
  };
  constexpr ImageSizes kSizes{4, 4};
  D.node().create(
      {"new", kSizes, {D.name, A.name, B.name}, load_program(world.sim, world.audit, kSizes).image},
      [](const Result<VmRecord>&) {});
  ASSERT_TRUE(within(kPromptly, [&] { return sent; }));
  D.crash();
  D.start();
  ASSERT_EQ(await(EventKind::replica_removed), &D);
  world.leases.release();
  EXPECT_EQ(operate.find("new"), nullptr);

  launch("new", {D.name, A.name, B.name});
  EXPECT_TRUE(answered(clients.send("new", {}), kPromised));
}

TEST_F(CatchUp, TheOnlyCopyOfANewProgramRotsAndTheNameIsFreed) {
  const auto cut =
      drop([this](const Packet& packet) { return (packet.from == D.index) != (packet.to == D.index); });
  constexpr ImageSizes kSizes{4, 4};
  VmId id;
  D.node().create(
      {"new", kSizes, {D.name, A.name, B.name}, load_program(world.sim, world.audit, kSizes).image},
      [&](const Result<VmRecord>& record) { id = record.value().id; });
  ASSERT_TRUE(within(kPromptly, [&] { return bool(id); }));
  D.disk.files->fail_all_reads(true);
  D.node().replica_damaged(id, "rot");
  wait(55s);
  ASSERT_FALSE(D.node().report("new").replicas.empty()) << "the error might have passed";
  ASSERT_TRUE(within(10s, [&] { return D.node().report("new").replicas.empty(); }));

  D.disk.files->fail_all_reads(false);
  lift(cut);
  launch("new", {D.name, A.name, B.name});
  EXPECT_TRUE(answered(clients.send("new", {}), kPromised));
}

TEST_F(CatchUp, TheSourceRestartsDuringAFetchAndTheClaimantStartsAgain) {
  drop(from(A) & to(B) & a<Append>());
  ASSERT_TRUE(answered(settle(), kPromptly));
  world.leases.cut_off = {C.name};
  const auto fetches = drop(a<Fetch>());
  A.crash();
  ASSERT_EQ(await(EventKind::fetching), &B);
  world.leases.heal();
  C.crash();
  C.start();
  EXPECT_EQ(await(EventKind::takeover_abandoned, 2 * kPromptly), &B);
  lift(fetches);
  EXPECT_TRUE(answered(settle({&B}), kPromised));
}

TEST_F(CatchUp, ANameIsNotReusedWhileItsDeletedVmCanStillCommit) {
  const auto cut =
      drop([this](const Packet& packet) { return (packet.from <= B.index) != (packet.to <= B.index); });
  const VmId old = vm().record().id;
  VmRecord tombstone = vm().record();
  tombstone.goal.deleted = true;
  world.leases.swap(vm_key("vm"), tombstone.revision, encode_record(tombstone));
  world.leases.cut_off = {A.name, B.name};
  operate.create("vm", {4, 4}, {C.name, D.name, E.name});
  wait(10s);
  EXPECT_EQ(vm().record().id, old);

  lift(cut);
  world.leases.heal();
  ASSERT_TRUE(within(kPromised, [&] { return vm().record().id != old; }));
  EXPECT_TRUE(answered(settle({&A}), kPromised));
  EXPECT_EQ(applied_at_bank(), 1);
}

TEST_F(CatchUp, AnIdleReplicaIsDamagedAndItsReportIsLost) {
  drop(once(a<Rejected>()));
  rot_a_page(C, vm().record().id);
  EXPECT_EQ(await(EventKind::cleared, 1s), &C);
  EXPECT_EQ(recover(), "");
}

TEST_F(CatchUp, AnIdleReplicaCannotBeMendedAndItsReportIsLost) {
  drop(once(a<Rejected>()) | a<PagesFound>());
  rot_a_page(C, vm().record().id);
  EXPECT_EQ(await(EventKind::copy_started, 1s), &A);
  wait(1s);  // Mending goes first.
  EXPECT_TRUE(within(1s, [&] { return count(EventKind::copy_finished, &A) == 1; }));
  EXPECT_EQ(recover(), "");
}

TEST_F(CatchUp, ACopyWhosePagesWereLostForLongGoesOnSoonAfter) {
  const auto lossy = drop(a<CopyPages>());
  C.wipe();
  C.start();
  ASSERT_EQ(await(EventKind::copy_started), &A);
  ASSERT_EQ(await(EventKind::copy_finished, 5s), nullptr);
  lift(lossy);
  EXPECT_EQ(await(EventKind::copy_finished, 1s), &A);
}

TEST_F(CatchUp, ACopyFinishesThoughEachStepTakesLongerThanItFirstWaits) {
  ASSERT_TRUE(answered(settle({&A}, 200), kPromptly));
  world.network.add_rule([this](const Packet& packet) {
    if (packet.as<CopyPages>() == nullptr) return Fate::pass;
    world.sim.after(2500ms, [this, packet] { C.receive(A.name, packet.message); });
    return Fate::drop;
  });
  C.wipe();
  C.start();
  EXPECT_EQ(await(EventKind::copy_finished, 15s), &A);
}

// The guest patches parts of the pages that are being copied.
class CatchUpUnderLoad : public Scenario {
 protected:
  CatchUpUnderLoad() : Scenario({.habits = {.stirs_every = 5ms, .pages = 8, .places = 256}}, {256, 32}) {}

  void start_copy_to_c() {
    wait(6s);
    C.wipe();
    C.start();
    ASSERT_EQ(await(EventKind::copy_started), &A);
  }
};

TEST_F(CatchUpUnderLoad, ANewReplicaTakesTheLogBeforeAnyPage) {
  const auto no_pages = drop(a<CopyCompare>());
  start_copy_to_c();
  wait(2s);
  const Position cut = tip(A);
  EXPECT_TRUE(within(kPromptly, [&] { return vm().replica(C.name).applied().number >= cut.number; }));
  EXPECT_FALSE(vm().replica(C.name).freshness().whole);
  lift(no_pages);
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(count(EventKind::copy_started), 1);
}

TEST_F(CatchUpUnderLoad, PagesArriveAgainAfterLaterPatches) {
  const auto late = hold(once(a<CopyPages>()));
  const auto no_end = drop(a<CopyEnd>());
  start_copy_to_c();
  wait(2s);
  world.habits.stirs_every = 0ns;
  wait(kPromptly);
  lift(late);
  wait(kPromptly);
  lift(no_end);
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(count(EventKind::replica_damaged), 0);
}

TEST_F(CatchUpUnderLoad, ACopyThatAFailoverBreaksOffSendsThePagesThatWereOnlyPatched) {
  const auto no_pages = drop(a<CopyPages>());
  start_copy_to_c();
  wait(2s);
  world.habits.stirs_every = 0ns;
  wait(kPromptly);
  lift(no_pages);
  const auto none_from_a = drop(from(A) & a<CopyPages>());
  A.crash();
  A.start();
  world.leases.cut_off = {A.name};
  wait(kPromised);
  lift(none_from_a);
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(count(EventKind::replica_damaged), 0);
}

using CreatorLosesPower = ScenarioWith<int>;
INSTANTIATE_TEST_SUITE_P(, CreatorLosesPower, testing::Range(0, 24));

TEST_P(CreatorLosesPower, AVmWithARootHasAllOfItOrDoesNotExist) {
  constexpr ImageSizes kSizes{4, 4};
  const auto create = [&] {
    // The program's second page stands for the root, and the guest's audit would miss it.
    const Bytes image = load_program(world.sim, world.audit, kSizes).image;
    const size_t half = image.size() / 2;
    D.node().create({"new", kSizes, {D.name, A.name, B.name}, image.slice(0, half), {image.slice(half)}},
                    [](const Result<VmRecord>&) {});
  };
  create();
  wait(GetParam() * GetParam() * 100us);
  D.lose_power();
  D.start();
  wait(30s);
  if (operate.find("new") == nullptr) {
    EXPECT_TRUE(D.node().report("new").replicas.empty());
    create();
  }
  ASSERT_TRUE(world.poll_until([&] { return operate.find("new") && world.fully_protected(vm("new")); }, 10s));
  world.host(vm("new").record().holder).crash();
  EXPECT_TRUE(answered(clients.send("new", {}), kPromised));
}

TEST_F(CatchUp, HalfOfARootIsClearedAway) {
  constexpr ImageSizes kSizes{4, 4};
  const Bytes image = load_program(world.sim, world.audit, kSizes).image;
  D.node().create({"new", kSizes, {D.name, A.name, B.name}, image, std::vector(100'000, image)},
                  [](const Result<VmRecord>&) { ADD_FAILURE() << "it was stored whole"; });
  ASSERT_EQ(await(EventKind::replica_created), &D);
  for (int writes = 0; writes < 2; ++writes) {  // The replica's own record, and a part of the root.
    const uint64_t before = D.store().position();
    ASSERT_TRUE(within(kPromptly, [&] { return D.store().position() > before; }));
  }
  D.crash();
  D.start();
  EXPECT_EQ(await(EventKind::replica_removed), &D);
  launch("new", {D.name, A.name, B.name});
}

TEST_F(CatchUp, ANewVmNeedsNoCopy) {
  const uint64_t copies = world.sim.counters[EventKind::copy_started];
  launch("new", {D.name, E.name, A.name});
  EXPECT_EQ(world.sim.counters[EventKind::copy_started], copies);
}

TEST_F(CatchUp, AReplicaThatMissedAFewPagesCopiesOnlyThose) {
  ASSERT_TRUE(answered(settle({&A}, 200), kPromptly));
  wait(kPromptly);
  ASSERT_TRUE(answered(settle({&A}, 0), kPromptly));
  wait(kPromptly);
  C.lose_power();
  ASSERT_TRUE(answered(settle({&A}, 1), kPromptly));
  wait(10s);
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(count(EventKind::copy_finished), 1);
  // The page itself, and those of the guest's registers, its list of orders, the journal and the reply.
  const std::vector<FollowerStatus> replicas = status().replicas;
  EXPECT_LE(std::ranges::find(replicas, C.name, &FollowerStatus::host)->copied_bytes, 5 * kMaxPatchSize);
}

TEST_F(CatchUp, ACorruptPageIsNeverGivenToAGuest) {
  ASSERT_TRUE(answered(settle({&A}, 200), kPromptly));
  wait(kPromptly);
  while (read_image(A.store(), vm().record().id, Space::memory, [](uint32_t, std::string_view) {})) {
    A.disk.files->rot(storage::segments::kDataName);
  }
  drop(a<PagesFound>());  // Or it would be mended before the VM has left.
  A.machines().kill_one();
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_EQ(count(EventKind::replica_damaged, &A), 1);
  EXPECT_NE(running_on(), &A);
  EXPECT_EQ(recover(), "");
}

}  // namespace
}  // namespace keel::sim
