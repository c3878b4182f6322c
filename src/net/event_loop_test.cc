#include "net/event_loop.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <atomic>
#include <boost/asio/dispatch.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <future>

#include "net/io_thread.h"
#include "net/socket.h"
#include "net/timer.h"

namespace keel {
namespace {

using Works = EventLoop::Works;

std::thread::id runner_of_a_task(const IoThread& loop) {
  const auto ran = std::make_shared<std::promise<std::thread::id>>();
  run_soon(loop.executor(), [ran] { ran->set_value(std::this_thread::get_id()); });
  return ran->get_future().get();
}

void await_joining(const IoThread& member, const IoThread& leader) {
  while (runner_of_a_task(member) != runner_of_a_task(leader)) std::this_thread::sleep_for(5ms);
}

TEST(EventLoop, AQuietLeaderRunsAMembersTasksTimersAndSockets) {
  const IoThread leader("leader", Works::as_leader);
  IoThread member("member", Works::in_team);
  await_joining(member, leader);

  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const Descriptor other_end(ends[1]);
  Socket socket(member.executor(), ends[0]);
  Timer timer(member.executor());
  boost::asio::steady_timer cancelled(member.executor(), 24h);
  std::promise<void> done;
  run_soon(member.executor(), [&] {
    timer.after(1ms, [&] { EXPECT_EQ(write(*other_end, "!", 1), 1); });
    socket.when_readable([&] { cancelled.cancel(); });
    cancelled.async_wait([&](auto /*error*/) { done.set_value(); });
  });
  done.get_future().wait();
  member.stop();
}

TEST(EventLoop, ALoopThatWorksAloneKeepsItsThread) {
  const IoThread leader("leader", Works::as_leader);
  const IoThread loner("loner");
  const std::thread::id own = runner_of_a_task(loner);
  const IoThread member("member", Works::in_team);
  await_joining(member, leader);
  for (int round = 0; round < 1000; ++round) ASSERT_EQ(runner_of_a_task(loner), own);
}

TEST(EventLoop, SoDoesOneThatServesOutsiders) {
  const IoThread leader("leader", Works::as_leader);
  const IoThread exposed("exposed", Works::for_outsiders);
  const std::thread::id own = runner_of_a_task(exposed);
  for (const char* name : {"first", "second"}) await_joining(IoThread(name, Works::in_team), leader);
  for (int round = 0; round < 1000; ++round) ASSERT_EQ(runner_of_a_task(exposed), own);
}

TEST(EventLoop, ABusyMemberIsSentBackAndJoinsAgainOnceItIsQuiet) {
  std::promise<void> left;
  std::function<void()> again;
  const IoThread leader("leader", Works::as_leader);
  const IoThread member("member", Works::in_team);
  await_joining(member, leader);
  again = [&, leaders = runner_of_a_task(leader)] {
    std::this_thread::get_id() == leaders ? run_soon(member.executor(), again) : left.set_value();
  };
  run_soon(member.executor(), again);
  left.get_future().wait();
  await_joining(member, leader);
}

TEST(EventLoop, AMemberAndItsLeaderStopInEitherOrder) {
  IoThread leader("leader", Works::as_leader);
  IoThread first("first", Works::in_team);
  const IoThread last("last", Works::in_team);
  await_joining(first, leader);
  await_joining(last, leader);
  first.stop();
  const std::thread::id leaders = runner_of_a_task(leader);
  leader.stop();
  EXPECT_NE(runner_of_a_task(last), leaders);
}

TEST(EventLoop, AnotherThreadDoesNotWaitForABusyLoop) {
  std::promise<void> entered;
  std::promise<void> released;
  std::promise<void> ran;
  const IoThread loop("test", Works::in_team);
  run_soon(loop.executor(), [&] {
    entered.set_value();
    released.get_future().wait();
  });
  entered.get_future().wait();
  boost::asio::dispatch(loop.executor(), [&] { ran.set_value(); });
  const std::future<void> done = ran.get_future();
  EXPECT_EQ(done.wait_for(0s), std::future_status::timeout);
  released.set_value();
  done.wait();
}

TEST(EventLoop, ACallFollowsWhatWasPostedEvenIfTheLoopNeverRests) {
  int posted = 0;
  std::function<void()> again;
  IoThread loop("test", Works::in_team);
  again = [&again, executor = loop.executor()] { run_soon(executor, again); };
  again();
  for (int round = 1; round <= 100; ++round) {
    run_soon(loop.executor(), [&] { ++posted; });
    loop.call([&] { EXPECT_EQ(posted, round); });
  }
}

TEST(EventLoop, NothingRunsBeforeItRunsOrAfterItStops) {
  EventLoop loop(Works::in_team);
  int ran = 0;
  boost::asio::dispatch(loop.executor(), [&] {
    ++ran;
    loop.stop();
  });
  run_soon(loop.executor(), [&] { ++ran; });
  EXPECT_EQ(ran, 0);
  loop.run();
  boost::asio::dispatch(loop.executor(), [&] { ++ran; });
  EXPECT_EQ(ran, 1);
}

TEST(EventLoop, TasksThatNeverRanMayPostAsTheyAreDestroyed) {
  int destroyed = 0;
  {
    const EventLoop loop(Works::in_team);
    const auto when_destroyed = [&](const std::function<void()>& then) {
      return [guard = std::shared_ptr<void>(nullptr, [then](void*) { then(); })] {};
    };
    run_soon(loop.executor(), when_destroyed([&destroyed, when_destroyed, executor = loop.executor()] {
               run_soon(executor, when_destroyed([&destroyed] { ++destroyed; }));
             }));
  }
  EXPECT_EQ(destroyed, 1);
}

// Calls, posts and the loop's own timer all compete for it, while it moves from the leader's thread to its
// own.
TEST(EventLoop, HandlersRunOneAtATimeAndEachThreadsTasksInOrder) {
  constexpr size_t kThreads = 4;
  constexpr size_t kTasks = 20'000;
  std::atomic<int> inside = 0;
  std::array<size_t, kThreads> next{};
  size_t left = kThreads * kTasks;
  std::promise<void> done;
  const IoThread leader("leader", Works::as_leader);
  IoThread first("first", Works::in_team);
  IoThread second("second", Works::in_team);
  await_joining(first, leader);
  await_joining(second, leader);
  const auto alone = [&](const auto& work) {
    EXPECT_EQ(++inside, 1);
    work();
    --inside;
  };
  Timer timer(second.executor());
  std::function<void()> tick = [&] { alone([&] { timer.after(20us, tick); }); };
  run_soon(second.executor(), tick);

  std::deque<std::jthread> threads;
  for (size_t thread = 0; thread < kThreads; ++thread) {
    threads.emplace_back([&, thread] {
      for (size_t task = 0; task < kTasks; ++task) {
        const auto count = [&, thread, task] {
          alone([&] { EXPECT_EQ(next[thread]++, task); });
          if (--left == 0) done.set_value();
        };
        run_soon(first.executor(), [&, count] { run_soon(second.executor(), count); });
        if (task % 3 == 0) second.call([&] { alone([] {}); });
      }
    });
  }
  done.get_future().wait();
  threads.clear();
  first.stop();
  second.stop();
}

}  // namespace
}  // namespace keel
