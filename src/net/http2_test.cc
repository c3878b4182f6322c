// Both ends of HTTP/2. tests/test_http2.py has them meet other implementations.
#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "net/http_client.h"
#include "net/http_server.h"
#include "net/test_support.h"

namespace keel {
namespace {

using testing::ElementsAre;

size_t open_descriptors() { return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}); }

class Http2 : public testing::Test {
 protected:
  Http2() { serve({.listen = {"127.0.0.1", 0}}); }

  void serve(HttpServerOptions options) {
    server.reset();
    options.body_limit = [](const HttpRequest&) { return 900 * KiB; };
    options.handler = [this](HttpRequest request, HttpRespond respond) {
      seen.push_back(std::move(request));
      handler(std::move(respond));
    };
    server = HttpServer::start(context.get_executor(), server_tls, std::move(options)).value();
    address = server->address();
  }

  Result<HttpResponse> call(HttpCall request = {}) {
    return test::await<HttpResponse>(context, [&](auto done) { client.send(address, request, done); });
  }

  HttpClient::CallId send(HttpClient& from) {
    return from.send(address, {.timeout = 60s},
                     [this](const auto& response) { ++(response ? answered : failed); });
  }

  bool until(const std::function<bool()>& done) { return test::run_until(context, done); }

  boost::asio::io_context context;
  test::Authority authority;
  Tls server_tls = authority.tls({"server", Role::host});
  Tls client_tls = authority.tls({"admin", Role::operator_}, {});
  std::vector<HttpRequest> seen;
  std::vector<HttpRespond> held;
  const std::function<void(HttpRespond)> echo = [this](const HttpRespond& respond) {
    respond({.body = seen.back().body, .headers = {{"x-note", "a\r\nb"}}});
  };
  const std::function<void(HttpRespond)> hold = [this](HttpRespond respond) {
    held.push_back(std::move(respond));
  };
  std::function<void(HttpRespond)> handler = echo;
  std::unique_ptr<HttpServer> server;
  Address address;
  HttpClient client{context.get_executor(), client_tls, {.http2 = true}};
  size_t answered = 0;
  size_t failed = 0;
};

TEST_F(Http2, DeliversTheDecodedRequestAndItsCaller) {
  const auto response =
      call({.method = "PUT", .target = "/v1/a%2Fb?q=1", .body = "hi", .headers = {{"X-Case", "1"}}});
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_TRUE(client.credit(address));
  EXPECT_EQ(response->body, "hi");
  EXPECT_EQ(response->content_type, "application/json");
  EXPECT_EQ(response->headers.at("x-note"), "a  b");
  EXPECT_THAT(seen.at(0).path, ElementsAre("v1", "a/b"));
  EXPECT_EQ(seen[0].query.at("q"), "1");
  EXPECT_EQ(seen[0].headers.at("x-case"), "1");
  EXPECT_EQ(seen[0].caller.name, "admin");
}

TEST_F(Http2, BlanksAroundAValueAreNoPartOfIt) {
  handler = [](const HttpRespond& respond) { respond({.headers = {{"x-note", " a b "}}}); };
  EXPECT_EQ(call({.headers = {{"idempotency-key", "  k "}}}).value().headers.at("x-note"), "a b");
  EXPECT_EQ(seen.at(0).headers.at("idempotency-key"), "k");
}

TEST_F(Http2, CarriesManyBodiesOfEverySizeAtOnce) {
  for (size_t i = 0; i < 300; ++i) {
    std::string body(i * i * 9, 0);
    for (size_t at = 0; at < body.size(); at += 61) body[at] = static_cast<char>(at + i);
    client.send(
        address, {.method = "POST", .body = body, .timeout = 60s},
        [this, body](const auto& response) { ++(response && response->body == body ? answered : failed); });
  }
  ASSERT_TRUE(until([&] { return answered + failed == 300; }));
  EXPECT_EQ(failed, 0);
}

TEST_F(Http2, RefusesOneRequestAndKeepsTheOthers) {
  handler = hold;
  send(client);
  EXPECT_EQ(call({.method = "PUT", .body = std::string(MiB, 'x')}).value().status, 413);
  EXPECT_EQ(call({.headers = {{"x", std::string(20 * KiB, 'x')}}}).value().status, 431);
  EXPECT_EQ(call({.target = "/%zz"}).value().status, 400);
  handler = [](const HttpRespond&) {};
  EXPECT_EQ(call().error().code, Errc::unknown);
  held.at(0)({});
  EXPECT_TRUE(until([&] { return answered == 1; }));
  EXPECT_EQ(seen.size(), 2);
}

