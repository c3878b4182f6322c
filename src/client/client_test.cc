#include "client/client.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "client/errors.h"
#include "net/http_server.h"
#include "net/test_support.h"
#include "protocol/ports/program.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

enum class Mood : uint8_t {
  well,
  frozen,
  freezes_on_a_call,
  drops_calls,
  slow,
  refuses,
  drops_once_then_refuses
};

// Hosts that answer a call with their own name, unless their mood says otherwise.
class ApiClientTest : public ::testing::Test {
 protected:
  ApiClient start(const std::vector<Mood>& moods) {
    Profile profile{.tls = authority_.files({"me", Role::operator_})};
    for (const Mood mood : moods) {
      const std::string name = fmt::format("h{}", servers_.size() + 1);
      auto handler = [this, name, mood = mood](const HttpRequest& request, HttpRespond respond) mutable {
        serve(name, mood, request, std::move(respond));
      };
      const Tls tls = authority_.tls({name, Role::host});
      servers_.push_back(
          HttpServer::start(context_.get_executor(), tls, {{"127.0.0.1", 0}, handler}).value());
      profile.hosts[{name}] = servers_.back()->address();
    }
    thread_ = std::thread([this] { context_.run(); });
    return ApiClient::open(profile).value();
  }

  void TearDown() override {
    context_.stop();
    thread_.join();
  }

  void serve(const std::string& name, Mood& mood, const HttpRequest& request, HttpRespond respond) {
    const bool probe = request.path.front() == "healthz";
    calls_ += probe ? 0 : 1;
    // Both name a host that the profile lacks, at the first one's address.
    const std::string first = to_string(servers_.front()->address());
    if (request.path.back() == "peers")
      return respond({.body = to_text(Json{{"peers", {{"known", first}}}})});
    if (request.path.back() == "hosts") {
      ++surveys_;
      return respond({.body = to_text(Json{{"hosts", {Json{{"name", "new"}, {"api_address", first}}}}})});
    }
    if (!probe && mood == Mood::freezes_on_a_call) mood = Mood::frozen;
    if (mood == Mood::frozen || (!probe && mood == Mood::slow)) return held_.push_back(std::move(respond));
    if (mood == Mood::slow && !held_.empty() && ++probes_while_held_ == 5) held_.back()({.body = name});
    if (!probe && mood == Mood::drops_calls) return;
    if (!probe && mood == Mood::drops_once_then_refuses) {
      if (calls_ > 1) respond(error_response(refusal_));
      return;
    }
    respond(!probe && mood == Mood::refuses ? error_response({Errc::too_old, "below the floor"})
                                            : HttpResponse{.body = name});
  }

  Error refusal_{Errc::unavailable, "cut off"};
  test::Authority authority_;
  boost::asio::io_context context_;
  std::vector<std::unique_ptr<HttpServer>> servers_;
  std::vector<HttpRespond> held_;
  std::thread thread_;
  std::atomic<int> calls_ = 0;
  std::atomic<int> surveys_ = 0;
  int probes_while_held_ = 0;
};

TEST_F(ApiClientTest, SendsNoCallToAFrozenHost) {
  ApiClient client = start({Mood::frozen, Mood::frozen, Mood::frozen, Mood::well, Mood::frozen});
  EXPECT_EQ(client.call({.target = "/x"}).value().body, "h4");
  EXPECT_EQ(calls_, 1);
}

TEST_F(ApiClientTest, SurveysTheClusterForAnAddressOnlyIfItsHostLacksIt) {
  ApiClient client = start({Mood::well});
  EXPECT_EQ(client.call_host({"known"}, "/report").value().body, "h1");
  EXPECT_EQ(surveys_, 0);
  EXPECT_EQ(client.call_host({"new"}, "/report").value().body, "h1");
  EXPECT_EQ(client.call_host({"none"}, "/report").error().code, Errc::not_found);
  EXPECT_EQ(surveys_, 2);
}

