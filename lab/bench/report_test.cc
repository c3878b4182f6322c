// Histories whose figures can be worked out by hand.
#include "bench/report.h"

#include <gmock/gmock.h>

#include <fstream>

#include "bench/clocks.h"
#include "bench/report_keys.h"

namespace keel::bench {
namespace {

using testing::HasSubstr;

// a/0 runs on h1 with h2 and h3, a/1 on h1 with h4 and h5, and b/0 on h4 with h5 and h6.
class ReportTest : public testing::Test {
 protected:
  ReportTest() {
    for (const char* label : {"a/0", "a/1", "b/0"}) {
      history.vms.push_back({.label = label,
                             .vm_class = std::string(label, 1),
                             .audit = load::Audited{},
                             .running_on = {"h"},
                             .replicas = {3, {"h", true}}});
    }
    run_on(0, -1, "h1", 1, "h1,h2,h3");
    run_on(1, -1, "h1", 1, "h1,h4,h5");
    run_on(2, -1, "h4", 1, "h4,h5,h6");
  }

  void event(VmIndex vm, Seconds at, std::string host, std::string kind, uint64_t generation,
             std::string detail = "") {
    history.events.push_back({at, std::move(host), std::move(kind), vm, "", generation, std::move(detail)});
  }

  void run_on(VmIndex vm, Seconds at, const std::string& host, uint64_t generation,
              const std::string& members) {
    event(vm, at, host, "resumed", generation, members);
    event(vm, at, host, "fully_protected", generation, members);
  }

  // a/0 fails over to h2, which resumes it 0.1 s after it first suspects.
  void fail_over(Seconds suspected) {
    event(0, suspected, "h2", "suspected", 1);
    event(0, suspected + 0.01, "h2", "claimed", 2, "failover");
    event(0, suspected + 0.03, "h2", "fenced", 2);
    event(0, suspected + 0.06, "h2", "settled", 2);
    event(0, suspected + 0.1, "h2", "resumed", 2, "h1,h2,h3");
  }

  void settle(VmIndex index, Seconds due, Seconds decided, bool probe = false) {
    VmHistory& vm = history.vms[index];
    const auto id = static_cast<uint32_t>(vm.instructions.size());
    const uint32_t number = id + 1;
    vm.instructions.push_back(
        {due, due, decided, probe, load::Receipt{id, number, {number}, {}, {{number}}}});
    vm.decisions.push_back({decided, number, 1, 0, load::Stamp{number, id}});
    vm.numbers.push_back(number);
    vm.audit->swaps = number;
  }

  // a/0 runs a chain on one key. Each step is when the bank decided it, and when the guest heard of that.
  void chain(Seconds due, uint64_t key, const std::vector<std::pair<Seconds, Seconds>>& steps) {
    VmHistory& vm = history.vms[0];
    vm.chain = steps.size();
    const auto id = static_cast<uint32_t>(vm.instructions.size());
    load::Receipt receipt{id, id + 1, {id + 1}};
    for (const auto& [decided, heard] : steps) {
      const auto number = static_cast<uint32_t>(++vm.audit->swaps);
      vm.decisions.push_back(
          {decided, number, 1, 0, load::Stamp{id + 1, id, static_cast<uint16_t>(receipt.swaps.size())}});
      receipt.swaps.push_back({number, static_cast<float>(heard - due)});
    }
    vm.instructions.push_back({due, due, steps.back().second, false, receipt});
    vm.numbers.push_back(id + 1);
    history.chain_keys.resize(1);
    history.chain_keys[0].push_back(key);
  }

  void fault(FaultKind kind, Seconds at, Seconds healed, Names servers, std::vector<Names> groups = {}) {
    history.faults.push_back({kind, at, at, healed, std::move(servers), std::move(groups)});
  }

  Report report() const { return judge(history); }

