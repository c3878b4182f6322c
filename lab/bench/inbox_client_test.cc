// The client against three scripted hosts.
#include "bench/inbox_client.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <fstream>

#include "client/client.h"
#include "net/http_server.h"
#include "net/test_support.h"

namespace keel::bench {
namespace {

using testing::ElementsAre;

class InboxClientTest : public testing::Test {
 protected:
  struct Call {
    std::string number;
    std::string body;
    HttpRespond respond;
  };

  InboxClientTest() {
    const Tls tls = authority.tls({.name = "h", .role = Role::host});
    for (const std::string& host : route.members) {
      const auto hold = [this, host](const HttpRequest& request, HttpRespond respond) {
        calls[host].push_back({request.path.back(), request.body, std::move(respond)});
      };
      servers.push_back(HttpServer::start(context.get_executor(), tls, {{"127.0.0.1", 0}, hold}).value());
      profile.hosts[HostId{host}] = servers.back()->address();
    }
    connections.emplace(context.get_executor(), tls, profile, true);
    client.emplace(context.get_executor(), *connections, route, "c");
  }

  void submit(const std::string& body) {
    client->submit(
        body, [this](const Result<std::string>& reply) { replies.push_back(reply.value_or("refused")); });
  }

  // Waits for it.
  Call take(const std::string& host, const std::string& number) {
    const auto find = [&] { return std::ranges::find(calls[host], number, &Call::number); };
    KEEL_ASSERT(test::run_until(context, [&] { return find() != calls[host].end(); }));
    Call call = *find();
    calls[host].erase(find());
    return call;
  }

  void await_replies(size_t count) {
    ASSERT_TRUE(test::run_until(context, [&] { return replies.size() == count; }));
  }

  static HttpResponse reply(std::string body, std::string primary) {
    return {.body = std::move(body), .headers = {{kPrimaryHeader, std::move(primary)}}};
  }

  test::Authority authority;
  boost::asio::io_context context;
  std::vector<std::unique_ptr<HttpServer>> servers;
  std::map<std::string, std::vector<Call>> calls;
  VmRoute route{"vm", "h1", {"h1", "h2", "h3"}};
  Profile profile;
  std::optional<Connections> connections;
  std::optional<InboxClient> client;
  std::vector<std::string> replies;
};

TEST_F(InboxClientTest, FindsTheNewPrimaryThroughABackupAndSendsTheRestThere) {
  submit("first");
  submit("second");
  const Call lost = take("h1", "2");
  const Call copy = take("h2", "1");
  EXPECT_EQ(copy.body, "first");
  copy.respond(reply("one", "h3"));
  const Call again = take("h3", "2");
  EXPECT_EQ(again.body, "second");
  again.respond(reply("two", "h3"));
  await_replies(2);
  EXPECT_THAT(replies, ElementsAre("one", "two"));
  EXPECT_EQ(route.primary, "h3");
  EXPECT_EQ(client->span(), 0U);
}

TEST_F(InboxClientTest, WaitsLongerThanUsualOnlyForAHostThatAnswersOthers) {
  connections->usual_reply = 1h;
  connections->last_reply_of("h1") = steady_now() + 1h;
  submit("first");
  const Call held = take("h1", "1");
  test::run_for(context, 200ms);
  EXPECT_THAT(calls["h2"], testing::IsEmpty());

  connections->last_reply_of("h1") = kLongAgo;
  const Time silent_from = steady_now();
  const Call copy = take("h2", "1");
  EXPECT_LT(steady_now() - silent_from, 1s);
}

TEST_F(InboxClientTest, RetriesABusyOrBrokenCallUnderTheSameNumber) {
  submit("first");
  take("h1", "1").respond({.status = 429});
  take("h1", "1");  // Cut off unanswered.
  take("h2", "1").respond(reply("one", "h1"));
  await_replies(1);
  EXPECT_EQ(route.refused_as_busy, 1U);
  EXPECT_THAT(route.wrong_answers, testing::IsEmpty());
}

TEST_F(InboxClientTest, CountsItsSpanFromTheOldestUnanswered) {
  for (const char* body : {"a", "b", "c"}) submit(body);
  take("h1", "2").respond(reply("", "h1"));
  await_replies(1);
  EXPECT_EQ(client->span(), 3U);
}

TEST_F(InboxClientTest, LeavesDescriptorsForTheRestOfTheBenchHoweverManyRequestsWait) {
  client.reset();
  connections.emplace(context.get_executor(), authority.tls({.name = "c", .role = Role::client}), profile,
                      false);
  client.emplace(context.get_executor(), *connections, route, "c");
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit few{256, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &few), 0);
  for (int count = 0; count < 300; ++count) submit("held");
  // On a slow machine, some of the descriptors go to asking the other hosts.
  const auto held = [&] { return calls["h1"].size() + calls["h2"].size() + calls["h3"].size(); };
  EXPECT_TRUE(test::run_until(context, [&] { return held() > 50; }));
  context.run_for(500ms);
  EXPECT_TRUE(std::ifstream("/dev/null").is_open());
  setrlimit(RLIMIT_NOFILE, &usual);
}

TEST_F(InboxClientTest, ReportsTwoDifferentRepliesAndAFinalRefusal) {
  submit("first");
  const Call original = take("h1", "1");
  take("h2", "1").respond(reply("yes", "h1"));
  original.respond(reply("no", "h1"));
  ASSERT_TRUE(test::run_until(context, [&] { return !route.wrong_answers.empty(); }));
  submit("second");
  take("h1", "2").respond({.status = 410});
  await_replies(2);
  EXPECT_THAT(route.wrong_answers,
              ElementsAre(testing::HasSubstr("two different"), testing::HasSubstr("410")));
}

}  // namespace
}  // namespace keel::bench