TEST_F(ApiClientTest, LeavesAHostThatFreezesOrDropsTheCall) {
  ApiClient client = start({Mood::freezes_on_a_call, Mood::drops_calls, Mood::drops_calls, Mood::well});
  EXPECT_EQ(client.call({.method = "PUT", .target = "/x", .timeout = 60s}).value().body, "h4");
}

TEST_F(ApiClientTest, WaitsForASlowHostThatStillAnswersProbes) {
  ApiClient client = start({Mood::slow});
  EXPECT_EQ(client.call({.target = "/x", .timeout = 60s}).value().body, "h1");
  EXPECT_EQ(calls_, 1);
}

TEST_F(ApiClientTest, AnErrorKeepsItsCodeAndIsNotRepeated) {
  ApiClient client = start({Mood::refuses, Mood::refuses});
  const Error error = client.submit("vm", "me", 1, "").error();
  EXPECT_EQ(error.code, Errc::too_old);
  EXPECT_EQ(error.message, "below the floor");
  EXPECT_EQ(calls_, 1);
}

TEST_F(ApiClientTest, ARefusalOfARepeatDoesNotSayThatNothingWasDone) {
  ApiClient client = start({Mood::drops_once_then_refuses, Mood::drops_once_then_refuses});
  EXPECT_EQ(client.submit("vm", "me", 1, "").error().code, Errc::unknown);
  EXPECT_EQ(calls_, 2);
  EXPECT_EQ(client.submit("vm", "me", 2, "").error().code, Errc::unavailable);
}

TEST(ErrorsOverHttp, AReasonCrossesEvenIfThisVersionDoesNotKnowIt) {
  const Error sent{Errc::conflict, "text", "of_a_later_version"};
  const Error received = check_response(error_response(sent)).error();
  EXPECT_TRUE(received.is({"of_a_later_version"}));
  EXPECT_EQ(reword(received, "other text").value().reason, sent.reason);
}

TEST(ErrorsOverHttp, AnErrorWithoutAReasonHasTheBodyOfEarlierVersions) {
  const HttpResponse response = error_response({Errc::conflict, "text"});
  EXPECT_EQ(parse_json(response.body).value(), Json({{"error", "conflict"}, {"message", "text"}}));
  EXPECT_EQ(check_response(response).error().reason, "");
}

TEST_F(ApiClientTest, ARestartsCommittedFailureSettlesAnUnansweredAttempt) {
  refusal_ = fail(Errc::conflict, reason::kKeepsOldProgram, "the new program crashed").value();
  ApiClient client = start({Mood::drops_once_then_refuses, Mood::drops_once_then_refuses});
  EXPECT_EQ(client.restart_vm({.name = "vm"}, {.timeout = 60s}).error().code, Errc::conflict);
  EXPECT_EQ(calls_, 2);
}

TEST_F(ApiClientTest, AnotherRestartInTheWayDoesNotSettleAnUnansweredAttempt) {
  refusal_ = {Errc::conflict, std::string(kAlreadyRestarting)};
  ApiClient client = start({Mood::drops_once_then_refuses, Mood::drops_once_then_refuses});
  EXPECT_EQ(client.restart_vm({.name = "vm"}, {.timeout = 60s}).error().code, Errc::unknown);
}

TEST_F(ApiClientTest, ARepeatedForgetThatFindsNoClientMayHaveBeenMade) {
  refusal_ = {Errc::not_found, "no such client"};
  ApiClient client = start({Mood::drops_once_then_refuses, Mood::drops_once_then_refuses});
  EXPECT_EQ(client.json("DELETE", "/v1/vms/vm/inbox/me").error().code, Errc::unknown);
}

TEST_F(ApiClientTest, OnlyAnUnansweredChangeHasAnUnknownOutcome) {
  ApiClient client = start({Mood::drops_calls, Mood::drops_calls});
  EXPECT_EQ(client.call_once({.method = "POST", .target = "/x"}).error().code, Errc::unknown);
  EXPECT_EQ(calls_, 1);
  EXPECT_EQ(client.call({.target = "/x"}).error().code, Errc::unavailable);
}

}  // namespace
}  // namespace keel
