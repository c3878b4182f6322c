// Names, replies and idempotency keys in pages: across failovers, copies, damage and the move from the
// journal.
#include "protocol/limits.h"
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

constexpr uint32_t kKeyPages = limits::kLeastKeyRoom / kPageSize;

// Every second request to a VM with room for keys has one (clients.h).
class Keys : public Scenario {
 protected:
  explicit Keys(uint32_t key_pages = kKeyPages)
      : Scenario({.habits = {.padding = 8000}}, {32, 32, key_pages}) {}

  void settle_many() {
    for (int count = 0; count < 100; ++count) ASSERT_TRUE(answered(settle(), kPromised));
  }

  void expect_all_remembered() {
    ASSERT_TRUE(answered(settle(), 2 * kPromised));
    EXPECT_EQ(recover(), "");
    for (const Request& request : clients.requests()) ASSERT_TRUE(answered_again(request)) << request.order;
  }

  void move_to(Host& host) {
    operate.move("vm", host.name);
    ASSERT_TRUE(within(kPromised, [&] { return running_on() == &host; }));
  }
};

TEST_F(Keys, OutliveAFailover) {
  settle_many();
  A.lose_power();
  expect_all_remembered();
}

TEST_F(Keys, ReachANewReplicaByCopy) {
  settle_many();
  operate.set_hosts("vm", {A.name, B.name, D.name});
  wait(kPromptly);
  ASSERT_EQ(recover(), "");
  move_to(D);
  expect_all_remembered();
}

TEST_F(Keys, RepeatsOfAnOpenRequestWaitForItThroughAFailover) {
  const uint64_t before = applied_at_bank();
  world.bank.down = true;
  const std::array open{&settle(), &settle()};
  wait(2s);
  A.crash();
  wait(2 * kPromised);
  for (const Request* request : open) EXPECT_TRUE(request->open());
  world.bank.down = false;
  for (const Request* request : open) EXPECT_TRUE(answered(*request, kPromised));
  EXPECT_EQ(applied_at_bank(), before + open.size());
}

TEST_F(Keys, AreNotTakenForAbsentWhenTheirPagesCannotBeRead) {
  settle_many();
  move_to(B);
  wait(10s);
  B.disk.files->fail_all_reads(true);
  for (const Request& request : clients.requests()) clients.repeat(request, B);
  ASSERT_EQ(await(EventKind::replica_damaged), &B);
  expect_all_remembered();
}

class KeyRoom : public Keys {
 protected:
  KeyRoom() : Keys(0) {}
};

TEST_F(KeyRoom, ReachesABackupThatWasAwayWhenItWasGiven) {
  C.crash();
  A.node().grow(vm().record(), {32, 32, kKeyPages}, [](const auto&) {});
  ASSERT_TRUE(within(kPromised, [&] { return vm().record().sizes.key_pages > 0; }));
  settle_many();
  ASSERT_EQ(recover(), "");
  C.lose_power();
  ASSERT_EQ(recover(), "");
  move_to(C);
  expect_all_remembered();
}

// The parameters are when the fault strikes after the move, and whether it takes every host.
class MoveToPages : public Keys, public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  MoveToPages() : Keys(0) { defer_until(Time::max()); }

  void defer_until(Time time) {
    for (Host* host : {&A, &B, &C}) host->node().defer_moves_to_pages(time);
  }

  bool uses_pages(Host& host) {
    bool used = false;
    const auto look = [&](uint32_t page, std::string_view) {
      used |= page >= ImageSizes::kStatePages + ImageSizes::kShelfPages;
    };
    EXPECT_TRUE(read_image(host.store(), vm().record().id, Space::state, look));
    return used;
  }
};

TEST_P(MoveToPages, SurvivesALossOfPower) {
  const auto [after_us, everywhere] = GetParam();
  settle_many();
  wait(1s);
  ASSERT_FALSE(uses_pages(A));

  // An idle VM's next checkpoint is the move.
  const CheckpointNumber before = status().last;
  defer_until(kLongAgo);
  ASSERT_TRUE(within(30s, [&] { return status().last > before; }));
  wait(after_us * 1us);
  for (Host* host : {&A, &B, &C}) {
    if (host == &A || everywhere) host->lose_power();
  }
  if (everywhere) world.heal();
  expect_all_remembered();
  EXPECT_TRUE(uses_pages(holder()));
}

INSTANTIATE_TEST_SUITE_P(, MoveToPages,
                         testing::Combine(testing::Values(0, 100, 300, 600, 1000, 2000, 4000, 8000, 30'000),
                                          testing::Bool()));

}  // namespace
}  // namespace keel::sim
