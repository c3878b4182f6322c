// Dials by name, against a stand-in for the C library's resolver.
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>
#include <thread>

#include "net/http_client.h"
#include "net/http_server.h"
#include "net/names.h"
#include "net/tcp.h"
#include "net/test_support.h"
#include "net/tls_dial.h"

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
  if (text.starts_with("127.")) return real(name, service, hints, found);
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

TEST_F(Names, OneThatWasPreparedNeedsNoServerWhenItIsFirstDialled) {
  NameLookup::prepare("slow-peer.test");
  test::run_for(context, 1s);
  servers_answer() = false;
  start("slow-peer.test");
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

// The name's first address is `listener`'s, and its second serves.
class TwoAddresses : public Names {
 protected:
  std::unique_ptr<HttpServer> serve(const std::string& ip, int status) {
    const auto answer = [status](const HttpRequest&, const HttpRespond& respond) { respond({status}); };
    return HttpServer::start(context.get_executor(), tls, {.listen = {ip, port}, .handler = answer}).value();
  }

  bool served_by_second_call(const std::string& name) {
    HttpClient client(context.get_executor(), tls, {.spare_connections = 0});
    const auto call = [&] {
      return test::await<HttpResponse>(context, [&](auto done) { client.send({name, port}, {}, done); });
    };
    EXPECT_NE(call().value_or(HttpResponse{0}).status, 200);
    return call().value_or(HttpResponse{0}).status == 200;
  }

  const uint16_t port = listener->address().port;
  const test::Authority authority;
  const Tls tls =
      authority.tls({"h1", Role::host}, {"two-closes.test", "two-unserved.test", "slow-command.test"});
  const std::unique_ptr<HttpServer> good = serve("127.0.0.2", 200);
};

TEST_F(TwoAddresses, OneThatAcceptsAndClosesIsPassedOver) {
  EXPECT_TRUE(served_by_second_call("two-closes.test"));
}

TEST_F(TwoAddresses, ALookUpDoesNotUseUpTheTimeOfADial) {
  listener.reset();
  const auto server = serve("127.0.0.1", 200);
  servers_answer() = false;
  HttpClient client(context.get_executor(), tls, {});
  EXPECT_TRUE(test::await<HttpResponse>(context, [&](auto done) {
    client.send({"slow-command.test", port}, {.timeout = 30s}, done);
    test::run_for(context, TlsDial::kDeadline + 200ms);
    servers_answer() = true;
  }));
}

TEST_F(TwoAddresses, OneThatCannotServeIsPassedOver) {
  listener.reset();
  const auto bad = serve("127.0.0.1", 503);
  EXPECT_TRUE(served_by_second_call("two-unserved.test"));
}

}  // namespace
}  // namespace keel
