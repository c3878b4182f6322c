#include <gmock/gmock.h>

#include "gateway/body_room.h"
#include "gateway/credentials.h"
#include "gateway/hostnames.h"
#include "gateway/idempotency.h"
#include "gateway/messages.h"
#include "gateway/multipart.h"
#include "protocol/devices/key_table.h"
#include "protocol/wire/key_binding.h"
#include "protocol/wire/reasons.h"

namespace keel::gateway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class CourierTest : public testing::Test {
 protected:
  void deliver(std::optional<Idempotency> idempotency = {}) {
    courier_.deliver(
        {.vm = "pay", .vm_id = VmId{7}, .idempotency = std::move(idempotency)}, "POST / HTTP/1.1\r\n", "body",
        [this] { return has_left_; },
        [this](Delivery delivery) { delivered_.push_back(std::move(delivery)); });
  }
  void answer_last(Result<std::string> reply) { std::exchange(answers_.back(), nullptr)(std::move(reply)); }

  Time now_;
  bool has_left_ = false;
  Courier::HasLeft is_given_up_;  // The latest try.
  std::vector<Submission> sent_;
  std::deque<Callback<std::string>> answers_;
  std::vector<Delivery> delivered_;
  Courier courier_{{[this](Submission submission, Callback<std::string> done, Courier::HasLeft is_given_up) {
                      is_given_up_ = std::move(is_given_up);
                      sent_.push_back(std::move(submission));
                      answers_.push_back(std::move(done));
                    },
                    [this] { return now_; }, [](Duration, const std::function<void()>& task) { task(); }},
                   HostId{"h1"},
                   BootId{0xabc},
                   100};
};

TEST_F(CourierTest, GivesUpATryThatARestartHoldsForTooLong) {
  deliver();
  now_ += Courier::kLongestHold - 1s;
  EXPECT_FALSE(is_given_up_());
  now_ += 1s;
  EXPECT_TRUE(is_given_up_());
}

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
  EXPECT_THAT(response_for(delivered_.at(0), false, Ran::no).head,
              HasSubstr("busy\r\nKeel-May-Have-Run: false"));
}

TEST_F(CourierTest, ARefusalDoesNotSpeakForAnEarlierTry) {
  deliver();
  answer_last(fail(Errc::unknown, ""));
  answer_last(fail(Errc::unavailable, "the VM is stopped"));
  EXPECT_THAT(response_for(delivered_.at(0), false, Ran::no).head,
              HasSubstr("in-doubt\r\nKeel-May-Have-Run: true"));
}

