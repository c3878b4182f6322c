// Each test runs the real load guest against a small bank, breaks one promise, and expects that check to
// fail.
#include "bench/checks.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "base/hash.h"
#include "bench/report.h"
#include "load/fake_vm.h"

namespace keel::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;

class World {
 public:
  explicit World(load::SwapPlan plan = {.instructions = 100}) : plan_(std::move(plan)) {
    history.vms.push_back({.label = "teller/0", .vm_class = "teller", .chain = plan_.chain});
    boot();
  }

  VmHistory& vm() { return history.vms[0]; }

  void settle(size_t count) {
    while (count-- > 0) {
      const auto id = static_cast<uint32_t>(vm().instructions.size());
      vm().instructions.push_back({.sent = 0, .answered = 0});
      vm().instructions[id].receipt = run(id, true);
    }
  }

  // The guest as it was after `kept` instructions, with other random numbers and a later clock from then on.
  void go_back_to(uint32_t kept) {
    boot();
    for (uint32_t id = 0; id < kept; ++id) run(id, false);
    guest_->entropy = load::Random(99);
    guest_->clock += 1000;
  }

  // The guest does an instruction again, and the bank's old outcome stands in for a new one.
  load::Receipt repeat_quietly(uint32_t id) { return run(id, false); }
  // The guest does an instruction again, and so does the bank.
  void repeat(uint32_t id) { run(id, true); }
  load::FakeVm& guest() { return *guest_; }

  Findings finish() {
    vm().audit = guest_->ask<load::Audited>(load::Audit{});
    for (uint64_t from = vm().audit->folded; from < vm().audit->numbers;
         from = vm().audit->folded + vm().numbers.size()) {
      const auto more = guest_->ask<std::vector<uint64_t>>(load::ReadNumbers{from});
      vm().numbers.insert(vm().numbers.end(), more.begin(), more.end());
    }
    vm().running_on = {"h1"};
    vm().replicas = {{"h1", true, "same"}, {"h2", true, "same"}, {"h3", true, "same"}};
    return judged();
  }

  Findings judged() const {
    Findings findings;
    check(history, findings);
    return findings;
  }

  History history{.duration = 1};

 private:
  void boot() {
    guest_ = std::make_unique<load::FakeVm>(8, 1);
    guest_->request(load::Setup{.swaps = plan_});
  }

  load::Receipt run(uint32_t id, bool at_bank) {
    guest_->clock += 1;
    const uint64_t ticket = guest_->request(load::Instruction{.id = id, .key = id % 3, .bytes = 64});
    while (!guest_->replies.contains(ticket)) {
      const load::FakeVm::Swap swap = guest_->swaps.back();
      const uint64_t digest = load::outcome_digest(load::request_digest(swap.key, swap.value), true, {});
      const auto stamp = plan_.toggle ? std::nullopt : std::optional(load::stamp_of(swap.value));
      if (at_bank) vm().decisions.push_back({0, vm().decisions.size() + 1, 1, digest, stamp});
      guest_->guest.on_outcome({guest_->swaps.size(), true});
    }
    return guest_->answer<load::Receipt>(ticket);
  }

  load::SwapPlan plan_;
  std::unique_ptr<load::FakeVm> guest_;
};

auto finds(const std::string& check, const std::string& words) {
  return testing::Field(&Findings::descriptions,
                        Contains(AllOf(testing::StartsWith(check), HasSubstr(words))));
}

void expect_only(const World& world, const std::string& kind, int count) {
  const Report report = judge(world.history);
  for (const char* key : {"duplicated", "lost", "violations", "undecided", "unanswered", "unsettled"}) {
    EXPECT_EQ(report[key], key == kind ? count : 0) << key;
  }
  EXPECT_EQ(report["passed"], false);
}

