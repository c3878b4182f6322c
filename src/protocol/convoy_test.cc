#include "protocol/convoy.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

class ConvoyTest : public testing::Test, public Clock {
 protected:
  Time now() override { return time; }
  uint64_t random() override { return 0; }
  void set_alarm(Duration delay, std::function<void()> ring) override {
    EXPECT_EQ(delay, Convoy::kWait);
    alarm = std::move(ring);
  }

  void send(uint64_t vm, bool urgent, char name) {
    time += 100us;
    convoy.send({vm}, urgent, [this, name] { left += name; });
  }

  Time time;
  std::function<void()> alarm;
  std::string left;
  Convoy convoy{*this};
};

TEST_F(ConvoyTest, AVmAloneNeverWaits) {
  send(1, true, 'a');
  send(1, false, 'b');
  EXPECT_EQ(left, "ab");
}

TEST_F(ConvoyTest, ASwapGoesFirstAndTakesTheWaitingAlong) {
  send(1, true, 'a');
  send(2, false, 'b');
  EXPECT_EQ(left, "a");
  send(3, true, 'c');
  EXPECT_EQ(left, "acb");
}

TEST_F(ConvoyTest, TheAlarmEndsTheWaitWhenNothingFollows) {
  send(1, true, 'a');
  send(2, false, 'b');
  alarm();
  EXPECT_EQ(left, "ab");
}

}  // namespace
}  // namespace keel
