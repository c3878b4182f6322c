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

  void wait(const char* host, char name) {
    convoy.wait({host}, [this, name] { left += name; });
  }

  Time time;
  std::function<void()> alarm;
  std::string left;
  Convoy convoy{*this};
};

TEST_F(ConvoyTest, OnlyAnotherVmsRecentCheckpointIsCompany) {
  EXPECT_FALSE(convoy.has_company({1}));
  EXPECT_FALSE(convoy.has_company({1}));
  EXPECT_TRUE(convoy.has_company({2}));
  time += Convoy::kWait;
  EXPECT_FALSE(convoy.has_company({1}));
}

TEST_F(ConvoyTest, WhatGoesToAHostTakesAlongOnlyWhatWaitsForThatHost) {
  wait("h1", 'a');
  wait("h2", 'b');
  wait("h1", 'c');
  EXPECT_EQ(left, "");
  convoy.leave({"h1"});
  EXPECT_EQ(left, "ac");
}

TEST_F(ConvoyTest, TheAlarmEndsEveryWait) {
  wait("h1", 'a');
  wait("h2", 'b');
  alarm();
  EXPECT_EQ(left, "ab");
}

}  // namespace
}  // namespace keel
