// keel-bank and the HTTP outlet together, over real sockets and files.
#include "bank/service.h"

#include <gmock/gmock.h>

#include <future>

#include "bank/client.h"
#include "net/http_client.h"
#include "net/test_support.h"
#include "net/timer.h"
#include "outlet/conformance.h"
#include "outlet/http_outlet.h"

namespace keel::bank {
namespace {

using Outcomes = std::vector<Outcome>;

constexpr Token kToken{{1}, 1};

class ServiceTest : public testing::Test {
 protected:
  ServiceTest() { restart(); }

  void restart() {
    service.reset();
    service = Service::start(context.get_executor(), authority.tls({"bank", Role::bank}),
                             {{authority.folder() / "log", 4 * MiB}, {"127.0.0.1", 0}, {}})
                  .value();
    outlet = make_http_outlet(context.get_executor(), authority.tls({"h1", Role::host}), service->address());
  }

  // The client blocks, so it gets a thread while this one serves.
  template <class Use>
  auto as(Role role, Use use) {
    const TlsFiles files = authority.files({"someone", role});
    const auto client =
        Client::create({to_string(service->address()), files.ca, files.certificate, files.key});
    auto result = std::async(std::launch::async, [&] { return use(*client.value()); });
    while (result.wait_for(0s) != std::future_status::ready) test::run_for(context, 1ms);
    return result.get();
  }

  std::vector<AuditEntry> audit() {
    return as(Role::operator_, [](Client& bank) { return bank.audit(0); }).value().entries;
  }

  Result<Opened> open(Token token = kToken) {
    return test::await<Opened>(context, [&](auto done) { outlet->open("s", token, std::move(done)); });
  }

  Result<Outcomes> send(const Batch& batch) {
    return test::await<Outcomes>(context,
                                 [&](auto done) { outlet->send("s", kToken, batch, std::move(done)); });
  }

  test::Authority authority;
  boost::asio::io_context context;
  std::unique_ptr<Service> service;
  std::unique_ptr<Outlet> outlet;
};

TEST_F(ServiceTest, Conforms) {
  for (const auto& [rule, failure] : check_conformance(context, *outlet)) EXPECT_EQ(failure, "") << rule;
}

TEST_F(ServiceTest, KeepsTokensKeysOutcomesAndTheAuditThroughARestart) {
  ASSERT_TRUE(open());
  const Outcomes outcomes = send({1, {{"k", {}, "\xff"}, {"k", {}, "b"}}}).value();
  const auto before = audit();
  restart();

  EXPECT_EQ(audit(), before);
  ASSERT_EQ(before.size(), 3);
  EXPECT_EQ(before[2], (AuditEntry{AuditKind::applied, before[2].decided_ns, before[2].durable_ns, "s",
                                   kToken, 2, 0, "k", "b", false, "\xff"}));
  EXPECT_EQ(open({{1}, 0}).error().code, Errc::fenced);
  EXPECT_EQ(open()->outcomes, outcomes);
  EXPECT_EQ(send({3, {{"k", "\xff", "c"}}}), (Outcomes{{3, true}}));
}

TEST_F(ServiceTest, EachRoleHasOnlyItsOwnRequests) {
  EXPECT_FALSE(as(Role::host, [](Client& bank) { return bank.audit(0); }));
  EXPECT_FALSE(as(Role::host, [](Client& bank) { return bank.stall(1s); }));
  EXPECT_EQ(as(Role::client, [](Client& bank) { return bank.ping(); }).error().code, Errc::forbidden);
  for (const Role role : {Role::client, Role::operator_}) {
    outlet = make_http_outlet(context.get_executor(), authority.tls({"x", role}), service->address());
    EXPECT_FALSE(open());
  }
  EXPECT_THAT(audit(), testing::IsEmpty());
}

TEST_F(ServiceTest, MalformedBodiesAreRefusedAndChangeNothing) {
  ASSERT_TRUE(open());
  HttpClient client(context.get_executor(), authority.tls({"h1", Role::host}));
  const auto batch = [](std::string_view first, std::string_view requests) {
    return fmt::format(R"({{"generation":1,"attempt":1,"settled":0,"first":{},"requests":{}}})", first,
                       requests);
  };
  const auto with_key = [&](std::string_view key) {
    return batch("1", fmt::format(R"([{{"key":{},"value":""}}])", key));
  };
  for (const std::string& body :
       {std::string(), std::string("\xff"), std::string(300'000, '[') + std::string(300'000, ']'),
        batch("-1", "[]"), batch("1.5", "[]"), batch("1", "null"), batch("1", "[{}]"), with_key("7"),
        with_key(R"("QQ")"), with_key(R"("Q=Q=")"), with_key(R"("Q===")"), with_key(R"("    QUJD")"),
        with_key(R"("QU*D")")}) {
    const auto response = test::await<HttpResponse>(context, [&](auto done) {
      client.send(service->address(), {"POST", "/v1/streams/s/send", body}, std::move(done));
    });
    EXPECT_EQ(response.value().status, 400) << body.substr(0, 100);
  }
  const auto from_windows = test::await<HttpResponse>(context, [&](auto done) {
    const std::string body =
        "\xef\xbb\xbf"
        R"({"generation":1,"attempt":1})"
        "\r\n";
    client.send(service->address(), {"POST", "/v1/streams/other/open", body}, std::move(done));
  });
  EXPECT_EQ(from_windows.value().status, 200);
  EXPECT_EQ(open()->last_applied, 0);
  EXPECT_EQ(as(Role::operator_,
               [](Client& bank) {
                 return bank.behave({5, 1});
               })
                .error()
                .code,
            Errc::invalid);
}

TEST_F(ServiceTest, ALostReplyWasDecidedAndTheNextOpenTellsOfIt) {
  ASSERT_TRUE(as(Role::operator_, [](Client& bank) { return bank.behave({.lose_reply = 1}); }));
  ASSERT_TRUE(open());
  EXPECT_EQ(send({1, {{"k", {}, "v"}}}).error().code, Errc::unknown);
  EXPECT_EQ(open({{1}, 2})->outcomes, (Outcomes{{1, true}}));
}

TEST_F(ServiceTest, ASlowReplyIsDelayedAfterItsDecisionIsDurable) {
  ASSERT_TRUE(as(Role::operator_, [](Client& bank) { return bank.behave({200, 200}); }));
  ASSERT_TRUE(open());
  ASSERT_TRUE(send({1, {{"k", {}, "v"}}}));
  const Duration answered = std::chrono::system_clock::now().time_since_epoch();
  EXPECT_GE(answered - Duration(audit().back().durable_ns), 200ms);
}

TEST_F(ServiceTest, AStallHoldsEvenTheRequestsOfClosedConnections) {
  ASSERT_TRUE(open());
  ASSERT_TRUE(send({1, {{"k", {}, "v"}}}));
  ASSERT_TRUE(as(Role::operator_, [](Client& bank) { return bank.stall(1h); }));
  outlet->send("s", kToken, {2, {{"k", "v", "w"}}}, [](const auto&) { FAIL() << "answered in a stall"; });
  test::run_for(context, 500ms);
  outlet.reset();
  EXPECT_EQ(audit().back().number, 1);

  ASSERT_TRUE(as(Role::operator_, [](Client& bank) { return bank.stall(0s); }));
  EXPECT_EQ(audit().back().number, 2);
}

}  // namespace
}  // namespace keel::bank
