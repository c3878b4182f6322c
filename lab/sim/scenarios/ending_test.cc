// The rule for ending a program that has paid (holder/clean_end.h), when the holder changes meanwhile.
#include "protocol/program/declarations.h"
#include "protocol/wire/reasons.h"
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

// The parameter is how long after the request the holder loses power, in steps of 2 ms.
class Ending : public Scenario, public testing::WithParamInterface<int> {
 protected:
  void declare(std::string_view when) {
    const VmId id = vm().record().id;
    Environment seen = holder().node().program(id).value().value().environment;
    Environment wanted = seen;
    wanted.push_back(fmt::format("{}={}", declared::kSafeToEndVariable, when));
    holder().run([&] { holder().node().declare(id, seen, wanted, [](const Result<>&) {}); });
    wait(kPromptly);
  }

  // With no override. It is repeated, as the API does, until a holder decides.
  Result<> restart_through_failover(bool kills = false) {
    RestartRequest request = operate.restart_request("vm", {});
    request.spares_swaps = true;
    request.kills = kills;
    request.grace = 100ms;
    const auto result = std::make_shared<std::optional<Result<>>>();
    const auto note = [result](const Result<>& answer) {
      if (answer || !answer.error().reason.empty()) *result = answer;
    };
    operate.send_restart("vm", request, note);
    wait(GetParam() * 2ms);
    if (!std::exchange(has_failed_over_, true)) A.lose_power();
    result->reset();
    for (int tries = 0; tries < 60 && !*result; ++tries) {
      wait(250ms);
      operate.send_restart("vm", request, note);
    }
    return result->value_or(fail(Errc::unknown, "no holder decided"));
  }

 private:
  bool has_failed_over_ = false;
};

TEST_P(Ending, AnUndeclaredPayerIsLeftAsItIs) {
  declare("none-that-this-release-knows");
  const Result<> refused = restart_through_failover();
  EXPECT_TRUE(!refused && refused.error().is(reason::kUndeclared));
  EXPECT_TRUE(status().undeclared_payer);
  EXPECT_TRUE(answered(settle(), kPromised));
}

TEST_P(Ending, OneThatIsBetweenRequestsIsReplacedAndOwedNothing) {
  declare(declared::kBetweenRequests);
  EXPECT_TRUE(restart_through_failover());
  EXPECT_EQ(status().owed_swaps, 0);
  EXPECT_TRUE(answered(settle(), kPromised));
}

TEST_P(Ending, OneThatIsEndedRegardlessHoldsTheNext) {
  declare("none-that-this-release-knows");
  const Result<> held = restart_through_failover(true);
  EXPECT_TRUE(!held && held.error().is(reason::kHeld));
  EXPECT_EQ(status().owed_swaps, 1);
}

TEST_P(Ending, APaymentOutsideAnyRequestIsRemembered) {
  declare(declared::kBetweenRequests);
  RestartRequest request = operate.restart_request("vm", {.steps = 30});  // Some of them swap.
  request.with.program.environment.push_back(
      fmt::format("{}={}", declared::kSafeToEndVariable, declared::kBetweenRequests));
  operate.send_restart("vm", request, [](const Result<>&) {});
  wait(2s);
  ASSERT_EQ(status().has_paid, true);
  const Result<> refused = restart_through_failover();
  EXPECT_TRUE(!refused && refused.error().is(reason::kStray));
}

// The second restart has no record of its own until it has stored its program.
TEST_P(Ending, AJobThatExitsAtTheSigtermOfARestartThatGaveWayHasNotFinished) {
  const auto job = [this](Prelude prelude) {
    RestartRequest request = operate.restart_request("vm", prelude);
    request.with.program.environment = {fmt::format("{}={}", declared::kKindVariable, declared::kJob)};
    request.with.up_after = {};
    request.kills = true;
    return request;
  };
  const auto send = [this](const RestartRequest& request) {
    operate.send_restart("vm", request, [](const Result<>&) {});
  };
  declare(declared::kBetweenRequests);
  send(job({.stop_steps = 250}));
  wait(1s);
  ASSERT_TRUE(answered(settle(), kPromised));
  send(job({}));
  ASSERT_TRUE(within(kPromised, [&] { return status().restarting == "stopping"; }));
  operate.set_running("vm", false);
  wait(1s);
  RestartRequest second = job({});
  second.with.executable = Bytes(std::string(8 * MiB, 'x'));
  send(second);
  ASSERT_TRUE(within(kPromised, [&] { return status().restarting == "storing"; }));
  wait(GetParam() * 1ms);
  A.lose_power();
  operate.set_running("vm", true);
  ASSERT_TRUE(within(10s, [&] { return status().state == VmState::exited; }));
  wait(1s);
  EXPECT_EQ(status().exit, GuestExit{});
  EXPECT_EQ(status().owed_swaps, 1);
}

INSTANTIATE_TEST_SUITE_P(AtAnyMoment, Ending, testing::Range(0, 12));

}  // namespace
}  // namespace keel::sim
