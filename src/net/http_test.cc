#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "net/http_client.h"
#include "net/http_server.h"
#include "net/io_thread.h"
#include "net/test_support.h"
#include "net/tls_dial.h"

namespace keel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class Http : public testing::Test {
 protected:
  Http() { serve({.listen = {"127.0.0.1", 0}}); }

  void serve(HttpServerOptions options) {
    server.reset();
    options.body_limit = [this](const HttpRequest&) { return body_limit; };
    options.handler = [this](HttpRequest request, HttpRespond respond) {
      seen.push_back(std::move(request));
      handler(std::move(respond));
    };
    server = HttpServer::start(context.get_executor(), server_tls, std::move(options)).value();
    address = server->address();
  }

  Result<HttpResponse> call(HttpCall request = {}) { return call_with(client, std::move(request)); }

  Result<HttpResponse> call_with(HttpClient& caller, HttpCall request = {}) {
    return test::await<HttpResponse>(context, [&](auto done) { caller.send(address, request, done); });
  }

  void connect_raw() {
    std::optional<TlsDial> dial;
    raw = *test::await<std::unique_ptr<TlsStream>>(context, [&](auto done) {
      dial.emplace(context.get_executor(), client_tls, address, "", TlsClient{address.host}, done);
    });
  }

  // Returns what comes back, up to `until` or the end of the connection.
  std::string exchange_raw(std::string_view text, std::string_view until) {
    if (!raw) connect_raw();
    raw->write(text);
    std::string answer;
    EXPECT_TRUE(test::run_until(context, [&] {
      std::array<char, 4096> piece{};
      const auto got = raw->flush().and_then([&](bool) { return raw->read(piece); });
      answer.append(piece.data(), got.value_or(0));
      return !got || answer.find(until) != std::string::npos;
    }));
    return answer;
  }

  std::array<IoThread, 2> loops{IoThread("first"), IoThread("second")};
  boost::asio::io_context context;
  test::Authority authority;
  Tls server_tls = authority.tls({"server", Role::host}, {"127.0.0.1", "localhost"});
  Tls client_tls = authority.tls({"teller", Role::client, {"ledger"}}, {});
  size_t body_limit = 64 * MiB;
  std::vector<HttpRequest> seen;
  std::vector<HttpRespond> held;
  std::function<void(HttpRespond)> handler = [this](const HttpRespond& respond) {
    respond({.body = seen.back().body, .headers = {{"x-note", "a\r\nx-forged: b"}}});
  };
  std::function<void(HttpRespond)> hold = [this](HttpRespond respond) { held.push_back(std::move(respond)); };
  std::unique_ptr<HttpServer> server;
  Address address;
  HttpClient client{context.get_executor(), client_tls};
  std::unique_ptr<TlsStream> raw;
};

TEST_F(Http, DeliversTheDecodedRequestAndItsCaller) {
  const std::string target = "/v1/" + url_escape("a/b ü") + "?q=" + url_escape("x&y=+") + "&flag";
  const auto response = call({.method = "PUT", .target = target, .body = "hi", .headers = {{"X-Case", "1"}}});
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_EQ(response->body, "hi");
  EXPECT_EQ(response->content_type, "application/json");
  EXPECT_FALSE(response->headers.contains("x-forged"));
  EXPECT_EQ(seen.at(0).method, "PUT");
  EXPECT_THAT(seen[0].path, ElementsAre("v1", "a/b ü"));
  EXPECT_EQ(seen[0].query, (HttpFields{{"q", "x&y=+"}, {"flag", ""}}));
  EXPECT_EQ(seen[0].headers.at("x-case"), "1");
  EXPECT_EQ(seen[0].caller, (Identity{"teller", Role::client, {"ledger"}}));
}

TEST_F(Http, CarriesBodiesOfEverySize) {
  for (const size_t size : {0UL, 1UL, 8 * KiB, 16 * KiB + 1, 128 * KiB, 20 * MiB + 3}) {
    std::string body(size, 0);
    for (size_t i = 0; i < size; ++i) body[i] = static_cast<char>(i * 31 + i / 251);
    EXPECT_TRUE(call({.method = "POST", .body = body, .timeout = 60s}).value().body == body) << size;
  }
}

