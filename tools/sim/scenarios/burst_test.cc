// Guests that write faster than their links and disks can carry.
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

class Burst : public Scenario {
 protected:
  // About 15 MiB a second from each guest.
  static constexpr Habits kBursting{.stirs_every = 4ms, .pages = 48};
  static constexpr uint64_t kLink = 8 * MiB;

  Burst() : Scenario({.habits = {.stirs_every = 100ms}}) {}

  void cap_every_link() {
    for (const Host& host : world.hosts) world.network.cap(host.index, kLink);
  }
};

TEST_F(Burst, ANewReplicaJoinsWhileTheGuestDirtiesMemoryFasterThanTheLink) {
  cap_every_link();
  world.habits = kBursting;
  wait(1s);
  operate.set_hosts("vm", {A.name, B.name, D.name});
  EXPECT_TRUE(world.poll_until([&] { return vm().record().member_on(D.name) != nullptr; }, 10s));
  EXPECT_EQ(recover(), "");
}

TEST_F(Burst, EveryVmBurstsOnACappedLinkWithASlowDisk) {
  launch("second", {A.name, B.name, C.name});
  launch("third", {B.name, C.name, A.name});
  cap_every_link();
  for (Host& host : world.hosts) host.disk.set_latency(30ms);
  world.habits = kBursting;
  for (int i = 0; i < 5; ++i) {
    EXPECT_TRUE(answered(settle(), kPromised));
    wait(1s);
  }
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(count(EventKind::claimed), 0);
}

TEST_F(Burst, ThePrimaryDiesJustAfterABurstOnASlowLink) {
  cap_every_link();
  world.habits = kBursting;
  wait(3s);
  world.habits.stirs_every = 0ns;
  A.lose_power();
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_EQ(recover(), "");
}

}  // namespace
}  // namespace keel::sim
