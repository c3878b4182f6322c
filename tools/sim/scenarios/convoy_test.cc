// A busy host feeds one backup late, to share its packets and syncs with other VMs.
#include "protocol/convoy.h"

#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

class BusyHost : public Scenario, public testing::WithParamInterface<size_t> {
 protected:
  // Both VMs settle at once, so that the second's checkpoint has company. Returns the longer wait.
  Duration settle_together() {
    const Request& first = clients.send("other", {.kind = Order::Kind::settle}, {&A});
    const Request& second = settle({&A});
    EXPECT_TRUE(answered(first, 1s) && answered(second, 1s));
    return std::max(first.took(), second.took());
  }
};
INSTANTIATE_TEST_SUITE_P(EachBackup, BusyHost, testing::Values(1, 2));

TEST_P(BusyHost, ABackupThatGoesSilentDelaysNoCommitBeyondTheConvoysWait) {
  // Two disks of two are slower than two of three, which would hide the wait.
  for (Host& host : world.hosts) host.disk.set_latency(100us);
  launch("other", {A.name, B.name, C.name});
  Duration usual{};
  for (int round = 0; round < 20; ++round) usual = std::max(usual, settle_together());

  drop(touching(world.hosts[GetParam()]));
  for (int round = 0; round < 20; ++round) EXPECT_LT(settle_together(), usual + 2 * Convoy::kWait) << round;
  EXPECT_EQ(recover(), "");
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
  EXPECT_LT(lead, 2 * Convoy::kWait);
  A.lose_power();
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_EQ(recover(), "");
}

}  // namespace
}  // namespace keel::sim
