// Replacing a VM's program, and hosts that cannot run one.
#include "base/codec.h"
#include "protocol/program/declarations.h"
#include "protocol/wire/reasons.h"
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

using namespace std::string_view_literals;

class Restart : public Scenario {
 protected:
  // The result lives as long as the test.
  const std::optional<Result<>>& send(RestartRequest request) {
    auto& result = results_.emplace_back();
    // A simulated guest makes no transfer of two swaps and keeps no books, so it needs nothing of the last.
    request.with.program.environment.push_back(fmt::format("{}=1", declared::kReconcilesVariable));
    operate.send_restart("vm", request, [&result](const Result<>& answer) { result = answer; });
    return result;
  }

  // Repeats it, as the API does, until a holder decides.
  Result<> insist(const RestartRequest& request) {
    for (int tries = 0; tries < 40; ++tries) {
      const auto& result = send(request);
      within(250ms, [&] { return result.has_value(); });
      if (result && (*result || result->error().code == Errc::conflict)) return *result;
      wait(50ms);
    }
    return fail(Errc::unknown, "no holder decided");
  }

  bool reaches(std::string_view phase) {
    return within(kPromised, [&] { return status().restarting == phase; });
  }
  Releases releases() { return holder().node().releases(vm().record().id).value(); }
  RestartRequest back_to(uint64_t release) {
    return {.id = world.sim.random.next(), .finish_within = kDefaultFinishWithin, .back = release};
  }

  std::string program() { return holder().node().program(vm().record().id).value().value().name; }

 private:
  std::deque<std::optional<Result<>>> results_;
};

TEST_F(Restart, AProgramThatCrashesChangesNothingAndFailsNoRequest) {
  const GuestState before = vm().final_guest();
  const uint64_t applied = applied_at_bank();
  const RestartRequest request = operate.restart_request("vm", {.steps = 200, .crashes = Crashes::always});
  const Result<> result = insist(request);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, Errc::conflict);
  EXPECT_NE(result.error().message.find("signal 6"), std::string::npos);
  wait(1s);
  EXPECT_EQ(vm().final_guest().epoch, before.epoch);
  EXPECT_EQ(applied_at_bank(), applied);

  A.lose_power();
  EXPECT_EQ(insist(request).error().message, result.error().message);
  EXPECT_EQ(count(EventKind::restart_failed), 1);
  EXPECT_TRUE(answered(settle(), kPromised));
}

TEST_F(Restart, OpenRequestsFinishAndNewOnesWait) {
  world.bank.down = true;
  const Request& open = settle();
  wait(kPromptly);
  const auto& result = send(operate.restart_request("vm", {.steps = 20}));
  wait(kPromptly);
  const Request& later = clients.send("vm", {});
  wait(2s);
  EXPECT_FALSE(result);
  EXPECT_TRUE(later.open());
  world.bank.down = false;
  EXPECT_TRUE(answered(open, kPromised));
  EXPECT_TRUE(answered(later, kPromised));
  EXPECT_TRUE(result && *result);
}

class WaitingRestart : public Restart {
 protected:
  void SetUp() override {
    Restart::SetUp();
    world.bank.down = true;
    settle({&A});
    wait(kPromptly);
    RestartRequest patient = operate.restart_request("vm", {.steps = 20});
    patient.finish_within = 1h;
    send(patient);
    wait(1s);
    clients.patience = 1h;
    repeated = clients.send("vm", {}, {&A}).submission;
  }

  // The answer lives as long as the test.
  const std::optional<Result<Answer>>& attempt(Host& host, Duration patience) {
    auto& answer = answers_.emplace_back();
    host.node().submit(
        repeated, [&answer](Result<Answer> given) { answer = std::move(given); },
        [this, until = world.sim.now() + patience] { return world.sim.now() > until; });
    return answer;
  }

  Submission repeated;

 private:
  std::deque<std::optional<Result<Answer>>> answers_;
};

