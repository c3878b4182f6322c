// Which of a host's copies run, when many are wanted at once.
#include <set>

#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

constexpr size_t kVms = 20;

class CopySlots : public Scenario {
 protected:
  CopySlots() : Scenario({.stand_ins = false}) {}

  void SetUp() override {
    Scenario::SetUp();
    for (size_t each = 1; each < kVms; ++each)
      launch(names.emplace_back(fmt::format("vm{}", each)), {A.name, B.name, C.name});
    world.network.add_rule([this](const Packet& packet) {
      if (const auto* compare = packet.as<CopyCompare>(); compare != nullptr && compare->range.count > 0)
        ++comparisons[compare->route.vm];
      return Fate::pass;
    });
  }

  // The logs do not wait that long, so it needs a copy of each VM. It is still their member.
  void leave_behind(Host& host) {
    const auto cut = drop(touching(host));
    for (const std::string& name : names) clients.send(name, {}, {&A});
    wait(5s);
    lift(cut);
  }

  std::vector<std::string> names{"vm"};
  std::map<VmId, size_t> comparisons;
};

TEST_F(CopySlots, AnUnusedRangeIsOneStepHoweverLong) {
  C.wipe();
  C.start();
  ASSERT_TRUE(within(5s, [&] { return count(EventKind::copy_finished) == kVms; }));
  for (const auto& [id, steps] : comparisons) EXPECT_LT(steps, 16);
  EXPECT_EQ(recover(), "");
}

TEST_F(CopySlots, ACopyThatWaitsForItsTurnSendsNextToNothing) {
  const auto slow = hold(a<CopySums>());
  C.wipe();
  C.start();
  wait(1s);
  size_t appends = 0;
  const auto counting = world.network.add_rule([&](const Packet& packet) {
    appends += packet.as<Append>() != nullptr ? 1 : 0;
    return Fate::pass;
  });
  wait(2s);
  lift(counting);
  EXPECT_LE(appends, 3 * kVms);
  lift(slow);
  EXPECT_EQ(recover(), "");
}

TEST_F(CopySlots, NoCopyIsUrgentThatCannotBringCommitsBack) {
  const auto slow = hold(a<CopySums>());
  C.wipe();
  C.start();
  wait(1s);
  B.freeze();
  wait(2s);
  EXPECT_EQ(comparisons.size(), flow::kCopiesAtOnce);
  B.wake();
  lift(slow);
  EXPECT_EQ(recover(), "");
}

TEST_F(CopySlots, AHostsOwnStallMakesNoCopyUrgent) {
  const auto slow = hold(a<CopySums>());
  C.wipe();
  C.start();
  wait(1s);
  A.stall();
  wait(timing::kSilence);
  A.wake();
  wait(kPromptly);
  EXPECT_EQ(comparisons.size(), flow::kCopiesAtOnce);
  lift(slow);
  EXPECT_EQ(recover(), "");
}

TEST_F(CopySlots, UrgentCopiesRunAFewAtATimeAndAllEndInTime) {
  const auto slow = hold(a<CopySums>());
  leave_behind(C);
  wait(1s);
  ASSERT_EQ(comparisons.size(), flow::kCopiesAtOnce);
  B.lose_power();
  wait(1s);
  EXPECT_GT(comparisons.size(), flow::kCopiesAtOnce);
  EXPECT_LE(comparisons.size(), flow::kCopiesAtOnce + flow::kShortUrgentCopies);
  lift(slow);
  std::vector<const Request*> requests;
  requests.reserve(names.size());
  for (const std::string& name : names) requests.push_back(&clients.send(name, {}, {&A}));
  wait(1s);
  for (const Request* request : requests) EXPECT_TRUE(answered(*request, timing::kTick));
  EXPECT_EQ(recover(), "");
}

}  // namespace
}  // namespace keel::sim
