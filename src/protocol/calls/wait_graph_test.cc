#include "protocol/calls/wait_graph.h"

#include <gtest/gtest.h>

#include "protocol/wire/submission.h"

namespace keel {
namespace {

Time at(int second) { return Time(second * 1s); }

// The VM "a" has one request, for which it has called "b".
class WaitGraphTest : public testing::Test {
 protected:
  WaitGraph::Trail follow(const std::string& callee = "") const {
    return WaitGraph("a", a, {{"b", decode_waits(encode_waits(b))}, {"c", c}}).follow(callee);
  }
  Need need_of(const std::string& caller, uint64_t number) const {
    return follow().queued[{caller, number}].need;
  }

  Waits a{.taken = {{"", 1, at(1)}}, .calls = {{"b", 1, at(2)}}};
  Waits b;
  Waits c;
};

TEST_F(WaitGraphTest, FindsACallBackAmongItsCallersOtherCalls) {
  a.taken.push_back({"", 2, at(3)});
  a.queued = {{"b", 1}, {"b", 2}, {"b", 3}, {"b", 4}};
  b = {.taken = {{"", 1, at(1)}, {"a", 1, at(3)}, {"", 2, at(4)}, {"", 3, at(7)}},
       .calls = {{"a", 1, at(2)}, {"a", 2, at(5)}, {"a", 3, at(6)}, {"a", 4, at(8)}}};
  EXPECT_EQ(need_of("b", 1), Need::none);
  EXPECT_EQ(need_of("b", 2), Need::suspected);
  EXPECT_EQ(need_of("b", 3), Need::call_back);
  EXPECT_EQ(need_of("b", 4), Need::none);
}

TEST_F(WaitGraphTest, ACalleeThatIsOnlySlowNeedsNoneOfItsEarlierCalls) {
  a.queued = {{"b", 1}};
  b = {.taken = {{"a", 1, at(2)}}, .calls = {{"a", 1, at(1)}}};
  EXPECT_EQ(need_of("b", 1), Need::none);
}

TEST_F(WaitGraphTest, ARingOfFullServicesIsAKnotUntilOneHasWork) {
  a.queued = {{"c", 1}};
  b = {.taken = {{"", 1, at(1)}}, .queued = {{"a", 1}}, .calls = {{"c", 1, at(2)}}};
  c = {.taken = {{"", 1, at(1)}}, .queued = {{"b", 1}}, .calls = {{"a", 1, at(2)}}};
  EXPECT_EQ(need_of("c", 1), Need::knot);
  b.taken.push_back({"", 2, at(3)});
  EXPECT_EQ(need_of("c", 1), Need::none);
}

TEST_F(WaitGraphTest, ACallThatIsStillOnItsWayMakesNoKnot) {
  a.queued = {{"b", 1}};
  b = {.taken = {{"a", 1, at(1)}}, .calls = {{"a", 1, at(2)}}};
  EXPECT_EQ(need_of("b", 1), Need::knot);
  a.calls.push_back({"b", 2, at(3)});
  EXPECT_EQ(need_of("b", 1), Need::call_back);
}

TEST_F(WaitGraphTest, AHeldWriteWaitsForTheCallsThatFillItsOutlet) {
  a.taken.push_back({"b", 1, at(3)});
  a.held = {{"b", 7, at(3)}};
  b = {.taken = {{"", 1, at(1)}, {"a", 1, at(3)}}, .calls = {{"a", 1, at(2)}}};
  EXPECT_TRUE(follow("b").held.empty());
  b.held = {{"a", 9, at(3)}};
  EXPECT_EQ(follow("b").held.at(7).need, Need::knot);
  EXPECT_EQ(follow("b").held.at(7).depth, 1);
}

TEST_F(WaitGraphTest, AnOlderHostsAnswerTellsNothing) {
  EXPECT_EQ(decode_waits(encode_numbering({.vm = VmId{7}, .floor = 1, .last_number = 2})).size(), 0);
}

}  // namespace
}  // namespace keel
