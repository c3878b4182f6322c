// A busy host feeds one backup late, to share its packets and syncs with other VMs.
#include "protocol/timing.h"
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

class BusyHost : public Scenario, public testing::WithParamInterface<size_t> {
 protected:
  // Both VMs are asked at once, so that the second's checkpoint has company. Returns the longer wait.
  Duration ask_together(Order::Kind kind) {
    const Request& first = clients.send("other", {.kind = kind}, {&A});
    const Request& second = clients.send("vm", {.kind = kind}, {&A});
    EXPECT_TRUE(answered(first, 1s) && answered(second, 1s));
    return std::max(first.took(), second.took());
  }

  void silence_a_backup(Order::Kind kind) {
    // Two disks of two are slower than two of three, which would hide the wait.
    for (Host& host : world.hosts) host.disk.set_latency(100us);
    launch("other", {A.name, B.name, C.name});
    Duration usual{};
    for (int round = 0; round < 20; ++round) usual = std::max(usual, ask_together(kind));

    drop(touching(world.hosts[GetParam()]));
    for (int round = 0; round < 20; ++round) EXPECT_LT(ask_together(kind), usual + 4ms) << round;
    EXPECT_EQ(recover(), "");
  }
};
INSTANTIATE_TEST_SUITE_P(EachBackup, BusyHost, testing::Values(1, 2));

TEST_P(BusyHost, ABackupThatGoesSilentDelaysNoCommitBeyondTheConvoysWait) {
  silence_a_backup(Order::Kind::settle);
}

// No delay of the bank's can hide a wait for the next tick here.
TEST_P(BusyHost, NorAReply) { silence_a_backup(Order::Kind::echo); }

// Every commit then waits for the spare, which must not teach the host to wait longer.
TEST_F(BusyHost, ItsOwnSlowDiskDoesNotLengthenTheConvoysWait) {
  for (Host& host : world.hosts) host.disk.set_latency(100us);
  launch("other", {A.name, B.name, C.name});
  Duration usual{};
  for (int round = 0; round < 20; ++round) usual = std::max(usual, ask_together(Order::Kind::echo));
  A.disk.set_latency(100ms);
  for (int round = 0; round < 100; ++round) EXPECT_LT(ask_together(Order::Kind::echo), usual + 4ms) << round;
}

TEST_F(BusyHost, AReplyDoesNotWaitForTheConvoy) {
  for (Host& host : world.hosts) host.disk.set_latency(100us);
  launch("other", {A.name, B.name, C.name});
  const auto ask_alone = [this] {
    wait(2 * timing::kTick);
    const Request& request = clients.send("vm", {}, {&A});
    EXPECT_TRUE(answered(request, 1s));
    return request.took();
  };
  // The times are random, and it takes this many to know the longest.
  constexpr int kRounds = 200;
  Duration longest{};
  Duration excess{};
  for (int round = 0; round < kRounds; ++round) {
    const Duration alone = std::max({ask_alone(), ask_alone()});
    longest = std::max(longest, alone);
    excess -= alone;
  }
  for (int round = 0; round < kRounds; ++round) {
    const Duration together = ask_together(Order::Kind::echo);
    EXPECT_LT(together, longest + 1ms) << round;
    excess += together;
  }
  EXPECT_LT(excess / kRounds, 300us);
}

class Convoys : public Scenario {
 protected:
  Convoys() : Scenario({.habits = {.stirs_every = 2ms, .swaps = 1}}) {}

  // The longest that one backup is sent a checkpoint of "vm" after the other.
  Duration longest_lead() {
    std::map<CheckpointNumber, Duration> first_sent;
    Duration longest{};
    const auto watch = world.network.add_rule([&](const Packet& packet) {
      const auto* append = packet.as<Append>();
      if (append == nullptr || append->route.vm != vm().record().id) return Fate::pass;
      for (const Checkpoint& checkpoint : append->checkpoints) {
        const Duration now = world.sim.now();
        longest = std::max(longest, now - first_sent.emplace(checkpoint.position.number, now).first->second);
      }
      return Fate::pass;
    });
    wait(1s);
    lift(watch);
    return longest;
  }
};

TEST_F(Convoys, OnlyAmongBusyNeighboursDoesASwapGoToOneBackupFirst) {
  EXPECT_EQ(longest_lead(), 0ns);
  launch("neighbour", {A.name, D.name, E.name});
  const Duration lead = longest_lead();
  EXPECT_GT(lead, 0ns);
  EXPECT_LT(lead, timing::kTick + 2ms);
  A.lose_power();
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_EQ(recover(), "");
}

TEST_F(Convoys, TheyGoOnWhenAllCommitsAreSlow) {
  launch("neighbour", {A.name, D.name, E.name});
  for (Host& host : world.hosts) host.disk.set_latency(4ms);
  wait(1s);
  size_t messages = 0;
  std::set<CheckpointNumber> checkpoints;
  const auto watch = world.network.add_rule([&](const Packet& packet) {
    const auto* append = packet.as<Append>();
    if (append == nullptr || append->route.vm != vm().record().id || packet.to == A.index) return Fate::pass;
    messages += append->checkpoints.empty() ? 0 : 1;
    for (const Checkpoint& checkpoint : append->checkpoints) checkpoints.insert(checkpoint.position.number);
    return Fate::pass;
  });
  wait(4s);
  lift(watch);
  // Each needs a message to one backup. The other should get many in one.
  EXPECT_LT(messages, checkpoints.size() * 13 / 10);
}

}  // namespace
}  // namespace keel::sim
