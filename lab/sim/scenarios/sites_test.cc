// Three sites under a controller: A and D are in s0, B and E in s1, and C is alone in s2.
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

constexpr Duration kCalm = 10s;

class ThreeSites : public Scenario {
 protected:
  ThreeSites() : Scenario({.sites = 3, .controller = true, .repair_after = 5s, .rebalance_after = kCalm}) {}

  void SetUp() override {
    Scenario::SetUp();
    wait(5s);
  }

  bool is_member(const Host& host) { return vm().record().member_on(host.name) != nullptr; }

  Result<LossPlan> declare_lost(const std::string& site) {
    std::optional<Result<LossPlan>> outcome;
    world.declare_lost(site, [&](const Result<LossPlan>& declared) { outcome = declared; });
    within(20s, [&] { return outcome.has_value(); });
    return outcome.value_or(fail(Errc::unknown, "no answer"));
  }

  void prefer(const std::string& site) {
    bool done = false;
    D.control().prefer_site("vm", site, [&](const Result<VmRecord>& record) { done = record.has_value(); });
    ASSERT_TRUE(within(5s, [&] { return done; }));
  }
};

TEST_F(ThreeSites, ABackupIsStoodInForWithinItsSite) {
  B.lose_power();
  EXPECT_TRUE(within(kPromised, [&] { return is_member(E); }));
}

TEST_F(ThreeSites, ASpareThatReturnsJustBeforeTheBackupIsNotCalled) {
  B.lose_power();
  E.lose_power();
  wait(4s);
  E.start();
  wait(700ms);
  B.start();
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(count(EventKind::replica_created), 0);
}

// As when its host compares all its replicas at once.
TEST_F(ThreeSites, NorIsOneThatReturnsWithABackupThatIsSlowToCatchUp) {
  B.lose_power();
  E.lose_power();
  wait(4s);
  E.start();
  B.start();
  const auto busy = hold(to(B) & (a<Append>() | a<CopyCompare>()));
  for (int second = 0; second < 8; ++second) {
    EXPECT_TRUE(answered(settle({&A}), kPromptly));
    wait(1s);
  }
  lift(busy);
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(count(EventKind::stand_in_recruited), 0);
}

TEST_F(ThreeSites, OneIsCalledIfTheBackupThatReturnedWithItDiesAgain) {
  B.lose_power();
  E.lose_power();
  wait(4s);
  E.start();
  B.start();
  wait(4s);
  B.lose_power();
  EXPECT_TRUE(within(kPromised, [&] { return is_member(E); }));
}

TEST_F(ThreeSites, ASlowLeaseStoreGetsOnlyOneClaim) {
  world.leases.hold_up = [](const HostId&) { return 250ms; };
  A.lose_power();
  EXPECT_TRUE(answered(settle({&D}), kPromised));
  wait(kPromised);
  EXPECT_EQ(count(EventKind::claim_lost), 0);
}

TEST_F(ThreeSites, OneThatReturnsAloneIs) {
  B.lose_power();
  E.lose_power();
  wait(1500ms);
  E.start();
  EXPECT_NE(await(EventKind::stand_in_recruited, 4s), nullptr);
}

TEST_F(ThreeSites, OutputWaitsForASecondSiteThoughItsOwnHasRoomForACopy) {
  C.lose_power();
  wait(120s);
  EXPECT_EQ(count(EventKind::replica_created), 0);
  EXPECT_TRUE(answered(settle({&A}), kPromptly));
  B.freeze();
  E.freeze();
  EXPECT_FALSE(answered(settle({&A}), 60s));
  EXPECT_EQ(recover(), "");
}

TEST_F(ThreeSites, ADeclaredLossIsRepairedAndTheSitesReturnUndoesThat) {
  EXPECT_EQ(declare_lost("s2").error().code, Errc::conflict);
  EXPECT_EQ(declare_lost("s9").error().code, Errc::not_found);
  C.lose_power();
  ASSERT_TRUE(declare_lost("s2"));
  EXPECT_TRUE(world.poll_until([&] { return is_member(E) && status().fully_protected; }, 20s));
  C.start();
  EXPECT_TRUE(within(20s, [&] { return is_member(C); }));
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(generation(), 1);

  // The declaration was of that one loss.
  const size_t copies = count(EventKind::replica_created);
  C.lose_power();
  wait(60s);
  EXPECT_EQ(count(EventKind::replica_created), copies);
}

TEST_F(ThreeSites, ASiteIsDeclaredLostThoughItsHostStillWritesToTheLeaseStore) {
  drop(touching(C));
  wait(2s);
  Lifetime writing;
  for (Duration at{}; at < 20s; at += 300ms)
    world.sim.after(at, writing.guard([&] { C.run([&] { C.node().receive(C.name, Witness{}); }); }));
  const auto record = [&] { return decode_life(world.leases.get(life_key(C.name))).value(); };
  const uint64_t serial = record().serial;
  EXPECT_TRUE(declare_lost("s2"));
  EXPECT_TRUE(record().lost);
  EXPECT_GT(record().serial, serial + 2);
}

TEST_F(ThreeSites, AHostThatRunsTakesBackAMarkThatLandsLate) {
  const auto is_marked = [&] { return decode_host(world.leases.get(host_key(C.name)))->site_lost; };
  const auto mark = [](HostRecord& record) -> Result<> { return record.site_lost = true, Result<>{}; };
  change_host(A.unchecked_leases(), C.name, mark, [](const auto&) {});
  ASSERT_TRUE(within(1s, is_marked));
  EXPECT_TRUE(within(5s, std::not_fn(is_marked)));
}

TEST_F(ThreeSites, AVmGoesToTheSiteThatItPrefersAndReturnsAfterThatSitesOutage) {
  prefer("s2");
  ASSERT_TRUE(within(3 * kCalm, [&] { return running_on() == &C; }));
  C.lose_power();
  EXPECT_TRUE(answered(settle({&A}), kPromised));
  C.start();
  EXPECT_FALSE(within(kCalm - 1s, [&] { return running_on() == &C; }));
  EXPECT_TRUE(within(3 * kCalm, [&] { return running_on() == &C; }));
}

TEST_F(ThreeSites, TheLaterOfAMoveAndAPreferenceHolds) {
  prefer("s0");
  operate.move("vm", B.name);
  wait(4 * kCalm);
  EXPECT_EQ(running_on(), &B);
  prefer("s0");
  EXPECT_TRUE(within(3 * kCalm, [&] { return running_on() == &A; }));
}

}  // namespace
}  // namespace keel::sim
