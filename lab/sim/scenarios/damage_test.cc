// Pages that rot or cannot be read, on more hosts than a copy could make up for.
#include "protocol/records/salvage.h"
#include "sim/scenarios/rot.h"
#include "sim/scenarios/scenario.h"
#include "storage/segments/survey.h"

namespace keel::sim {
namespace {

class Damage : public Scenario {
 protected:
  Damage() : Scenario({}, {256, 32}) {}

  void SetUp() override {
    Scenario::SetUp();
    ASSERT_TRUE(answered(settle({&A}, 250), kPromptly));
    wait(kPromptly);
  }

  void expect_resumes_with(const Request& confirmed) {
    EXPECT_TRUE(answered(settle({&B}), 2 * kPromised));
    EXPECT_TRUE(answered_again(confirmed));
    EXPECT_EQ(recover(), "");
  }
};

// Whether the hosts lose power before their disks read again.
class ReadOutage : public Damage, public testing::WithParamInterface<bool> {};

TEST_P(ReadOutage, OnEveryHostCostsOnlyTime) {
  const Request& confirmed = settle({&A});
  ASSERT_TRUE(answered(confirmed, kPromptly));
  wait(kPromptly);
  for (Host* host : {&A, &B, &C}) host->disk.files->fail_all_reads(true);
  A.machines().kill_one();
  ASSERT_TRUE(within(10s, [&] {
    return std::ranges::all_of(std::array{&A, &B, &C},
                               [&](Host* host) { return count(EventKind::replica_damaged, host) > 0; });
  }));
  wait(kPromptly);
  for (Host* host : {&A, &B, &C}) {
    if (GetParam()) host->lose_power();
    host->disk.files->fail_all_reads(false);
    host->start();
  }
  expect_resumes_with(confirmed);
}

INSTANTIATE_TEST_SUITE_P(Damage, ReadOutage, testing::Bool());

TEST_F(Damage, TwoReplicasWithDifferentBadPagesMendEachOther) {
  C.lose_power();
  const Request& confirmed = settle({&A});
  ASSERT_TRUE(answered(confirmed, kPromptly));
  wait(kPromptly);
  rot_a_page(A, vm().record().id);
  rot_a_page(B, vm().record().id);
  expect_resumes_with(confirmed);
  EXPECT_EQ(count(EventKind::cleared, &A) + count(EventKind::cleared, &B), 2);
}

TEST_F(Damage, ALaggardFetchesTheLastCommitsFromAReplicaThatCannotBeMended) {
  C.crash();
  const Request& confirmed = settle({&A});
  ASSERT_TRUE(answered(confirmed, kPromptly));
  wait(kPromptly);
  drop(a<PagesFound>());
  rot_a_page(B, vm().record().id);
  A.lose_power();
  C.start();
  expect_resumes_with(confirmed);
}

TEST_F(Damage, AForcedRecoveryWaitsForAFresherReplicaThatIsBeingMended) {
  const auto plan = [&] {
    const VmRecord record = vm().record();
    return plan_salvage(record, {{B.name, B.node().report()}, {C.name, C.node().report()}});
  };
  C.crash();
  const Request& confirmed = settle({&A});
  ASSERT_TRUE(answered(confirmed, kPromptly));
  wait(kPromptly);
  const auto unmended = drop(a<PagesFound>() | (to(B) & a<Fetch>()));
  rot_a_page(B, vm().record().id);
  A.lose_power();
  C.start();
  wait(5s);
  ASSERT_FALSE(plan()) << "it would go on from " << plan()->survivor.value;
  EXPECT_NE(plan().error().message.find("is mending it"), std::string::npos);
  wait(1min);
  ASSERT_TRUE(plan()) << "one that cannot be mended holds nothing up";
  EXPECT_EQ(plan()->survivor, C.name);
  lift(unmended);
  expect_resumes_with(confirmed);
}

TEST_F(Damage, AClaimantMendsItsFresherLogBeforeItTrustsASuspect) {
  const auto old = A.disk.files->copy();
  const auto behind = drop(to(B) & a<Append>());
  world.leases.cut_off = {A.name, B.name};
  world.leases.rule = [&](const HostId& writer, const Entry&) {
    return writer == C.name ? Fate::pass : Fate::drop;
  };
  const Request& confirmed = settle({&A});
  ASSERT_TRUE(answered(confirmed, kPromptly));
  A.put_back(old, true);
  const auto unmended = hold(a<PagesFound>() | (to(C) & a<Fetch>()));
  rot_a_page(C, vm().record().id);
  ASSERT_EQ(await(EventKind::claimed), &C);

  world.leases.rule = nullptr;
  world.leases.heal();
  A.start();
  wait(5s);
  EXPECT_EQ(count(EventKind::fetching, &C), 0);
  EXPECT_EQ(count(EventKind::stamped), 0);
  lift(behind);
  lift(unmended);
  expect_resumes_with(confirmed);
}

TEST_F(Damage, AnOperatorCanGiveUpAFresherLogThatASuspectWaitsFor) {
  const auto plan = [&] {
    return plan_salvage(
        vm().record(),
        {{A.name, A.node().report()}, {B.name, B.node().report()}, {C.name, C.node().report()}});
  };
  const auto old = A.disk.files->copy();
  const auto behind = drop(to(B) & a<Append>());
  world.leases.cut_off = {A.name, B.name};
  world.leases.rule = [&](const HostId& writer, const Entry&) {
    return writer == C.name ? Fate::pass : Fate::drop;
  };
  ASSERT_TRUE(answered(settle({&A}), kPromptly));
  A.put_back(old, true);
  drop(a<PagesFound>() | (to(C) & a<Fetch>()));
  rot_a_page(C, vm().record().id);
  ASSERT_EQ(await(EventKind::claimed), &C);
  world.leases.rule = nullptr;
  world.leases.heal();
  lift(behind);
  A.start();
  wait(5s);
  ASSERT_FALSE(plan());
  EXPECT_NE(plan().error().message.find("is mending it"), std::string::npos) << plan().error().message;

  wait(1min);
  const Result<Salvage> found = plan();
  ASSERT_TRUE(found) << found.error().message;
  EXPECT_TRUE(found->given_up.contains(C.name));
  Host& survivor = found->survivor == A.name ? A : B;
  vm().doomed = true;
  survivor.node().force(
      vm().record(), [](const auto&) {}, found->holder_is_stuck);
  EXPECT_EQ(await(EventKind::settled, 30s), &survivor);
}

// Whether the hosts also restart, which leaves their images at different checkpoints.
class DamagedLeaves : public Damage, public testing::WithParamInterface<bool> {
 protected:
  auto leaves_of(Host& host) {
    return storage::segments::survey(*host.disk.files, 0)->replays.at(vm().record().id).leaves->places;
  }