TEST_F(WaitingRestart, HoldsOnlyTheAttemptsThatAreStillAwaited) {
  const std::array left{&attempt(A, 20s), &attempt(D, 20s)};
  const std::array awaited{&attempt(A, 1h), &attempt(D, 1h)};
  wait(30s);
  for (const auto* answer : left) EXPECT_EQ(answer->value().error().code, Errc::unknown);
  world.bank.down = false;
  wait(10s);
  for (const auto* answer : awaited) EXPECT_TRUE(answer->value());
}

TEST_F(WaitingRestart, ThePrimarysHostDropsThoseThatTheFirstHostHas) {
  size_t ended = 0;
  drop([&](const Packet& packet) { return ended += packet.as<Submitted>() != nullptr ? 1 : 0, false; });
  attempt(D, 1s);
  wait(30s);
  EXPECT_EQ(status().restarting, "finishing");
  EXPECT_EQ(ended, 1);
}

TEST_F(Restart, ARequestThatCannotFinishIsAbandonedOnlyIfTheNewProgramIsUp) {
  world.bank.down = true;
  const Request& open = settle();
  wait(kPromptly);
  EXPECT_FALSE(insist(operate.restart_request("vm", {.steps = 3, .crashes = Crashes::always})));
  EXPECT_TRUE(open.open());
  clients.excuse("vm");
  EXPECT_TRUE(insist(operate.restart_request("vm", {.steps = 3})));
  ASSERT_TRUE(within(kPromised, [&] { return open.refusal.has_value(); }));
  EXPECT_EQ(open.refusal->code, Errc::abandoned);
}

TEST_F(Restart, AStoppedVmTriesTheProgramAndPutsNothingOut) {
  operate.set_running("vm", false);
  wait(1s);
  const uint64_t applied = applied_at_bank();
  EXPECT_FALSE(insist(operate.restart_request("vm", {.steps = 50, .crashes = Crashes::always})));
  EXPECT_TRUE(insist(operate.restart_request("vm", {.steps = 50})));
  wait(1s);
  EXPECT_EQ(applied_at_bank(), applied);
  operate.set_running("vm", true);
  EXPECT_TRUE(within(kPromised, [&] { return applied_at_bank() > applied; }));
}

TEST_F(Restart, AnOldRestartIsNotDoneAgainAfterANewerOne) {
  const RestartRequest first = operate.restart_request("vm", {});
  const RestartRequest second = operate.restart_request("vm", {});
  for (const auto* request : {&first, &second, &first}) EXPECT_TRUE(insist(*request));
  EXPECT_EQ(program(), second.with.program.name);
}

TEST_F(Restart, TheOldProgramServesDuringTheRehearsal) {
  const auto& result = send(operate.restart_request("vm", {.steps = 3000}));
  ASSERT_TRUE(reaches("rehearsing"));
  EXPECT_TRUE(answered(settle({}, 8), kPromptly));
  EXPECT_EQ(status().restarting, "rehearsing");
  ASSERT_TRUE(within(20s, [&] { return result.has_value(); }));
  EXPECT_TRUE(*result);
  EXPECT_EQ(vm().programs_killed(), 0);
}

TEST_F(Restart, RequestsOutwaitAProgramThatIgnoresTheSignal) {
  EXPECT_TRUE(insist(operate.restart_request("vm", {.stop_steps = 0})));
  const auto& result = send(operate.restart_request("vm", {}));
  ASSERT_TRUE(reaches("stopping"));
  std::vector<std::optional<Result<Answer>>> answers(2);
  for (const uint32_t i : {0, 1}) {
    Host& host = i == 0 ? A : D;
    host.run([&, i] {
      const std::string body = encode(Order{.id = kMaxOrders - 1 - i});
      host.node().submit({"vm", "patient", i, body}, [&, i](const Result<Answer>& it) { answers[i] = it; });
    });
  }
  wait(kDefaultGrace - 1s);
  EXPECT_FALSE(result || answers[0] || answers[1]);
  wait(2s);
  EXPECT_TRUE(result && *result && answers[0] && *answers[0] && answers[1] && *answers[1]);
  EXPECT_EQ(vm().programs_killed(), 1);
}

