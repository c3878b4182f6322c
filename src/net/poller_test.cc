#include "net/poller.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <optional>

#include "net/event_loop.h"
#include "net/run_after.h"

namespace keel {
namespace {

using testing::ElementsAre;

struct Pair {
  Pair() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    near = Descriptor(ends[0]);
    far = Descriptor(ends[1]);
  }
  void send() const { EXPECT_EQ(write(*far, "!", 1), 1); }

  Descriptor near;
  Descriptor far;
};

void serve(Poller& poller) {
  while (const Poller::Handler handler = poller.next()) handler();
}

struct PollerTest : testing::Test {
  void turn(int timeout_ms = 0) {
    poller.collect(timeout_ms);
    serve(poller);
  }
  bool is_silent() {
    poller.collect(0);
    return !poller.has_events();
  }
  Poller::Handler note(int what) {
    return [this, what] { heard.push_back(what); };
  }

  Poller::Bell bell;
  Poller poller{bell};
  std::vector<int> heard;
};

TEST_F(PollerTest, EachWaitEndsOnceWhileDataIsUnread) {
  const Pair pair;
  Poller::Watch watch(poller, *pair.near);
  watch.wait(EPOLLIN, note(1));
  EXPECT_TRUE(is_silent());
  pair.send();
  turn();
  watch.wait(EPOLLIN, note(2));
  turn();
  turn();
  EXPECT_TRUE(is_silent());
  watch.wait(EPOLLIN, note(3));
  turn();
  EXPECT_THAT(heard, ElementsAre(1, 2, 3));
}

TEST_F(PollerTest, AWaitToReadOutlastsOneToWriteAndEndsAtAHangUp) {
  Pair pair;
  Poller::Watch watch(poller, *pair.near);
  watch.wait(EPOLLIN, note(2));
  watch.wait(EPOLLOUT, note(1));
  turn();
  turn();
  EXPECT_TRUE(is_silent());
  pair.far = {};
  turn();
  turn();
  EXPECT_TRUE(is_silent());
  EXPECT_THAT(heard, ElementsAre(1, 2));
}

TEST_F(PollerTest, AnEventOfADestroyedWatchDoesNotReachItsSuccessor) {
  const Pair pair;
  std::optional<Poller::Watch> watch(std::in_place, poller, *pair.near);
  watch->wait(EPOLLIN, note(1));
  pair.send();
  poller.collect(0);
  watch.emplace(poller, *pair.near).wait(EPOLLIN, note(2));
  serve(poller);
  EXPECT_THAT(heard, ElementsAre());
  turn();
  EXPECT_THAT(heard, ElementsAre(2));
}

TEST_F(PollerTest, AlarmsRingInOrderAndNeverEarly) {
  Poller::Alarm late(poller), moved(poller), cancelled(poller), never(poller);
  const Time start = steady_now();
  never.set(Time::max(), note(0));
  late.set(start + 3ms, note(2));
  moved.set(start + 1h, note(0));
  cancelled.set(kLongAgo, note(0));
  moved.set(start + 2ms, note(1));
  cancelled.cancel();
  while (heard.size() < 2) turn(-1);
  EXPECT_GE(steady_now(), start + 3ms);
  EXPECT_THAT(heard, ElementsAre(1, 2));
  EXPECT_TRUE(is_silent());
}

TEST_F(PollerTest, AnAlarmThatIsAlwaysDueRingsOnceATurn) {
  Poller::Alarm eager(poller), other(poller);
  Poller::Handler again = [&] {
    heard.push_back(1);
    eager.set(kLongAgo, again);
  };
  eager.set(kLongAgo, again);
  other.set(steady_now(), note(2));
  while (heard.empty()) turn(-1);
  EXPECT_THAT(heard, ElementsAre(1, 2));
}

TEST_F(PollerTest, ItCollectsForThoseThatItHasAdopted) {
  const Poller::Bell other_bell;
  Poller other(other_bell);
  poller.adopt(other);
  for (int ring = 0; ring < 2; ++ring) {
    other_bell.ring();
    turn();
    EXPECT_TRUE(other.has_events());
    serve(other);
    EXPECT_TRUE(is_silent());
  }
  poller.release(other);
  other_bell.ring();
  EXPECT_TRUE(is_silent());
}

TEST(RunAfter, ATaskThatNeverRanIsDestroyedWithItsLoop) {
  const auto owned = std::make_shared<int>();
  {
    const EventLoop loop;
    run_after(loop.executor(), 1h, [owned] {});
    EXPECT_EQ(owned.use_count(), 2);
  }
  EXPECT_EQ(owned.use_count(), 1);
}

}  // namespace
}  // namespace keel