TEST(Checks, ASoundRunPasses) {
  for (const bool toggle : {false, true}) {
    World world({.chain = 3, .toggle = toggle});
    world.settle(700);  // More numbers than it has room for.
    EXPECT_THAT(world.finish().descriptions, testing::IsEmpty());
    EXPECT_GT(world.vm().audit->folded, 0U);
    EXPECT_EQ(judge(world.history)["passed"], true);
  }
}

TEST(Check1, FindsAnInstructionThatRanTwice) {
  for (const bool toggle : {false, true}) {
    World world({.toggle = toggle});
    world.settle(5);
    world.repeat(2);
    EXPECT_EQ(world.finish().duplicated, 1U);
    EXPECT_EQ(judge(world.history)["passed"], false);
  }
}

TEST(Check1, FindsAConfirmedInstructionThatTheBankLacks) {
  World world;
  world.settle(5);
  world.vm().decisions.pop_back();
  const Findings findings = world.finish();
  EXPECT_EQ(findings.lost, 1U);
  EXPECT_THAT(findings, finds("check 1", "though its client got one"));
}

TEST(Check1, AnInstructionThatIsOnlyUndecidedFailsTheRunUnderThatName) {
  for (const Sent& open : {Sent{}, Sent{.sent = 0}}) {
    World world;
    world.settle(5);
    world.vm().instructions.push_back(open);
    EXPECT_THAT(world.finish(), finds("undecided", "instruction 5"));
    expect_only(world, "undecided", 1);
  }
}

TEST(Check1, AnOutcomeThatComesAfterTheEndIsOverdue) {
  World world;
  world.settle(5);
  world.finish();
  world.vm().instructions[4].answered = 2;
  expect_only(world, "unanswered", 1);
  world.vm().decisions[4].at = 1;
  expect_only(world, "undecided", 1);
}

TEST(Check1, AnInstructionThatWasRefusedForGoodIsLost) {
  World world;
  world.vm().instructions.push_back({.sent = 0, .answered = 0});
  EXPECT_EQ(world.finish().lost, 1U);
}

TEST(Check1, FindsDecisionsOutOfOrder) {
  World world;
  world.settle(5);
  std::swap(world.vm().decisions[1], world.vm().decisions[2]);
  EXPECT_THAT(world.finish(), finds("check 1", "swap 3 in place of 2"));
}

TEST(Check1, FindsAClientWithAnotherOutcomeOrNone) {
  World world;
  world.settle(5);
  world.vm().decisions[1].digest ^= 1;
  world.vm().instructions[3].receipt.reset();
  EXPECT_THAT(world.finish(), AllOf(finds("check 1", "disagree on the outcome of instruction 1"),
                                    finds("check 1", "answer to instruction 3 was not its outcome")));
}

TEST(Check1, AClientThatStillWaitsForADecidedInstructionFailsTheRun) {
  World world;
  world.settle(5);
  world.vm().instructions[4] = {.sent = 0};
  EXPECT_THAT(world.finish(), finds("unanswered", "instruction 4"));
  expect_only(world, "unanswered", 1);
}

TEST(Check1, AResentSwapFailsTheRun) {
  World world;
  world.vm().resent = 1;
  world.finish();
  EXPECT_EQ(judge(world.history)["passed"], false);
}

// The swap left before its checkpoint committed, and the next primary did the same work under the same
// number.
TEST(Check2, FindsAnEarlyReleaseThatARepeatHides) {
  for (const size_t later : {0, 700}) {  // The second leaves the number only in the digest.
    World world;
    world.settle(5);
    world.go_back_to(4);
    world.vm().instructions[4].receipt = world.repeat_quietly(4);
    world.settle(later);
    const Findings findings = world.finish();
    EXPECT_EQ(findings.duplicated + findings.lost, 0U);
    EXPECT_THAT(findings, finds("check 2", later == 0 ? "which the guest does not have"
                                                      : "not those that the bank saw"));
  }
}