TEST_F(Restart, GoingBackNeedsNothingAndIsSafeToRepeat) {
  std::vector<RestartRequest> requests;
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(insist(requests.emplace_back(operate.restart_request("vm", {}))));
  EXPECT_FALSE(insist(operate.restart_request("vm", {.steps = 3, .crashes = Crashes::after_rehearsal})));
  EXPECT_EQ(program(), requests[4].with.program.name);
  EXPECT_EQ(releases().in_use.size(), 2);
  EXPECT_FALSE(insist(back_to(4)));
  A.lose_power();
  for (int i = 0; i < 2; ++i) EXPECT_TRUE(insist(back_to(5)));
  EXPECT_EQ(program(), requests[3].with.program.name);
  EXPECT_EQ(releases().previous->number, 6);
  EXPECT_EQ(vm().programs_killed(), 0);
}

TEST_F(Restart, AStoppedProgramThatNeedsASwapToEndIsLeftAsItIs) {
  EXPECT_TRUE(insist(operate.restart_request("vm", {.stop_swaps = 1})));
  operate.set_running("vm", false);
  wait(1s);
  const uint64_t applied = applied_at_bank();
  const RestartRequest request = operate.restart_request("vm", {});
  const GuestState before = vm().final_guest();
  const Result<> refused = insist(request);
  EXPECT_TRUE(!refused && refused.error().is(reason::kNeedsStart));
  wait(1s);
  EXPECT_EQ(applied_at_bank(), applied);
  EXPECT_EQ(vm().final_guest().epoch, before.epoch);
  operate.set_running("vm", true);
  wait(1s);
  EXPECT_TRUE(insist(request));
  EXPECT_EQ(program(), request.with.program.name);
  wait(1s);
  EXPECT_EQ(vm().programs_killed(), 0);
}

TEST_F(Restart, AFailureDoesNotRerunAProgramThatHadEnded) {
  const VmId id = vm().record().id;
  const Environment as_worker = holder().node().program(id).value().value().environment;
  Environment undeclared = as_worker;
  declared::remove_all(undeclared);
  holder().run([&] {
    holder().node().declare(id, as_worker, undeclared,
                            [](const Result<>& done) { EXPECT_TRUE(done) << done.error().message; });
  });
  clients.excuse("vm");
  clients.send("vm", {.kind = Order::Kind::exit});
  wait(1s);
  EXPECT_FALSE(insist(operate.restart_request("vm", {.steps = 3, .crashes = Crashes::after_rehearsal})));
  wait(1s);
  EXPECT_EQ(status().exit, GuestExit{.code = 7}) << status().reason;
  EXPECT_EQ(releases().current->number, 1);
}

enum class Kind : uint8_t { good, bad, with_files };
enum class Blow : uint8_t { power, runner, repeated };  // The last is a loss of power, and then a repeat.

class RestartInterrupted : public Restart,
                           public testing::WithParamInterface<std::tuple<const char*, Kind, Blow>> {};

TEST_P(RestartInterrupted, EndsWithOneWholeReleaseAndKillsNoProgram) {
  const auto [phase, kind, blow] = GetParam();
  EXPECT_TRUE(insist(operate.restart_request("vm", {.steps = 50, .stop_steps = 50})));
  const std::string old = program();
  RestartRequest request = operate.restart_request(
      "vm", {.steps = 50, .crashes = kind == Kind::bad ? Crashes::after_rehearsal : Crashes::never});
  if (kind == Kind::with_files) request.with.files = {request.with.image, 32};
  world.bank.down = true;
  const Request& open = settle();
  world.sim.after(500ms, [this] { world.bank.down = false; });
  wait(kPromptly);
  send(request);
  ASSERT_TRUE(reaches(phase));
  const Request& later = settle({&D});
  if (phase == "finishing"sv || phase == "stopping"sv) wait(10ms);  // So that it is committed.
  blow == Blow::runner ? void(A.machines().kill_one()) : A.lose_power();
  if (blow == Blow::repeated) {
    EXPECT_EQ(insist(request).has_value(), kind != Kind::bad);
  }

  EXPECT_TRUE(answered(open, 8s) && answered(later, 8s));
  EXPECT_TRUE(within(8s, [&] { return status().state == VmState::running && status().restarting.empty(); }));
  const bool may_lapse = blow != Blow::repeated && (phase == "rehearsing"sv || kind == Kind::with_files);
  if (kind == Kind::bad || !may_lapse) {
    EXPECT_EQ(program(), kind == Kind::bad ? old : request.with.program.name);
  }
  EXPECT_EQ(releases().current->program.name, program());
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(vm().programs_killed(), 0);
}

