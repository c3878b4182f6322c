#include "protocol/holder/succession.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

// All three hosts are well.
class SuccessionTest : public testing::Test {
 protected:
  BackupHealth well(const char* name) const {
    return {.host = {name},
            .wanted = true,
            .able = true,
            .services = {true, bank},
            .state = ReplicaState::current,
            .promised = true,
            .could_claim = true,
            .hears_other = true};
  }

  void set_links(Duration holders, Duration backups) {
    for (BackupHealth& backup : health.backups) {
      backup.delay = backup.usual_delay = holders;
      backup.delay_to_other = backups;
    }
  }

  bool gives_up_within(Duration span) {
    for (const Time end = now + span; now < end; now += 20ms) {
      if (complaints.reason_to_let_go(health, now) || complaints.reason_to_hand_over(health, now))
        return true;
    }
    return false;
  }

  const std::vector<std::string> bank{"default"};
  Health health{
      {1},
      {.services = {true, bank}, .outlets = {{"default", false, true}}, .state = ReplicaState::current},
      {well("b"), well("c")}};
  BackupHealth& b = health.backups[0];
  BackupHealth& c = health.backups[1];
  Complaints complaints;
  Time now;
};

TEST_F(SuccessionTest, TroubleThatAllShareMovesNothing) {
  EXPECT_FALSE(gives_up_within(10s));
  set_links(600ms, 400ms);
  health.own.services = b.services = c.services = {};
  health.own.outlets = {{"default", true, false}};
  health.own.members_need_change = true;
  health.own.state = ReplicaState::behind;
  health.own.write_delay = b.write_delay = c.write_delay = 900ms;
  EXPECT_FALSE(gives_up_within(10s));
}

TEST_F(SuccessionTest, ALinkThatItsOwnVmsFillIsNotABadOne) {
  set_links(600ms, 40ms);
  health.own.bulk_flows = 16;
  EXPECT_FALSE(gives_up_within(10s));
  health.own.bulk_flows = 0;
  EXPECT_TRUE(gives_up_within(1s));
}

TEST_F(SuccessionTest, OnlyARealRecoveryStartsTheWaitForBadLinksAnew) {
  for (const Duration dip : {10ms, 200ms}) {
    set_links(300ms, 1ms);
    EXPECT_FALSE(gives_up_within(400ms));
    set_links(dip, 1ms);
    EXPECT_FALSE(gives_up_within(1s));
  }
  set_links(300ms, 1ms);
  EXPECT_TRUE(gives_up_within(20ms));
}

TEST_F(SuccessionTest, AnHeirMustBeReadyAndFreeOfTheComplaint) {
  set_links(300ms, 1ms);
  for (auto [worse, other] : {std::pair{&b, &c}, {&c, &b}}) {
    const BackupHealth before = *worse;
    worse->services.outlets = {};
    EXPECT_EQ(choose_heir(health, Complaint::bad_links), other->host);
    EXPECT_EQ(choose_heir(health, Complaint::no_lease_store), other->host);
    EXPECT_EQ(with_its_equals(health, other->host).size(), 1);
    *worse = before;
    worse->able = false;
    EXPECT_EQ(choose_heir(health, Complaint::unwanted), other->host);
    EXPECT_EQ(choose_heir(health, Complaint::reads_hang), other->host);
    *worse = before;
  }
  EXPECT_EQ(with_its_equals(health, b.host).size(), 2);
}

TEST_F(SuccessionTest, ABackupWhoseAnswersAreLateCanClaimButTakesNoHandOver) {
  set_links(900ms, 1ms);
  b.state = c.state = ReplicaState::unreachable;
  EXPECT_TRUE(choose_heir(health, Complaint::bad_links));
  EXPECT_FALSE(choose_heir(health, Complaint::unwanted));
}

TEST_F(SuccessionTest, VmsSpreadOverTheBackupsUnlessTheyMustTakeTurns) {
  int to_b = 0;
  for (uint64_t id = 1; id <= 100; ++id) {
    health.vm = {id};
    to_b += choose_heir(health, Complaint::unwanted) == b.host ? 1 : 0;
    EXPECT_EQ(choose_heir(health, Complaint::cannot_run), b.host);
  }
  EXPECT_NEAR(to_b, 50, 20);
}

}  // namespace
}  // namespace keel
