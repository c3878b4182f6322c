// Dials by name, against a stand-in for the C library's resolver.
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>
#include <thread>

#include "net/tcp.h"
#include "net/test_support.h"

namespace {

std::atomic<bool>& servers_answer() {
  static std::atomic<bool> answer = true;
  return answer;
}

}  // namespace

// Every name is 127.0.0.1. One that begins with "two" is also 127.0.0.2, and one with "slow" waits.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  const std::string_view text = name;
  while (text.starts_with("slow") && !servers_answer())
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  const int error = real("127.0.0.1", service, hints, found);
  return error == 0 && text.starts_with("two") ? real("127.0.0.2", service, hints, &(*found)->ai_next)
                                               : error;
}

namespace keel {
namespace {

class Names : public testing::Test {
 protected:
  void TearDown() override { servers_answer() = true; }

  void start(const std::string& name) {
    connected.reset();
    dial = Dial::start(context.get_executor(), {name, listener->address().port}, "",
                       [this](const auto& socket) { connected = socket.has_value(); });
  }

  bool connects() {
    return test::run_until(
               context, [this] { return connected.has_value(); }, 10s) &&
           connected == true;
  }

  boost::asio::io_context context;
  std::unique_ptr<Listener> listener =
      Listener::start(context.get_executor(), {"127.0.0.1", 0}, [](auto) {}).value();
  std::optional<bool> connected;
  std::unique_ptr<Dial> dial;
};

TEST_F(Names, AnAnswerThatCameTooLateForOneDialServesTheNext) {
  servers_answer() = false;
  start("slow-first.test");
  test::run_for(context, 50ms);
  dial.reset();
  servers_answer() = true;
  start("slow-first.test");
  ASSERT_TRUE(connects());
  servers_answer() = false;
  start("slow-first.test");
  EXPECT_TRUE(connects());
}

TEST_F(Names, ANameWithNoAnswerHoldsUpNoOther) {
  servers_answer() = false;
  start("slow-dead.test");
  test::run_for(context, 50ms);
  start("other.test");
  EXPECT_TRUE(connects());
}

TEST_F(Names, AnAddressThatRefusesDoesNotEndTheWaitForAnother) {
  test::set_deaf(listener->address(), true);
  start("two.test");
  test::run_for(context, 400ms);
  test::set_deaf(listener->address(), false);
  EXPECT_TRUE(connects());
}

}  // namespace
}  // namespace keel
