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

}  // namespace
}  // namespace keel::sim