TEST_F(Http, KnowsTheCallerOnResumedConnections) {
  ASSERT_TRUE(call());
  handler = hold;
  int answered = 0;
  for (int i = 0; i < 40; ++i) client.send(address, {}, [&](const auto& result) { answered += !!result; });
  ASSERT_TRUE(test::run_until(context, [&] { return held.size() == 40; }));
  std::jthread([&] {
    for (const HttpRespond& respond : held) respond({});
  }).join();
  EXPECT_TRUE(test::run_until(context, [&] { return answered == 40; }));
  for (const HttpRequest& request : seen) EXPECT_THAT(request.caller.vms, ElementsAre("ledger"));
}

TEST_F(Http, WarmingOpensTheLeastConnections) {
  const auto descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto before = descriptors();
  HttpClient stocked(context.get_executor(), client_tls, {.least_connections = 50});
  stocked.warm(address);
  EXPECT_TRUE(test::run_until(context, [&] { return descriptors() == before + 2 * 50; }));
}

TEST_F(Http, ResolvesNamesAndChecksThemAgainstTheCertificate) {
  address.host = "localhost";
  EXPECT_TRUE(call());
  serve({.listen = {"127.0.0.2", 0}});
  EXPECT_THAT(call().error().message, HasSubstr("IP address mismatch"));
}

TEST_F(Http, RefusesAStrangersCertificate) {
  const test::Authority other;
  const TlsFiles files = other.files({"stranger", Role::operator_});
  const Credentials both{other.credentials().certificate + authority.credentials().certificate, ""};
  ASSERT_TRUE(both.save(files.ca, other.folder() / "unused"));
  HttpClient stranger(context.get_executor(), Tls::load(files).value());
  EXPECT_EQ(call_with(stranger).error().code, Errc::forbidden);
  EXPECT_TRUE(seen.empty());

  // Rotation: once the server trusts both authorities, both are served.
  ASSERT_TRUE(both.save(authority.folder() / "ca.crt", other.folder() / "unused"));
  ASSERT_TRUE(server_tls.reload());
  HttpClient welcome(context.get_executor(), Tls::load(files).value());
  EXPECT_TRUE(call_with(welcome));
  EXPECT_TRUE(call());
}

TEST_F(Http, RefusesALongBodyBeforeReadingIt) {
  body_limit = 10;
  EXPECT_EQ(call({.method = "PUT", .body = std::string(10, 'x')}).value().status, 200);
  EXPECT_EQ(call({.method = "PUT", .body = std::string(11, 'x')}).value().status, 413);
  EXPECT_EQ(call({.method = "PUT", .body = std::string(30 * MiB, 'x')}).value().status, 413);
  EXPECT_THAT(exchange_raw("PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 11\r\n\r\n", "}"),
              StartsWith("HTTP/1.1 413"));
  raw.reset();
  EXPECT_THAT(exchange_raw("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nb\r\n0123456789a\r\n", "}"),
              StartsWith("HTTP/1.1 413"));
  EXPECT_EQ(seen.size(), 1);
}

TEST_F(Http, InvitesTheBodyWhenAsked) {
  EXPECT_EQ(exchange_raw("PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n", "\r\n\r\n"),
            "HTTP/1.1 100 Continue\r\n\r\n");
  EXPECT_THAT(exchange_raw("body", "body"), StartsWith("HTTP/1.1 200"));
}

TEST_F(Http, AnswersPipelinedRequestsInOrder) {
  const std::string put = "PUT / HTTP/1.1\r\nContent-Length: 3\r\n\r\n";
  EXPECT_THAT(exchange_raw(put + "one" + put + "two" + put + "end", "end"),
              testing::ContainsRegex("one.*two.*end"));
}