const auto kBlows = testing::Values(Blow::power, Blow::runner, Blow::repeated);
INSTANTIATE_TEST_SUITE_P(Forwards, RestartInterrupted,
                         testing::Combine(testing::Values("rehearsing", "finishing", "stopping", "starting"),
                                          testing::Values(Kind::good, Kind::bad, Kind::with_files), kBlows));
INSTANTIATE_TEST_SUITE_P(Staging, RestartInterrupted,
                         testing::Combine(testing::Values("staging"), testing::Values(Kind::with_files),
                                          kBlows));
INSTANTIATE_TEST_SUITE_P(Backwards, RestartInterrupted,
                         testing::Combine(testing::Values("failed", "reverting"), testing::Values(Kind::bad),
                                          kBlows));

// The parameter is how long after the request the holder loses power, in steps of 1 ms.
class RestartCutShort : public Restart, public testing::WithParamInterface<int> {};

TEST_P(RestartCutShort, LeavesOneWholeProgramAndARepeatFinishesIt) {
  const std::string old = program();
  const RestartRequest request = operate.restart_request("vm", {.steps = 10});
  const auto& result = send(request);
  wait(GetParam() * 1ms);
  A.lose_power();
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_TRUE(program() == request.with.program.name || (!result && program() == old));
  EXPECT_TRUE(insist(request));
  EXPECT_EQ(program(), request.with.program.name);
  EXPECT_EQ(recover(), "");
}

TEST_P(RestartCutShort, StartsANamedRunOnceHoweverOftenItIsAskedFor) {
  const auto job = [this] {
    RestartRequest request = operate.restart_request("vm", {.steps = 10});
    request.with.program.environment = {fmt::format("{}={}", declared::kKindVariable, declared::kJob),
                                        fmt::format("{}=monday", declared::kRunVariable)};
    request.with.up_after = {};
    request.kills = true;
    return request;
  };
  const RestartRequest first = job();
  send(first);
  wait(GetParam() * 1ms);
  A.lose_power();
  EXPECT_TRUE(insist(first));
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_TRUE(insist(job()));
  wait(1s);
  EXPECT_EQ(status().state, VmState::exited);
  EXPECT_TRUE(status().program->not_run);
}

INSTANTIATE_TEST_SUITE_P(AtAnyMoment, RestartCutShort, testing::Range(0, 20));

class BrokenRunner : public ScenarioWith<Broken> {};

TEST_P(BrokenRunner, AMoveThereEndsOnAnotherHost) {
  B.machines().broken = GetParam();
  operate.move("vm", B.name);
  ASSERT_EQ(await(EventKind::resumed), &B);
  const Request& request = settle();
  wait(100ms);
  EXPECT_EQ(status().state, VmState::starting);
  EXPECT_FALSE(status().fully_protected);
  EXPECT_TRUE(answered(request, kPromised));
  EXPECT_NE(running_on(), &B);
}

TEST_P(BrokenRunner, TheVmReachesTheOnlyHostThatCanRunIt) {
  B.machines().broken = C.machines().broken = GetParam();
  operate.move("vm", B.name);
  ASSERT_EQ(await(EventKind::resumed), &B);
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_EQ(running_on(), &A);
}

TEST_P(BrokenRunner, AFailoverThereKeepsThePromise) {
  B.machines().broken = C.machines().broken = GetParam();
  const Duration began = world.sim.now();
  A.lose_power();
  const Host* first = await(EventKind::resumed);
  ASSERT_NE(first, nullptr);
  (first == &B ? C : B).machines().broken.reset();
  EXPECT_TRUE(answered(settle({&B, &C}), kPromised - (world.sim.now() - began)));
}

INSTANTIATE_TEST_SUITE_P(Either, BrokenRunner, testing::Values(Broken::fails, Broken::hangs));

}  // namespace
}  // namespace keel::sim