  History history{.duration = 100,
                  .end = 100,
                  .hosts = {"h1", "h2", "h3", "h4", "h5", "h6"},
                  .lease_members = {"lease1", "lease2", "lease3"}};
};

TEST_F(ReportTest, HasEveryKeyThatAHoldMayName) {
  const Report all = report();
  for (const std::string_view key : kHoldKeys) EXPECT_TRUE(all.contains(key)) << key;
  EXPECT_THAT(report_text(all), testing::EndsWith("PASSED\n"));
}

TEST_F(ReportTest, GoodputIsJudgedOnlyWhileMoreIsDueThanCanBeDecided) {
  for (int i = 0; i < 10; ++i) settle(2, 1, 1.5);
  EXPECT_TRUE(report()["goodput_kept"].is_null());
  for (int i = 0; i < 20; ++i) settle(2, 2, i < 8 ? 2.5 : i < 18 ? 3.5 : 4.5);
  settle(2, 7.4, 7.45);
  settle(2, 7.6, 7.602);
  const Report all = report();
  EXPECT_EQ(all["best_per_s"], 10);
  EXPECT_EQ(all["overload"], 2);
  EXPECT_EQ(all["goodput_kept"], 0.8);
  EXPECT_EQ(all["after_backlog_p99_ms"], 2);
}

TEST_F(ReportTest, PercentilesLeaveOutWarmUpProbesAndDisturbedVms) {
  settle(2, -0.5, 9);
  for (int i = 1; i <= 100; ++i) settle(2, 50, 50 + i / 1000.0);
  settle(2, 50, 59, true);
  fault(FaultKind::slow_disk, 40, 45, {"h2"});
  settle(0, 29.9, 29.901);
  settle(0, 30.1, 30.9);
  settle(0, 54.9, 55.7);
  const Report all = report();
  EXPECT_EQ(all["instructions"], 103);
  EXPECT_EQ(all["p50_ms"], 50);
  EXPECT_EQ(all["p99_ms"], 99);
  EXPECT_EQ(all["class_p99_ms"], (Report{{"a", 1}, {"b", 99}}));
  EXPECT_EQ(all["all_p99_ms"], 800);
}

TEST_F(ReportTest, EachStepOfAChainIsTimedFromTheOutcomeBeforeIt) {
  chain(10, 1, {{10.002, 10.5}, {10.503, 11}, {11.004, 11.5}});
  const Report all = report();
  EXPECT_EQ(all["instructions"], 1);
  EXPECT_EQ(all["p50_ms"], 3);
  EXPECT_EQ(all["p99_ms"], 4);
  EXPECT_EQ(all["reply_p50_ms"], 1500);
  EXPECT_EQ(all["passed"], true);
}

TEST_F(ReportTest, AChainThatWaitsForItsKeyDoesNotCountTheBanksDelaysAheadOfIt) {
  chain(10, 1, {{10.002, 10.5}, {10.503, 11}});
  chain(10.25, 1, {{11.004, 11.5}, {11.501, 12}});
  EXPECT_EQ(report()["p99_ms"], 7);
  history.chain_keys[0][1] = 2;
  EXPECT_EQ(report()["p99_ms"], 754);
}

TEST_F(ReportTest, AFailoverBetweenAChainsStepsIsNotTheBanksDelay) {
  chain(10, 1, {{10.002, 11.25}, {11.252, 11.5}});
  fail_over(11);
  EXPECT_EQ(report()["all_p99_ms"], 1250);
}

TEST_F(ReportTest, AChainThatStopsHalfWayWaitsUntilTheEnd) {
  chain(10, 1, {{10.002, 10.5}, {10.503, 11}});
  history.vms[0].instructions[0] = {10, 10};
  history.vms[0].decisions.pop_back();
  EXPECT_EQ(report()["p50_ms"], 2);
  EXPECT_EQ(report()["p99_ms"], 89998);
}

TEST_F(ReportTest, TheClientsReplyAndTheBytesWrittenForEachSentCanBeHeld) {
  for (int i = 1; i <= 100; ++i) {
    settle(2, 50, 50.001);
    history.vms[2].instructions.back().answered = 50 + i / 1000.0;
  }
  EXPECT_EQ(report()["written_per_sent"], Report());
  history.costs = {.net_bytes = 1000, .disk_bytes = 2400};
  for (const auto& [key, value] :
       {std::pair{"reply_p50_ms", 50.0}, {"reply_p99_ms", 99}, {"written_per_sent", 2.4}}) {
    history.holds = {{key, "", value}};
    EXPECT_EQ(report()["passed"], true) << key;
    history.holds = {{key, "", value - 0.01}};
    EXPECT_EQ(report()["passed"], false) << key;
  }
}

TEST_F(ReportTest, AHostThatMissesPingsWhileItWorksThroughABacklogBreaksNoPromise) {
  fault(FaultKind::silence, 10, 16, {"h1"});
  for (const Seconds decided : {11, 13, 15}) settle(0, 9, decided);
  settle(0, 10.1, 17, true);
  EXPECT_EQ(report()["violations"], 0);
  history.vms[0].decisions[1].at = 14.5;
  EXPECT_EQ(report()["violations"], 1);
}

TEST_F(ReportTest, EachFaultHasItsOwnOutagesAndTheLatencyOfUntouchedVmsAroundIt) {
  fault(FaultKind::crash, 20, 30, {"h1"});
  fault(FaultKind::crash, 70, 80, {"h3"});
  fail_over(21);
  settle(0, 20.5, 21.25);
  settle(2, 14, 14.9);
  settle(2, 16, 16.002);
  settle(2, 22, 22.005);
  settle(2, 24, 24.003);
  settle(2, 29, 29.9);
  const Report faults = report()["by_fault"];
  ASSERT_EQ(faults.size(), 2);
  EXPECT_EQ(faults[0]["failover_s"], (Report{{"count", 1}, {"median", 1.25}, {"worst", 1.25}}));
  EXPECT_EQ(faults[0]["p99_before_ms"], 2);
  EXPECT_EQ(faults[0]["p99_during_ms"], 5);
  EXPECT_EQ(faults[0]["p99_after_ms"], 3);
  EXPECT_EQ(faults[1]["failover_s"]["count"], 0);
}

TEST_F(ReportTest, ABurstCoversItsVmAndThoseOnItsHostForAtLeastTwoSeconds) {
  history.bursts = {{0, 10, 10.4, 10.5}};
  settle(0, 11.9, 11.93);
  settle(0, 12.1, 13);
  settle(1, 10.2, 10.21);
  settle(2, 10.2, 10.7);
  const Report all = report();
  EXPECT_EQ(all["burst_p99_ms"], 30);
  EXPECT_EQ(all["neighbour_p99_ms"], 10);
  EXPECT_EQ(all["burst_s"], 0.5);
  EXPECT_EQ(all["after_burst_ms"], 100);
}

TEST_F(ReportTest, ProtectionThatFlickersBeforeAFaultIsNoticedHasNotReturned) {
  fault(FaultKind::wipe, 10, 11, {"h3"});
  for (const auto& [lost, regained] : {std::pair{10.05, 10.1}, {10.5, 25.0}, {27.0, 28.0}}) {
    event(0, lost, "h1", "degraded", 1, "h1,h2,h3");
    event(0, regained, "h1", "fully_protected", 1, "h1,h2,h3");
  }
  EXPECT_EQ(report()["reprotect_s"], 15);
}

TEST_F(ReportTest, AnOutageEndsWithANewlySentInstructionAndSplitsIntoPhases) {
  settle(0, 9.999, 10.001);
  fault(FaultKind::crash, 10, 20, {"h1"});
  fail_over(11);
  settle(0, 10.1, 11.15, true);
  settle(0, 10.5, 11.4);
  event(0, 22, "h2", "fully_protected", 2, "h1,h2,h3");
  history.lease_counts = {{5, 90}, {9, 100}, {11.5, 107}, {30, 500}};
  const Report all = report();
  EXPECT_EQ(all["outage_s"], 1.15);
  EXPECT_EQ(all["backlog_s"], 0.25);
  EXPECT_EQ(all["reprotect_s"], 12);
  EXPECT_EQ(all["failovers"], 1);
  EXPECT_EQ(all["needless_failovers"], 0);
  EXPECT_EQ(all["lease_requests"], 7);
  EXPECT_EQ(all["failover_s"]["detect"]["worst"], 1);
  EXPECT_EQ(all["failover_s"]["settle"]["worst"], 0.03);
  EXPECT_EQ(all["passed"], true);
}

TEST_F(ReportTest, AnOutageCountsFromTheReturnOfEitherQuorum) {
  for (const Names& others : {Names{"h2"}, Names{"lease1", "lease3"}}) {
    history.faults.clear();
    fault(FaultKind::crash, 10, 50, {"h1"});
    fault(FaultKind::pause, 10.2, 30, others);
    if (history.vms[0].instructions.empty()) {
      fail_over(30.3);
      settle(0, 10.3, 30.5, true);
    }
    EXPECT_EQ(report()["outage_s"], 0.5);
    EXPECT_EQ(report()["passed"], true);
  }
}

TEST_F(ReportTest, ASlowFailoverBreaksThePromise) {
  fault(FaultKind::crash, 10, 50, {"h1"});
  fail_over(13);
  settle(0, 10.1, 13.2, true);
  EXPECT_EQ(report()["passed"], false);
  EXPECT_THAT(report()["findings"].dump(), HasSubstr("promise 5: a/0: it took 3.10 s"));
}

TEST_F(ReportTest, SoDoesWaitingOutAPartitionButNotASlowGuest) {
  settle(0, 10.1, 20.1, true);
  fault(FaultKind::partition, 10, 20, {"h1"}, {{"h1"}, {"h2", "h3"}});
  EXPECT_EQ(report()["violations"], 1);
  history.faults[0].healed = 10.5;
  EXPECT_EQ(report()["violations"], 0);
}

TEST_F(ReportTest, AFailoverIsNeedlessUnlessThePrimaryWasCutFromBothBackups) {
  fail_over(11);
  fault(FaultKind::partition, 10, 20, {"h1"}, {{"h1"}, {"h2"}});
  fault(FaultKind::slow_disk, 10, 20, {"h1"});
  EXPECT_EQ(report()["needless_failovers"], 1);
  fault(FaultKind::crash, 10, 20, {"h3"});
  EXPECT_EQ(report()["needless_failovers"], 0);
}

TEST_F(ReportTest, OrItAloneWasOnALinkThatMakesAHostSick) {
  fail_over(11);
  fault(FaultKind::slow_net, 10, 20, {"h1"});
  EXPECT_EQ(report()["needless_failovers"], 1);
  fault(FaultKind::slow_net, 10, 20, {"h1"}, {{"h1"}});
  EXPECT_EQ(report()["needless_failovers"], 0);
  fault(FaultKind::slow_net, 10, 20, {"h3"}, {{"h3"}});
  EXPECT_EQ(report()["needless_failovers"], 1);
}

TEST_F(ReportTest, AMoveCountsItsLongestGapUnlessAFaultHitIt) {
  history.faults.push_back({FaultKind::move, 10, 10, 10.1, {"h1", "h6"}, {}, {0}, 10.1});
  for (const Seconds decided : {10.002, 10.004, 10.024, 10.025}) settle(0, 10.001, decided, true);
  EXPECT_EQ(report()["move_outage_s"], 0.02);
  fault(FaultKind::crash, 10.05, 11, {"h6"});
  EXPECT_EQ(report()["move_gap_s"]["count"], 0);
}

TEST_F(ReportTest, HoldsAreUpperLimitsExceptForBackgroundWork) {
  history.vms[0].audit->disk = {100, 90};
  history.vms[1].audit->disk = {100, 100};
  history.vms[2].audit->memory = {1000, 1000};
  settle(2, 1, 1.004);
  const auto passes = [&](Hold hold) {
    history.holds = {std::move(hold)};
    return report()["passed"].get<bool>();
  };
  EXPECT_TRUE(passes({"background_done", "", 0.95}));
  EXPECT_FALSE(passes({"background_done", "", 0.96}));
  EXPECT_TRUE(passes({"p99_ms", "", 4}));
  EXPECT_FALSE(passes({"p99_ms", "", 3.9}));
  settle(0, 2, 2.002);
  EXPECT_TRUE(passes({"class_p99_ms", "", 4}));
  EXPECT_FALSE(passes({"class_p99_ms", "", 3}));
  EXPECT_TRUE(passes({"class_p99_ms", "a", 3}));
  EXPECT_FALSE(passes({"instructions", "", 0}));
}

TEST_F(ReportTest, SplitsTheMeanWaitAndPricesABlock) {
  settle(2, 1, 1.004);
  settle(2, 2, 2.016);
  EXPECT_TRUE(report()["mean_wait_ms"].empty());
  EXPECT_TRUE(report()["cpu_us_per_block"].is_null());
  history.traffic = {.blocks = 500'000, .checkpoints = 700, .mean_wait = {0.001, 0.002, 0.003, 0.0005}};
  history.costs.cpu_seconds = 10;
  const Report all = report();
  EXPECT_EQ(all["all_p50_ms"], 4);
  EXPECT_EQ(all["mean_wait_ms"]["turn"], 2);
  EXPECT_EQ(all["mean_wait_ms"]["rest"], 3.5);
  EXPECT_EQ(all["blocks_per_s"], 5000);
  EXPECT_EQ(all["checkpoints_per_s"], 7);
  EXPECT_EQ(all["cpu_us_per_block"], 20);
}

TEST_F(ReportTest, WarnsWhenTheBenchItselfIsTheLimit) {
  settle(2, 1, 1.004);
  history.traffic.busiest = {{"keeld", 0.95}, {"bench-load", 0.5}};
  EXPECT_EQ(report()["busiest_thread"]["keeld"], 0.95);
  EXPECT_THAT(report_text(report()), testing::Not(testing::HasSubstr("Warnings")));
  history.traffic.busiest = {{"bank-net", 0.9}, {"bench-load", 0.85}};
  history.vms[2].instructions.back().lag = 0.003;
  for (const char* warning : {"bank hardly kept up", "generator hardly kept up", "generator was late"})
    EXPECT_THAT(report_text(report()), testing::HasSubstr(warning));
}

TEST_F(ReportTest, AHoldOnAFigureThatWasNotMeasuredFails) {
  settle(2, 1, 1.004);
  ASSERT_TRUE(report()["passed"]);
  for (const Hold& hold : {Hold{"burst_p99_ms", "", 1e9}, Hold{"class_p99_ms", "a", 1e9}}) {
    history.holds = {hold};
    EXPECT_TRUE(report()["holds"][0]["value"].is_null()) << hold.key;
    EXPECT_FALSE(report()["passed"]) << hold.key;
  }
}

TEST_F(ReportTest, OutsideFaultsReplaceNoticedSilences) {
  history.origin_ns = 1'800'000'000'000'000'000;
  fault(FaultKind::silence, 9.9, 20, {"h1"});
  fail_over(11);
  settle(0, 10.1, 11.15, true);
  EXPECT_EQ(report()["outage_s"], 1.25);

  const std::string file = testing::TempDir() + "outside-faults.toml";
  std::ofstream(file) << "[[fault]]\nkind = 'partition'\nhosts = ['h1']\nat_unix_s = 1800000010.0\n";
  ASSERT_TRUE(use_outside_faults(history, file));
  std::filesystem::remove(file);
  EXPECT_EQ(report()["outage_s"], 1.15);
  EXPECT_EQ(report()["needless_failovers"], 0);
}

TEST(ForeignClock, TrustsTheQuickestExchangeAndFollowsAJump) {
  constexpr int64_t kAhead = 3'000'000'000'000;
  ForeignClock clock;
  clock.sample(Time(10ms), kAhead + 55'000'000, Time(60ms));
  clock.sample(Time(100ms), kAhead + 101'000'000, Time(102ms));
  clock.sample(Time(10s), 2 * kAhead + 10'001'000'000, Time(10s + 2ms));
  EXPECT_EQ(clock.convert(kAhead + 500'000'000), Time(500ms));
  EXPECT_EQ(clock.convert(2 * kAhead + 11'000'000'000), Time(11s));
}

}  // namespace
}  // namespace keel::bench