TEST_F(Http, TakesATargetInAbsoluteForm) {
  EXPECT_THAT(
      exchange_raw("PUT https://keel:7401/v1/a%20b?c=d HTTP/1.1\r\nContent-Length: 3\r\n\r\nend", "end"),
      StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(seen.at(0).path, testing::ElementsAre("v1", "a b"));
  EXPECT_EQ(seen.at(0).query.at("c"), "d");
}

TEST_F(Http, RefusesMalformedRequests) {
  const std::map<std::string, int> cases{
      {"nonsense\r\n\r\n", 400},
      {"GET v1/status HTTP/1.1\r\n\r\n", 400},
      {"GET https:v1/status HTTP/1.1\r\n\r\n", 400},
      {"GET /%zz HTTP/1.1\r\n\r\n", 400},
      {"PUT / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n", 400},
      {"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked, gzip\r\n\r\n0\r\n\r\n", 400},
      {"PUT / HTTP/1.1\r\nTransfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n", 400},
      {"PUT / HTTP/1.1\r\nTransfer-Encoding: identity\r\n\r\n", 400},
      {"GET / HTTP/1.1\r\nx: " + std::string(20 * KiB, 'x'), 431}};
  for (const auto& [text, status] : cases) {
    raw.reset();
    EXPECT_THAT(exchange_raw(text, "}"), StartsWith(fmt::format("HTTP/1.1 {}", status)));
  }
  EXPECT_EQ(call({.target = "/ HTTP/1.1\r\n"}).error().code, Errc::invalid);
  EXPECT_TRUE(seen.empty());
}

TEST_F(Http, CountsHeadersThatComeInPieces) {
  connect_raw();
  raw->write("GET / HTTP/1.1\r\nx");
  for (int piece = 0; piece < 20; ++piece) {
    raw->write(": " + std::string(KiB, 'x') + "\r\nx");
    ASSERT_TRUE(raw->flush());
    test::run_for(context, 2ms);
  }
  EXPECT_THAT(exchange_raw(": x\r\n\r\n", "\r\n"), StartsWith("HTTP/1.1 431"));
}

TEST_F(Http, ShowsTheNewCertificateAfterAReloadAndTakesNoOtherHosts) {
  const TlsFiles files = authority.files({"h1", Role::host});
  const Tls tls = Tls::load(files).value();
  HttpClient host{context.get_executor(), tls, {.spare_connections = 0}};
  ASSERT_TRUE(call_with(host));
  const auto install = [&](const std::string& name) {
    const Credentials issued = issue_certificate(authority.credentials(), {name, Role::host}, {}).value();
    std::ofstream(files.certificate) << issued.certificate;
    std::ofstream(files.key) << issued.key;
    return tls.reload();
  };
  ASSERT_TRUE(install("h1"));
  EXPECT_THAT(install("h2").error().message, HasSubstr("not for the host h1"));
  ASSERT_TRUE(call_with(host, {.on_new_connection = true}));
  EXPECT_EQ(seen.back().caller.serial, tls.identity()->serial);
  EXPECT_NE(seen.back().caller.serial, seen.front().caller.serial);
}

TEST_F(Http, TellsNotSentFromUnknownAndNeverRepeats) {
  handler = [](const HttpRespond&) {};
  EXPECT_EQ(call().error().code, Errc::unknown);
  handler = hold;
  EXPECT_EQ(call({.timeout = 1s}).error().code, Errc::unknown);
  EXPECT_EQ(seen.size(), 2);
  server.reset();
  test::run_for(context, 100ms);
  EXPECT_EQ(call().error().code, Errc::unavailable);
}

TEST_F(Http, ReplacesIdleConnectionsThatTheServerClosed) {
  ASSERT_TRUE(call());
  serve({.listen = address, .idle_timeout = 200ms});
  test::run_for(context, 100ms);
  EXPECT_TRUE(call());
  EXPECT_EQ(exchange_raw("", "never"), "");
  EXPECT_TRUE(call());
}

TEST_F(Http, BoundsWaitingCallsAndCancels) {
  handler = hold;
  HttpClient narrow(context.get_executor(), client_tls, {.max_connections = 1, .max_waiting = 1});
  const auto first = narrow.send(address, {}, [](const auto&) { FAIL(); });
  ASSERT_TRUE(test::run_until(context, [&] { return held.size() == 1; }));
  narrow.send(address, {.target = "/second"}, [](const auto&) {});
  EXPECT_EQ(call_with(narrow).error().code, Errc::busy);
  narrow.cancel(first);
  held[0]({});
  ASSERT_TRUE(test::run_until(context, [&] { return held.size() == 2; }));
  EXPECT_THAT(seen[1].path, ElementsAre("second"));
}

TEST_F(Http, AFullServerDropsAnIdleConnectionButNoBusyOne) {
  serve({.listen = address, .max_connections = 1});
  HttpClient single(context.get_executor(), client_tls, {.spare_connections = 0});
  connect_raw();
  handler = hold;
  std::optional<Result<HttpResponse>> first;
  single.send(address, {}, [&](auto result) { first = std::move(result); });
  ASSERT_TRUE(test::run_until(context, [&] { return held.size() == 1; }));
  EXPECT_EQ(call().error().code, Errc::unavailable);
  held[0]({});
  EXPECT_TRUE(test::run_until(context, [&] { return first && *first; }));
}

TEST_F(Http, ACallThatAsksForANewConnectionTakesNoKeptOne) {
  HttpClient single(context.get_executor(), client_tls, {.spare_connections = 0});
  // The local end of its one connection, as the kernel lists it.
  const auto connection_after = [&](HttpCall request) {
    EXPECT_TRUE(call_with(single, std::move(request)));
    const std::string established = fmt::format(" 0100007F:{:04X} 01 ", address.port);
    std::ifstream table("/proc/net/tcp");
    for (std::string line; std::getline(table, line);) {
      if (const size_t at = line.find(established); at != std::string::npos) return line.substr(at - 4, 4);
    }
    return std::string();
  };
  const std::string first = connection_after({});
  EXPECT_EQ(connection_after({}), first);
  EXPECT_NE(connection_after({.on_new_connection = true}), first);
}

TEST_F(Http, StreamsAndShowsWhenAStreamWasCut) {
  Result<std::string> ending = "";
  handler = [&](const HttpRespond& respond) {
    respond({.stream = [&, left = 1000](const Callback<std::string>& give) mutable {
      give(left-- > 0 ? std::string(5000, 's') : ending);
    }});
  };
  size_t got = 0;
  EXPECT_TRUE(call({.on_body = [&](std::string_view piece) { return (got += piece.size()) > 0; }}));
  EXPECT_EQ(got, 5000 * 1000);
  EXPECT_EQ(call().value().body.size(), got);
  ending = fail(Errc::corrupt, "bad page");
  EXPECT_EQ(call().error().code, Errc::unknown);
}

TEST_F(Http, DropsAWaitingStreamWhenItsClientLeaves) {
  auto token = std::make_shared<int>();
  Callback<std::string> waiting;
  handler = [&](const HttpRespond& respond) {
    respond({.stream = [&, token](const Callback<std::string>& give) {
      (*token)++ == 0 ? give("first") : void(waiting = give);
    }});
  };
  EXPECT_TRUE(call({.on_body = [](std::string_view) { return false; }}));
  EXPECT_TRUE(test::run_until(context, [&] { return token.use_count() == 1; }));
  waiting("too late");
}

TEST_F(Http, OtherThreadsCanCarryTheConnectionsWhileTheHandlerStaysOnItsOwn) {
  serve({.listen = {"127.0.0.1", 0}, .connection_loops = {loops[0].executor(), loops[1].executor()}});
  handler = [this, own = std::this_thread::get_id()](const HttpRespond& respond) {
    EXPECT_EQ(std::this_thread::get_id(), own);
    respond({.body = seen.back().body});
  };
  int answered = 0;
  for (int i = 0; i < 50; ++i) {
    client.send(address, {.body = std::to_string(i)}, [&, i](const Result<HttpResponse>& response) {
      answered += response && response->body == std::to_string(i);
    });
  }
  EXPECT_TRUE(test::run_until(context, [&] { return answered == 50; }));
  for (IoThread& loop : loops) loop.stop();
}

TEST_F(Http, ChosenRequestsAreHandledOnTheirConnectionsThread) {
  serve({.listen = {"127.0.0.1", 0},
         .connection_loops = {loops[0].executor(), loops[1].executor()},
         .handled_in_place = [](const HttpRequest& request) { return request.method == "PUT"; }});
  handler = [own = std::this_thread::get_id()](const HttpRespond& respond) {
    respond({.body = std::this_thread::get_id() == own ? "server's" : "connection's"});
  };
  EXPECT_EQ(call({.method = "GET"}).value().body, "server's");
  EXPECT_EQ(call({.method = "PUT"}).value().body, "connection's");
  for (IoThread& loop : loops) loop.stop();
}

TEST_F(Http, TheBlockingClientWorksFromAnotherThread) {
  std::atomic<int> answered = 0;
  const std::jthread caller([&] {
    BlockingHttpClient blocking(client_tls);
    for (int i = 0; i < 3; ++i) answered += blocking.send(address, {.body = "x"}).value().body == "x";
  });
  EXPECT_TRUE(test::run_until(context, [&] { return answered == 3; }));
}

}  // namespace
}  // namespace keel
