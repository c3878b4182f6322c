#include "net/handshake_line.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

namespace keel {
namespace {

class HandshakeLine : public testing::Test {
 protected:
  void call(char name, bool has_left = false) {
    run_first_handshake_step(
        threads.get_executor(), [has_left] { return has_left; }, [this, name] { order += name; });
  }

  void go_on(char name) {
    run_handshake_step(threads.get_executor(), [this, name] { order += name; });
  }

  boost::asio::io_context threads;
  std::string order;
};

TEST_F(HandshakeLine, HandshakesUnderWayGoInTurnAndThenTheNewestCaller) {
  call('a');
  go_on('1');
  call('b');
  go_on('2');
  call('c');
  threads.run();
  EXPECT_EQ(order, "12cba");
}

TEST_F(HandshakeLine, CallersThatHaveLeftDoNotPileUpBehindNewOnes) {
  call('a', true);
  call('b', true);
  call('c');
  call('d');
  threads.run();
  EXPECT_EQ(order, "abdc");
}

}  // namespace
}  // namespace keel
