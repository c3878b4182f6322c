#include <gmock/gmock.h>

#include "gateway/messages.h"
#include "protocol/wire/reasons.h"

namespace keel::gateway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class CourierTest : public testing::Test {
 protected:
  void deliver() {
    courier_.deliver(
        {.vm = "pay", .vm_id = VmId{7}}, "POST / HTTP/1.1\r\n", "body", [this] { return has_left_; },
        [this](Delivery delivery) { delivered_.push_back(std::move(delivery)); });
  }
  void answer_last(Result<std::string> reply) { std::exchange(answers_.back(), nullptr)(std::move(reply)); }

  Time now_;
  bool has_left_ = false;
  std::vector<Submission> sent_;
  std::deque<Callback<std::string>> answers_;
  std::vector<Delivery> delivered_;
  Courier courier_{{[this](Submission submission, Callback<std::string> done, const Courier::HasLeft&) {
                      sent_.push_back(std::move(submission));
                      answers_.push_back(std::move(done));
                    },
                    [this] { return now_; }, [](Duration, const std::function<void()>& task) { task(); }},
                   HostId{"h1"},
                   BootId{0xabc},
                   100};
};

TEST_F(CourierTest, RepeatsARequestUnderOneIdentity) {
  deliver();
  answer_last(fail(Errc::unavailable, reason::kNoReplyInTime, ""));
  answer_last(fail(Errc::unknown, ""));
  answer_last(fail(Errc::busy, ""));
  answer_last("reply");
  ASSERT_EQ(sent_.size(), 4);
  EXPECT_THAT(sent_[0].client, HasSubstr(to_hex(0xabc)));
  for (const Submission& each : sent_) {
    EXPECT_EQ(std::tie(each.client, each.number, each.body, each.vm_id),
              std::tuple(sent_[0].client, uint64_t{100}, sent_[0].body, VmId{7}));
  }
  EXPECT_EQ(delivered_.at(0).reply, "reply");
}

TEST_F(CourierTest, AFullInboxRefusesAtOnce) {
  deliver();
  answer_last(fail(Errc::busy, ""));
  EXPECT_THAT(response_for(delivered_.at(0), false).head, HasSubstr("busy\r\nKeel-May-Have-Run: false"));
}

TEST_F(CourierTest, ARefusalDoesNotSpeakForAnEarlierTry) {
  deliver();
  answer_last(fail(Errc::unknown, ""));
  answer_last(fail(Errc::unavailable, "the VM is stopped"));
  EXPECT_THAT(response_for(delivered_.at(0), false).head, HasSubstr("in-doubt\r\nKeel-May-Have-Run: true"));
}

TEST_F(CourierTest, HoldsNoRequestForEverOrForNobody) {
  deliver();
  now_ += Courier::kLongestHold;
  answer_last(fail(Errc::unknown, ""));
  deliver();
  has_left_ = true;
  answer_last(fail(Errc::unknown, ""));
  EXPECT_EQ(sent_.size(), 2);
  EXPECT_EQ(delivered_.size(), 2);
}

// Or the replies to later requests could raise a name's floor above one that is still on its way.
TEST_F(CourierTest, EachRequestListsAllThatAreOpenUnderItsName) {
  std::map<std::string, std::vector<uint64_t>> open;
  for (int i = 0; i < 1000; ++i) {
    deliver();
    open[sent_.back().client].push_back(sent_.back().number);
    ASSERT_EQ(sent_.back().awaits.value().numbers, open[sent_.back().client]);
    ASSERT_LE(open[sent_.back().client].size(), 256);
  }
}

TEST_F(CourierTest, ReleasesALargeReplyAtOnce) {
  deliver();
  deliver();
  answer_last(std::string(MiB, 'x'));
  EXPECT_TRUE(sent_.back().is_question);
  EXPECT_THAT(sent_.back().awaits.value().numbers, ElementsAre(100));
}

TEST(GatewayResponse, EndsWhereTheReplyEndsWhateverAGuestSays) {
  const std::string second = "HTTP/1.1 200 OK\r\n\r\n";
  const HttpResponse response =
      response_for({"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n" + second}, false);
  EXPECT_EQ(response.head, "HTTP/1.1 200 OK\r\nContent-Length: 19\r\n");
  EXPECT_EQ(response.body, second);
  EXPECT_THAT(response_for({"HTTP/1.1 304 X\r\n\r\n" + second}, false).body, IsEmpty());
  for (const char* reply : {"", "HTTP/1.1 200 OK", "HTTP/1.1 2000 OK\r\n\r\n", "HTTP/1.1 100 Go\r\n\r\n",
                            "HTTP/1.1 200 OK\r\nA: b\nContent-Length: 0\r\n\r\nx",
                            "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\nx"})
    EXPECT_THAT(response_for({reply}, false).head, HasSubstr("no-response\r\nKeel-May-Have-Run: true"))
        << reply;
}

TEST(GatewayRequest, AWholeUrlGivesTheHostname) {
  for (const auto& [url, path] : {std::pair{"https://Pay.example:8/a?b", "/a?b"},
                                  {"https://Pay.example:8?b", "/?b"},
                                  {"https://Pay.example:8", "/"}}) {
    HttpRequest request{.target = url, .fields = {{"host", "other.example"}}};
    EXPECT_EQ(take_hostname(request), "pay.example");
    EXPECT_EQ(request.target, path);
    EXPECT_EQ(request.fields, (HttpFieldList{{"Host", "Pay.example:8"}}));
  }
}

TEST(Exposure, AHostnameIsFreeOnceItsLongestKeysHaveOutlivedTheirVm) {
  constexpr int64_t kSecond = 1'000'000'000;
  Exposure last = succeed({}, {.vm_id = VmId{1}, .terms = {.key_lifetime_s = 50}}, false, 0).value();
  last = succeed(last, {.vm_id = VmId{1}, .terms = {.key_lifetime_s = 1}}, false, 0).value();
  EXPECT_EQ(decode_exposure(encode(last)), last);
  const Exposure heir{.vm_id = VmId{2}};
  EXPECT_TRUE(succeed(last, heir, true, 999 * kSecond).error().is(reason::kHostnameTaken));
  last.exposed = false;
  EXPECT_TRUE(succeed(last, heir, false, 999 * kSecond).error().is(reason::kKeysStillLive));
  last.vm_deleted_ns = 10 * kSecond;
  EXPECT_FALSE(succeed(last, heir, false, 60 * kSecond - 1));
  EXPECT_TRUE(succeed(last, heir, false, 60 * kSecond));
  EXPECT_TRUE(succeed(last, heir, true, 0));
}

}  // namespace
}  // namespace keel::gateway