TEST_F(CourierTest, AFullRoomForKeysDoesNotSpeakForAnEarlierTry) {
  deliver();
  answer_last(fail(Errc::unknown, ""));
  answer_last(fail(Errc::busy, reason::kKeysFull, ""));
  EXPECT_EQ(response_for(delivered_.at(0), false, Ran::no).status, 504);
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

TEST_F(CourierTest, TakesTheFirstNameThatHasRoom) {
  for (int i = 0; i < 100; ++i) deliver();
  ASSERT_NE(sent_[0].client, sent_[40].client);
  for (const size_t answered : {40, 0}) answers_.at(answered)("reply");
  for (int i = 0; i < 3; ++i) deliver();
  EXPECT_EQ(sent_[100].client, sent_[0].client);
  EXPECT_EQ(sent_[101].client, sent_[40].client);
  EXPECT_EQ(sent_[102].client, sent_[99].client);
  EXPECT_EQ(sent_[100].awaits.value().numbers.front(), sent_[1].number);
}

TEST_F(CourierTest, ReleasesALargeReplyAtOnce) {
  deliver();
  deliver();
  answer_last(std::string(MiB, 'x'));
  EXPECT_TRUE(sent_.back().is_question);
  EXPECT_THAT(sent_.back().awaits.value().numbers, ElementsAre(100));
}

TEST_F(CourierTest, SendsRepeatsOfAKeyOneAtATimeAndNoneWhoseCallerHasLeft) {
  for (int i = 0; i < 100; ++i)
    deliver(Idempotency{.key = "key", .fingerprint = "same", .binding = std::to_string(i)});
  EXPECT_EQ(sent_.size(), 1);
  now_ += 7s;
  answer_last("reply");
  ASSERT_EQ(sent_.size(), 2);
  EXPECT_EQ(sent_[1].idempotency.value().held_for, 7s);
  has_left_ = true;
  answer_last("reply");
  deliver();
  EXPECT_EQ(sent_.size(), 2);
  EXPECT_EQ(delivered_.size(), 101);
}

TEST_F(CourierTest, EqualRepeatsShareOneReplyUnlessThatFreesTheKey) {
  for (const char* caller : {"alice", "alice", "bob", "alice", "alice"})
    deliver(Idempotency{"key", "same", 1h, {429}, caller});
  answer_last("HTTP/1.1 429 Later\r\n\r\n");
  EXPECT_EQ(delivered_.size(), 1);
  answer_last("HTTP/1.1 200 OK\r\n\r\n");
  EXPECT_EQ(delivered_.size(), 4);
  ASSERT_EQ(sent_.size(), 3);
  EXPECT_EQ(sent_[2].idempotency.value().binding, "bob");
}

TEST_F(CourierTest, ARepeatWithOtherHeadersAsksWithTheReplyAtHand) {
  for (const char* headers : {"try 1", "try 2"}) deliver(Idempotency{"key", "same", 1h, {}, headers});
  answer_last("HTTP/1.1 200 OK\r\n\r\n");
  EXPECT_EQ(delivered_.size(), 1);
  ASSERT_EQ(sent_.size(), 2);
  EXPECT_EQ(sent_[1].reply_at_hand.view(), "HTTP/1.1 200 OK\r\n\r\n");
}

TEST(DeletionAges, CountOnlyWhileTheHostRuns) {
  const Exposure deleted{.hostname = "pay.example", .vm_deleted_ns = 5};
  DeletionAges first("", Time());
  first.see(deleted, Time() + 100s);
  DeletionAges second(first.to_save(Time() + 130s), Time() + 9h);
  second.see(deleted, Time() + 9h);
  EXPECT_EQ(second.of(deleted, Time() + 9h + 2s), 32s);
  EXPECT_EQ(second.of({.hostname = "pay.example", .vm_deleted_ns = 6}, Time() + 10h), 0s);
}

struct StoreToRead : LeaseStore {
  void get(std::string key, Callback<Entry> done) override {
    done(Entry{key, std::to_string(entries.size())});
  }
  void list(std::string, Callback<std::vector<Entry>> done) override { done(entries); }
  void swap_if(std::vector<Entry>, std::string, Revision, std::optional<std::string>,
               Callback<Swapped>) override {
    ADD_FAILURE();
  }
  uint64_t cluster() const override { return 1; }

  std::vector<Entry> entries;
};

TEST(Hostnames, AChangeLeavesTheOtherRecordsAsTheyAreAndOnlyTheLatestCopyIsWritten) {
  StoreToRead store;
  std::vector<std::function<std::optional<std::string>()>> saves;
  Hostnames hostnames(store, {[](const char*) { return ""; },
                              [&](const char*, auto text) { saves.push_back(std::move(text)); },
                              [] { return 0; }, [] { return Time(); }});
  const auto expose = [&](const std::string& hostname) {
    store.entries.push_back({"/keel/hostnames/" + hostname, encode(Exposure{.hostname = hostname})});
    hostnames.refresh([](const Result<>& done) { EXPECT_TRUE(done); });
  };
  expose("first");
  const auto first = hostnames.find("first");
  expose("second");
  EXPECT_EQ(hostnames.find("first"), first);
  EXPECT_EQ(saves.at(0)(), std::nullopt);
  EXPECT_EQ(saves.at(1)(), store.entries[0].value + '\n' + store.entries[1].value + '\n');
}

TEST(GatewayResponse, EndsWhereTheReplyEndsWhateverAGuestSays) {
  const std::string second = "HTTP/1.1 200 OK\r\n\r\n";
  const HttpResponse response =
      response_for({"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n" + second}, false, Ran::no);
  EXPECT_EQ(response.head, "HTTP/1.1 200 OK\r\nContent-Length: 19\r\n");
  EXPECT_EQ(response.body, second);
  EXPECT_THAT(response_for({"HTTP/1.1 304 X\r\n\r\n" + second}, false, Ran::no).body, IsEmpty());
  for (const char* reply : {"", "HTTP/1.1 200 OK", "HTTP/1.1 2000 OK\r\n\r\n", "HTTP/1.1 100 Go\r\n\r\n",
                            "HTTP/1.1 200 OK\r\nA: b\nContent-Length: 0\r\n\r\nx",
                            "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\nx"})
    EXPECT_THAT(response_for({reply}, false, Ran::no).head,
                HasSubstr("no-response\r\nKeel-May-Have-Run: true"))
        << reply;
}

TEST(GatewayResponse, NeverSaysThatNoTryOfAKeyHasRun) {
  const auto head = [](const tl::unexpected<Error>& error) {
    return response_for({error}, false, Ran::maybe).head;
  };
  for (const Errc code : {Errc::busy, Errc::unavailable, Errc::invalid, Errc::not_found}) {
    EXPECT_THAT(head(fail(code, "")), HasSubstr("Keel-May-Have-Run: true"));
    EXPECT_THAT(head(fail(code, Reason{"key_unused"}, "of a primary of 0.7.0")),
                HasSubstr("Keel-May-Have-Run: true"));
  }
  EXPECT_THAT(head(fail(Errc::busy, reason::kKeysFull, "")), HasSubstr("Keel-May-Have-Run: true"));
  EXPECT_THAT(head(fail(Errc::conflict, reason::kKeyMismatch, "")), HasSubstr("Keel-May-Have-Run: true"));
}

std::string upload(const std::string& outer, const std::string& inner, const std::string& amount) {
  return fmt::format(
      "--{0}\r\nContent-Type: multipart/mixed;\r\n boundary=\"{1}\"\r\n\r\n"
      "--{1}\r\n\r\nnorth,{2}\r\n--{1}--\r\n--{0}--\r\n",
      outer, inner, amount);
}

TEST(Multipart, OnlyTheBoundariesAreLeftOut) {
  const auto parts = [](const std::string& outer, const std::string& inner, const std::string& amount) {
    return without_boundaries("Multipart/Mixed; a=b; Boundary=" + outer, upload(outer, inner, amount))
        .value();
  };
  EXPECT_EQ(parts("a", "b", "100"), parts("--=_Part_1", "longer one", "100"));
  EXPECT_NE(parts("a", "b", "100"), parts("c", "d", "101"));
  EXPECT_NE(parts("a", "b", "--a"), parts("c", "b", "--c"));  // No delimiter, as no line begins so.
  for (const char* type : {"text/plain; boundary=a", "multipart/mixed", "multipart/mixed; boundary=\"\";"})
    EXPECT_EQ(without_boundaries(type, upload("a", "b", "100")), std::nullopt) << type;
  for (const char* body : {"", "--a", "\r\n--a\r\nContent-Type: multipart/x; boundary=b\r\n\r\n"})
    EXPECT_TRUE(without_boundaries("multipart/mixed; boundary=a", body));
}

Idempotency keyed(HttpFieldList fields) {
  fields.emplace_back("Idempotency-Key", "k");
  const HttpRequest request{
      .method = "POST", .stranger = std::make_shared<Stranger>(), .target = "/", .fields = std::move(fields)};
  return idempotency_of(request, {}, {}).value().value();
}

// VMs keep these for days, so no release may work them out in another way. They are from Python's hashlib.
TEST(KeyBinding, ItsHashesNeverChange) {
  const HttpRequest request{
      .method = "POST",
      .body = "body",
      .stranger = std::make_shared<Stranger>(Stranger{"192.0.2.1"}),
      .target = "/pay?a=1",
      .fields = {{"Cookie", "c=1"}, {"Authorization", "Bearer t"}, {"Idempotency-Key", "k"}}};
  const Idempotency made = idempotency_of(request, {}, {}).value().value();
  EXPECT_EQ(made.fingerprint, "dd03f9d5f79439ca05512d3b134355a205e293ddb9afc4033f7088ee52f40be8");
  EXPECT_EQ(made.address, 3517609213U);
  EXPECT_THAT(made.binding, HasSubstr("82f6bae84a8c1e602fa956e02f7af4e7"));
  EXPECT_EQ(caller_of(request, {}, "k").headers.at(0).value, 12136228842806712357U);
}

TEST(KeyBinding, OverlooksOnlyTheCookiesOfBalancers) {
  const auto are_alike = [](const char* first, const char* repeat) {
    const auto with = [](const char* cookies) {
      return cookies != nullptr ? keyed({{"Cookie", cookies}}) : keyed({});
    };
    EXPECT_EQ(KeyTable::is_repeat(with(first), with(repeat)), KeyTable::is_repeat(with(repeat), with(first)));
    return KeyTable::is_repeat(with(first), with(repeat));
  };
  EXPECT_TRUE(are_alike("AWSALB=1; session=a", "session=a;BIGipServerPool=2; AWSALB=2"));
  EXPECT_TRUE(are_alike("session=a", "session=a; SERVERID=h2"));
  EXPECT_TRUE(are_alike(nullptr, "SERVERID=h2"));
  EXPECT_FALSE(are_alike("AWSALB=1; session=a", "AWSALB=1; session=b"));
  EXPECT_FALSE(are_alike("AWSALB=1; session=a", "AWSALB=1"));
  EXPECT_FALSE(are_alike("session=a", nullptr));
  EXPECT_FALSE(are_alike("AWSELBAuthSessionCookie-0=a", "AWSELBAuthSessionCookie-0=b"));
}

// Older primaries refuse a longer one.
TEST(KeyBinding, FitsItsLimitWithAnyNumberOfTokens) {
  HttpFieldList fields{{"Authorization", "secret"}};
  for (int count = 0; count < 200; ++count)
    fields.emplace_back(fmt::format("Proxy-Token-{}", count), "a.e30.c");
  EXPECT_TRUE(KeyTable::check(keyed(fields)));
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

TEST(BodyRoom, TheConnectionWithMostUnreadMakesWayAndLosesLastWhatItCannotFetchAgain) {
  const auto room = std::make_shared<BodyRoom>(8 * MiB);
  std::vector<std::shared_ptr<void>> places;
  std::vector<std::string> cut_off;
  const auto respond = [&](const int& connection, bool can_be_fetched_again, const std::string& name) {
    room->add_response(
        places.emplace_back(room->take(0).value()),
        {MiB, &connection, can_be_fetched_again, [&cut_off, name] { cut_off.push_back(name); }});
  };
  const int slow = 0;
  const int frozen = 0;
  respond(slow, true, "slow");
  respond(frozen, false, "unique");
  for (int i = 0; i < 7; ++i) respond(frozen, true, std::to_string(i));
  EXPECT_THAT(cut_off, ElementsAre("0", "1"));
  const auto upload = room->take(4 * MiB);
  EXPECT_TRUE(upload);
  EXPECT_THAT(cut_off, ElementsAre("0", "1", "2", "3", "4", "5"));
  EXPECT_FALSE(room->take(MiB));
  EXPECT_TRUE(room->take(0));
}

TEST(Exposure, AHostnameIsFreeOnceItsLongestKeysHaveOutlivedTheirVm) {
  Exposure last = succeed({}, {.vm_id = VmId{1}, .terms = {.key_lifetime_s = 50}}, false, 0s).value();
  last = succeed(last, {.vm_id = VmId{1}, .terms = {.key_lifetime_s = 1}}, false, 0s).value();
  EXPECT_EQ(decode_exposure(encode(last)), last);
  const Exposure heir{.vm_id = VmId{2}};
  EXPECT_TRUE(succeed(last, heir, true, 999s).error().is(reason::kHostnameTaken));
  last.exposed = false;
  EXPECT_TRUE(succeed(last, heir, false, 999s).error().is(reason::kKeysStillLive));
  last.vm_deleted_ns = 10;
  EXPECT_FALSE(succeed(last, heir, false, 50s - 1ns));
  EXPECT_FALSE(succeed(last, heir, false, 50s).value().has_lost_keys);
  const Exposure early = decode_exposure(encode(succeed(last, heir, true, 0s).value())).value();
  EXPECT_TRUE(succeed(early, heir, false, 0s).value().has_lost_keys);
}

}  // namespace
}  // namespace keel::gateway