TEST_F(Http2, WhatExceedsTheCreditWaitsAtTheSenderOnOneConnection) {
  handler = hold;
  const size_t before = open_descriptors();
  for (int i = 0; i < 3000; ++i) send(client);
  ASSERT_TRUE(until([&] { return held.size() == 1024; }));
  test::run_for(context, 50ms);
  EXPECT_EQ(held.size(), 1024);
  EXPECT_EQ(client.credit(address), 0U);
  EXPECT_EQ(open_descriptors(), before + 2);
  handler = echo;
  std::jthread([&] {
    for (const HttpRespond& respond : held) respond({});
  }).join();
  EXPECT_TRUE(until([&] { return answered == 3000; }));
  EXPECT_EQ(seen.size(), 3000);
}

TEST_F(Http2, AFullServerGivesLessCreditButShutsNobodyOut) {
  serve({.listen = address, .max_connections = 2400});
  handler = hold;
  for (int i = 0; i < 1000; ++i) send(client);
  ASSERT_TRUE(until([&] { return held.size() == 1000; }));
  HttpClient other(context.get_executor(), client_tls, {.http2 = true});
  send(other);
  ASSERT_TRUE(until([&] { return held.size() == 1001; }));
  EXPECT_EQ(other.credit(address), 99U);
  for (const HttpRespond& respond : held) respond({});
  handler = echo;
  EXPECT_TRUE(until([&] {
    send(other);
    return other.credit(address) > 500U;
  }));
}

TEST_F(Http2, AConnectionKeepsItsCreditAndAFullServerRefusesOnlyThoseWhoHoldMuch) {
  serve({.listen = address, .max_connections = 2400});
  std::deque<HttpClient> greedy;
  for (int i = 0; i < 3; ++i)
    send(greedy.emplace_back(context.get_executor(), client_tls, HttpClientOptions{.http2 = true}));
  ASSERT_TRUE(until([&] { return answered == 3; }));
  handler = hold;
  size_t busy = 0;
  for (HttpClient& each : greedy) {
    for (int i = 0; i < 1000; ++i)
      each.send(address, {.timeout = 60s},
                [&](const auto& response) { busy += response && response->status == 429; });
  }
  ASSERT_TRUE(until([&] { return held.size() + busy == 3000; }));
  EXPECT_LE(held.size(), 2400);

  handler = echo;
  HttpClient modest(context.get_executor(), authority.tls({"desk", Role::operator_}, {}), {.http2 = true});
  size_t served = 0;
  for (int i = 0; i < 20; ++i)
    modest.send(address, {.timeout = 60s},
                [&](const auto& response) { served += response && response->status == 200; });
  EXPECT_TRUE(until([&] { return served == 20; }));
}

TEST_F(Http2, ALastResponseEndsItsConnectionOnceTheOthersAreAnswered) {
  handler = hold;
  send(client);
  ASSERT_TRUE(until([&] { return held.size() == 1; }));
  handler = [](const HttpRespond& respond) { respond({.status = 421, .is_last = true}); };
  EXPECT_EQ(call().value().status, 421);
  held[0]({});
  EXPECT_TRUE(until([&] { return answered == 1; }));
}

TEST_F(Http2, ACancelledCallerHasLeftAndItsNeighbourHasNot) {
  handler = hold;
  const auto first = send(client);
  send(client);
  ASSERT_TRUE(until([&] { return held.size() == 2; }));
  client.cancel(first);
  EXPECT_TRUE(until([&] { return seen[0].caller_has_left(); }));
  EXPECT_FALSE(seen[1].caller_has_left());
  for (const HttpRespond& respond : held) respond({});
  EXPECT_TRUE(until([&] { return answered == 1; }));
}

TEST_F(Http2, NoNumberOfCancelledCallsCostsAConnection) {
  handler = hold;
  const size_t before = open_descriptors();
  for (size_t round = 1; round <= 4; ++round) {
    std::vector<HttpClient::CallId> calls;
    while (calls.size() < 500) calls.push_back(send(client));
    ASSERT_TRUE(until([&] { return held.size() == 500; }));
    for (const auto id : calls) client.cancel(id);
    EXPECT_EQ(open_descriptors(), before + 2);
    ASSERT_TRUE(until([&] { return seen.back().caller_has_left(); }));
    EXPECT_TRUE(client.credit(address));
    held.clear();
  }
}