  void SetUp() override {
    Damage::SetUp();
    for (int tries = 0; leaves_of(A).size() < 2 || leaves_of(B).size() < 2; ++tries) {
      ASSERT_LT(tries, 500);
      ASSERT_TRUE(answered(settle({&A}, 250), kPromptly));
      wait(kPromptly);
    }
    C.lose_power();
  }

  void rot(Host& host, const storage::segments::Extents& copy) {
    rot_at(host, copy.at(0).address);
    host.node().replica_damaged(vm().record().id, "rot");
  }

  void restart_if_asked() {
    for (Host* host : {&A, &B}) {
      if (!GetParam()) break;
      host->crash();
      host->start();
    }
  }
};

TEST_P(DamagedLeaves, ThatAreTheSameOnBothReplicasCostNothing) {
  const Request& confirmed = settle({&A});
  ASSERT_TRUE(answered(confirmed, kPromptly));
  wait(kPromptly);
  for (Host* host : {&A, &B}) {
    for (const auto& [number, place] : leaves_of(*host)) rot(*host, place.extents);
  }
  restart_if_asked();
  expect_resumes_with(confirmed);
}

TEST_P(DamagedLeaves, OfTwoReplicasAreMendedFromEachOther) {
  const Request& confirmed = settle({&A});
  ASSERT_TRUE(answered(confirmed, kPromptly));
  wait(kPromptly);
  const auto unmended = drop(a<PagesFound>());
  for (Host* host : {&A, &B}) {
    const auto places = leaves_of(*host);
    const auto& place = (host == &A ? *places.begin() : *places.rbegin()).second;
    rot(*host, place.extents);
    rot(*host, place.mirror);
  }
  wait(kPromptly);
  lift(unmended);
  restart_if_asked();
  expect_resumes_with(confirmed);
}

INSTANTIATE_TEST_SUITE_P(Damage, DamagedLeaves, testing::Bool());

TEST_F(Damage, TheOnlyOtherLogIsNotGivenUpForOneBadPage) {
  drop(touching(C) | touching(D) | touching(E));
  const Request& confirmed = settle({&A});
  ASSERT_TRUE(answered(confirmed, kPromptly));
  wait(kPromptly);
  drop(from(A) & (a<PagesFound>() | a<CopyPages>()));
  rot_a_page(B, vm().record().id);
  ASSERT_EQ(await(EventKind::copy_started), &A);
  wait(kPromptly);
  A.wipe();
  A.start();
  world.network.heal();
  expect_resumes_with(confirmed);
}

// Each host has lost power, and only A and B have the last commit.
class BadCheckpoints : public Scenario {
 protected:
  BadCheckpoints() : Scenario(with_long_logs()) {}

