#include "protocol/holder/headroom.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

class HeadroomTest : public testing::Test {
 protected:
  void open(uint64_t count) {
    while (journal_.state().open.size() < count) journal_.record(device::Taken{.ticket = ++taken_});
    while (journal_.state().open.size() > count) journal_.record(device::Replied{++replied_});
  }
  void observe(uint64_t free_mib, bool idle) {
    headroom_.observe({.free_bytes = free_mib * MiB, .idle = idle}, cpu_time_, false, now_);
  }
  bool admits(uint64_t count) { return headroom_.admits({.requests = count}, now_); }

  Journal journal_;
  Headroom headroom_{journal_};
  uint64_t taken_ = 0;
  uint64_t replied_ = 0;
  Duration cpu_time_{};
  Time now_ = Time(1h);
};

TEST_F(HeadroomTest, AGuestThatHasNotRunHasNotShownWhatItsRequestsCost) {
  observe(100, true);
  open(8);
  observe(100, false);
  now_ += 10s;
  observe(100, false);
  EXPECT_FALSE(admits(9));
  cpu_time_ += 100ms;
  observe(68, true);
  EXPECT_TRUE(admits(12));
  EXPECT_FALSE(admits(13)) << "13 and the 5 unpaid ones need 72 MiB";
  open(12);
  observe(68, false);
  EXPECT_FALSE(admits(13)) << "the last four have taken nothing yet";
}

TEST_F(HeadroomTest, TheFirstOfACrowdAreChargedThoughAsManyWereOpenBefore) {
  for (const uint64_t count : {16, 8, 0}) {
    open(count);
    observe(100, true);
  }
  open(8);
  observe(68, true);
  EXPECT_TRUE(admits(12));
  EXPECT_FALSE(admits(13));
}

TEST_F(HeadroomTest, MemoryThatGoesBeforeTheRequestsAreKnownToBeTakenIsCharged) {
  observe(100, true);
  ASSERT_TRUE(admits(8));
  observe(68, false);
  open(8);
  observe(68, true);
  EXPECT_TRUE(admits(12));
  EXPECT_FALSE(admits(13));
}

TEST_F(HeadroomTest, EachCrowdIsLetInStepByStep) {
  open(100);
  observe(100, true);
  EXPECT_TRUE(admits(200));
  open(0);
  observe(100, true);
  EXPECT_TRUE(admits(8));
  EXPECT_FALSE(admits(9));
}

TEST_F(HeadroomTest, ANewProgramInheritsNoCostThroughAFailover) {
  observe(100, true);
  open(10);
  observe(20, true);
  open(0);
  observe(20, true);
  ASSERT_FALSE(journal_.state().extensions.empty());
  headroom_.reset();
  EXPECT_TRUE(journal_.state().extensions.empty());
}

}  // namespace
}  // namespace keel