TEST_F(Http2, AChangesCallerIsHeardOnlyOnceItHasAnswered) {
  handler = hold;
  client.send(address, {.method = "POST"}, [](const auto&) {});
  ASSERT_TRUE(until([&] { return held.size() == 1; }));
  seen[0].watch_caller();
  EXPECT_FALSE(seen[0].caller_is_heard());
  EXPECT_TRUE(until([&] { return seen[0].caller_is_heard(); }));
  EXPECT_FALSE(seen[0].caller_has_left());
}

TEST_F(Http2, ALaterRequestDoesNotHideHowLongAnEarlierOneLayUnread) {
  ASSERT_TRUE(call());
  boost::asio::io_context own;
  HttpClient other(own.get_executor(), client_tls, {.http2 = true});
  send(other);
  ASSERT_TRUE(until([&] { return own.poll(), answered == 1; }));
  send(other);
  own.run_for(500ms);
  send(other);
  own.run_for(20ms);
  ASSERT_TRUE(until([&] { return seen.size() == 4; }));
  EXPECT_GE(seen[2].unread_for, 400ms);
}

TEST_F(Http2, TellsNotSentFromUnknownAndNeverRepeats) {
  handler = hold;
  EXPECT_EQ(call({.timeout = 1s}).error().code, Errc::unknown);
  std::optional<Result<HttpResponse>> cut;
  client.send(address, {}, [&](auto result) { cut = std::move(result); });
  ASSERT_TRUE(until([&] { return held.size() == 2; }));
  server.reset();
  ASSERT_TRUE(until([&] { return cut.has_value(); }));
  EXPECT_EQ(cut.value().error().code, Errc::unknown);
  EXPECT_EQ(call().error().code, Errc::unavailable);
  EXPECT_EQ(seen.size(), 2);
}

TEST_F(Http2, ReplacesAConnectionThatTheServerClosedOrThatHasDied) {
  ASSERT_TRUE(call());
  serve({.listen = address});
  EXPECT_TRUE(call());
  test::set_deaf(address, true);
  EXPECT_EQ(call({.timeout = 300ms}).error().code, Errc::unknown);
  EXPECT_FALSE(client.credit(address));
  test::set_deaf(address, false);
  EXPECT_TRUE(call());
  test::run_for(context, 500ms);
  EXPECT_EQ(seen.size(), 3);
}

TEST_F(Http2, RefusesAStrangersCertificateBeforeAnyRequest) {
  const test::Authority other;
  const TlsFiles files = other.files({"stranger", Role::operator_});
  const Credentials both{other.credentials().certificate + authority.credentials().certificate, ""};
  ASSERT_TRUE(both.save(files.ca, other.folder() / "unused"));
  HttpClient stranger(context.get_executor(), Tls::load(files).value(), {.http2 = true});
  const auto result =
      test::await<HttpResponse>(context, [&](auto done) { stranger.send(address, {}, done); });
  EXPECT_EQ(result.error().code, Errc::forbidden);
}

TEST_F(Http2, StreamsAndShowsWhenAStreamWasCut) {
  Result<std::string> ending = "";
  handler = [&](const HttpRespond& respond) {
    respond({.stream = [&, left = 1000](const Callback<std::string>& give) mutable {
      give(left-- > 0 ? std::string(20000, 's') : ending);
    }});
  };
  EXPECT_EQ(call().value().body.size(), 20000 * 1000);
  ending = fail(Errc::corrupt, "bad page");
  EXPECT_EQ(call().error().code, Errc::unknown);
}

TEST_F(Http2, DropsAWaitingSourceWhenItsStreamIsReset) {
  auto token = std::make_shared<int>();
  Callback<std::string> waiting;
  handler = [&](const HttpRespond& respond) {
    respond({.stream = [&, token](const Callback<std::string>& give) { waiting = give; }});
  };
  EXPECT_FALSE(call({.timeout = 500ms}));
  EXPECT_TRUE(until([&] { return token.use_count() == 1; }));
  if (waiting) waiting("too late");
}

}  // namespace
}  // namespace keel