  static sim::Setup with_long_logs() {
    sim::Setup setup;
    setup.store.settings = {.segment = 256 * KiB, .new_key = storage::segments::Settings::tiny(1).new_key};
    return setup;
  }

  void SetUp() override {
    Scenario::SetUp();
    for (CheckpointNumber& number : on_all) number = confirm();
    C.lose_power();
    world.leases.down = true;
    for (CheckpointNumber& number : on_two) number = confirm();
    confirm();
    A.lose_power();
    B.lose_power();
    world.leases.heal();
  }

  CheckpointNumber confirm() {
    confirmed = &settle({&A}, 4);
    EXPECT_TRUE(answered(*confirmed, kPromised));
    wait(kPromptly);
    return tip(A).number;
  }

  void start_with_bad(Host& host, CheckpointNumber number) {
    using namespace storage;
    const segments::Replay replay = segments::survey(*host.disk.files, 0)->replays.at(vm().record().id);
    const auto found = std::ranges::find_if(replay.committed, [=](const segments::Unread& each) {
      return each.checkpoint && each.checkpoint->position.number == number;
    });
    ASSERT_NE(found, replay.committed.end());
    rot_at(host, found->body.at(0).address);
    const auto twins = host.disk.files->open(segments::kAcknowledgedName, Access::write).value();
    ASSERT_TRUE(twins->resize(kBlockSize));  // It may still have one.
    world.audit.rotten = host.name;
    host.start();
    ASSERT_TRUE(within(kPromised, [&] { return count(EventKind::replica_damaged, &host) > 0; }));
  }

  void expect_no_loss() {
    EXPECT_TRUE(answered(settle({&B}), 2 * kPromised));
    EXPECT_TRUE(answered_again(*confirmed));
    EXPECT_EQ(recover(), "");
  }

  std::array<CheckpointNumber, 2> on_all{};
  std::array<CheckpointNumber, 2> on_two{};
  const Request* confirmed = nullptr;
};

TEST_F(BadCheckpoints, ThatOnlyTheOtherDamagedLogHasAreFilledFromIt) {
  start_with_bad(A, on_two[0]);
  start_with_bad(B, on_two[1]);
  C.start();
  expect_no_loss();
}

TEST_F(BadCheckpoints, ThatTheLaggardHasAppliedDoNotKeepTheRestFromIt) {
  start_with_bad(A, on_all[1]);
  start_with_bad(B, on_all[1]);
  C.start();
  expect_no_loss();
}

TEST_F(BadCheckpoints, CostNothingIfThePowerFailsAgainBeforeAndAfterTheyAreFilled) {
  const auto cut_power = [&] {
    for (Host* host : {&A, &B}) {
      host->lose_power();
      host->start();
    }
  };
  const auto unfilled = drop(a<PagesFound>());
  start_with_bad(A, on_two[1]);
  start_with_bad(B, on_two[0]);
  world.audit.rotten.reset();  // No later start may find damage.
  wait(kPromptly);
  cut_power();
  lift(unfilled);
  ASSERT_EQ(await(EventKind::cleared), &A);
  wait(kPromptly);
  cut_power();
  C.start();
  expect_no_loss();
  cut_power();
  expect_no_loss();
}

TEST_F(BadCheckpoints, ThatNoLogHasPauseTheVm) {
  start_with_bad(A, on_two[0]);
  start_with_bad(B, on_two[0]);
  C.start();
  wait(10s);
  EXPECT_EQ(count(EventKind::settled), 0);
}

// Every page of it passes its sum, although some are old.
TEST_F(Damage, HalfACopyIsNeverTakenForMended) {
  drop(a<PagesFound>() | a<CopyPages>());
  drop(to(C) & a<Append>());
  ASSERT_TRUE(answered(settle({&A}, 3), kPromptly));
  wait(kPromptly);
  rot_a_page(C, vm().record().id);
  ASSERT_TRUE(
      world.poll_until([&] { return C.node().report().replicas.at(0).last.number == tip(A).number; }, 5s));
  wait(kPromptly);
  C.lose_power();
  world.audit.rotten = C.name;
  world.network.heal();
  drop(a<CopyBegin>());
  C.start();
  wait(5s);
  EXPECT_TRUE(C.node().report().replicas.at(0).copying);
  EXPECT_EQ(recover(), "");
}

}  // namespace
}  // namespace keel::sim