TEST(Check3, FindsAResumeFromBeforeAReleasedReply) {
  World world;
  world.settle(5);
  world.go_back_to(4);
  world.repeat_quietly(4);
  world.settle(2);
  EXPECT_THAT(world.finish(), finds("check 3", "went back to before its reply 5"));
}

TEST(Check3, FindsWhatTheGuestFound) {
  World world;
  world.settle(5);
  world.guest().memory[4 * MiB] = 1;
  EXPECT_THAT(world.finish(), finds("check 3", "is not what was last written"));
}

TEST(Check3, FailsWithoutTheGuestsAudit) {
  World world;
  world.settle(5);
  world.finish();
  world.vm().audit.reset();
  EXPECT_THAT(world.judged(), finds("unsettled", "not audited"));
  expect_only(world, "unsettled", 1);
}

TEST(Check4, FindsAWriteBelowAPromiseAfterARestart) {
  World world;
  world.history.events = {
      {1, "h2", "promised", 0, "r2", 3}, {2, "h2", "host_ready"}, {3, "h1", "accepted", 0, "r1", 2}};
  EXPECT_EQ(world.finish().violations, 0U);
  world.history.events.push_back({4, "h2", "accepted", 0, "r2", 2});
  EXPECT_THAT(world.judged(), finds("check 4", "h2 accepted generation 2"));
}

TEST(Check4, FindsAnOldGenerationAtTheBank) {
  World world;
  world.settle(3);
  world.vm().decisions[1].generation = 2;
  EXPECT_THAT(world.finish(), finds("check 4", "swap 3 from generation 1"));
}

TEST(Check5, FindsEachWrongEnd) {
  World world;
  ASSERT_EQ(world.finish().violations, 0U);
  const VmHistory sound = world.vm();
  const auto after = [&](const std::function<void(VmHistory&)>& change) {
    change(world.vm() = sound);
    return world.judged();
  };
  EXPECT_THAT(after([](auto& vm) { vm.running_on.push_back("h2"); }), finds("check 5", "on 2 hosts"));
  EXPECT_THAT(after([](auto& vm) { vm.replicas[2].digests = "other"; }), finds("check 5", "differ"));
  EXPECT_THAT(after([](auto& vm) {
                vm.replicas = {{"h1"}, {"h2", true, "one"}, {"h3", true, "other"}};
              }),
              finds("check 5", "differ"));

  EXPECT_THAT(after([](auto& vm) { vm.running_on.clear(); }), finds("unsettled", "no host"));
  expect_only(world, "unsettled", 1);
  EXPECT_THAT(after([](auto& vm) { vm.replicas.pop_back(); }), finds("unsettled", "2 replicas"));
  expect_only(world, "unsettled", 1);
  EXPECT_THAT(after([](auto& vm) { vm.replicas[1].stable = false; }),
              finds("unsettled", "h2 did not come to rest"));
  expect_only(world, "unsettled", 1);
}

TEST(History, SurvivesItsFileAndRefusesADamagedOne) {
  World world;
  world.settle(5);
  world.finish();
  std::string file = encode_history(world.history);
  EXPECT_EQ(judge(decode_history(file).value()), judge(world.history));
  EXPECT_THAT(decode_history(file.substr(0, file.size() - 1)).error().message, HasSubstr("damaged"));
  file[file.size() / 2] ^= 1;
  EXPECT_THAT(decode_history(file).error().message, HasSubstr("damaged"));
  EXPECT_THAT(decode_history("keel history 0\n").error().message, HasSubstr("another version"));
}

TEST(History, OpensOneOfFormatTwo) {
  World world;
  world.settle(5);
  world.finish();
  std::string body = encode(world.history);
  body.resize(body.size() - encode(Traffic{}).size());
  const std::string file = "keel history 2\n" + encode(hash64(body)) + body;
  EXPECT_EQ(judge(decode_history(file).value()), judge(world.history));
}

}  // namespace
}  // namespace keel::bench
