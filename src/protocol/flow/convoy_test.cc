#include "protocol/flow/convoy.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

class ConvoyTest : public testing::Test, public Clock {
 protected:
  Time now() override { return time; }
  uint64_t random() override { return 0; }
  void set_alarm(Duration delay, std::function<void()> ring) override {
    alarm_at = time + delay;
    alarm = std::move(ring);
  }

  Convoy::Reminder remind(char name) {
    return convoy.remind([this, name] { overdue += name; });
  }

  void ring() {
    time = alarm_at;
    std::exchange(alarm, nullptr)();
  }

  Time time;
  std::function<void()> alarm;
  Time alarm_at;
  std::string overdue;
  Convoy convoy{*this};
};

TEST_F(ConvoyTest, OnlyAnotherVmsRecentCheckpointIsCompany) {
  EXPECT_FALSE(convoy.has_company({1}));
  EXPECT_FALSE(convoy.has_company({1}));
  EXPECT_TRUE(convoy.has_company({2}));
  time += timing::kTick;
  EXPECT_FALSE(convoy.has_company({1}));
}

TEST_F(ConvoyTest, EachReminderComesAtItsOwnTime) {
  const Time began = time;
  const auto first = remind('a');
  time += 1ms;
  const auto second = remind('b');
  ring();
  EXPECT_EQ(overdue, "a");
  EXPECT_EQ(time, began + Convoy::kLeastPatience);
  ring();
  EXPECT_EQ(overdue, "ab");
  EXPECT_EQ(time, began + 1ms + Convoy::kLeastPatience);
  EXPECT_FALSE(alarm);
}

TEST_F(ConvoyTest, ADroppedReminderNeitherComesNorNeedsAnAlarmOfItsOwn) {
  auto first = remind('a');
  time += 1ms;
  auto second = remind('b');
  first = second = nullptr;
  ring();
  EXPECT_EQ(overdue, "");
  EXPECT_FALSE(alarm);
  const auto third = remind('c');
  ring();
  EXPECT_EQ(overdue, "c");
}

TEST_F(ConvoyTest, PatienceIsTwiceTheUsualPassageWithinItsBounds) {
  const auto after_many = [this](Duration passage) {
    for (int count = 0; count < 1000; ++count) convoy.note_passage(passage);
    return to_ms(convoy.patience());
  };
  EXPECT_NEAR(after_many(4ms), 8, 0.01);
  EXPECT_EQ(after_many(1s), to_ms(Convoy::kMostPatience));
  EXPECT_EQ(after_many(1ms), to_ms(Convoy::kLeastPatience));
  convoy.note_passage(1s);
  EXPECT_EQ(convoy.patience(), Convoy::kLeastPatience) << "one stall is no load";
}

}  // namespace
}  // namespace keel
