#include "protocol/calls/call_text.h"

#include <gtest/gtest.h>

#include "protocol/calls/call_book.h"

namespace keel {
namespace {

TEST(CallText, NoTargetLeavesTheOutletsPath) {
  for (const char* target :
       {"/..", "/a/../..", "/%2e%2E/a", "/.%2e?x", "/%252e%252e/a", "/..%2Fa", "/a\\..\\b", "/..;x/a",
        "/..%00", "/..%20/a", "x", "@host/", "/a b", "/a#b", "/a\rb", "/\xff"})
    EXPECT_FALSE(parse_call(fmt::format("GET {}\n\n", target))) << target;
  for (const char* target : {"", "/", "?a=1", "/a..b/...", "/a%2Fb", "/a?next=/../b", "/100%"})
    EXPECT_EQ(parse_call(fmt::format("GET {}\n\n", target)).value().target, target);
}

TEST(CallText, APathHasOnePlainestSpelling) {
  for (const char* target :
       {"/a/token", "/A/Token/", "//a/./token?x", "/a/%74oken", "/a%252ftoken", "/a;v=1\\token;x"})
    EXPECT_EQ(plainest_path(target), "/a/token") << target;
  EXPECT_EQ(plainest_path("/a/token/b.c"), "/a/token/b.c");
}

TEST(CallText, AGuestCannotChooseTheFramingOrAddALine) {
  const CallRequest request =
      parse_call("POST /\nhost:other\nTransfer-Encoding:chunked\nContent-Length:1\nA:b:c\n\n\nbody\n")
          .value();
  EXPECT_EQ(request.fields, (std::vector<CallField>{{"A", "b:c"}}));
  EXPECT_EQ(request.body, "\nbody\n");
  for (const char* text :
       {"", "POST /\nA:b\rHost: x\n\n", "POST /\nHost :x\n\n", "POST /\n:x\n\n", "P\rT /\n\n", "trace /\n\n"})
    EXPECT_FALSE(parse_call(text)) << text;
}

TEST(CallText, AProgramHasOneKeyInTheOutletsHeaderOrTheUsualOne) {
  const auto key = [](const std::string& fields, const std::string& header) {
    return key_in(parse_call("POST /\n" + fields + "\n").value(), header).value_or("refused");
  };
  EXPECT_EQ(key("idempotency-key:a\nx-id:b\n", "X-Id"), "refused");
  EXPECT_EQ(key("idempotency-key:b\nx-id:b\n", "X-Id"), "b");
  EXPECT_EQ(key("idempotency-key:a\nx-id:\n", "X-Id"), "a");
  EXPECT_EQ(key("x-id:b\n", ""), "");
  EXPECT_EQ(key("X-Id:a\nX-Id:b\n", "X-Id"), "refused");
  EXPECT_EQ(key("X-Id:" + std::string(limits::kCallKey + 1, 'k') + "\n", "X-Id"), "refused");
}

TEST(CallText, NoSpellingOfKeelsOwnFieldsPasses) {
  for (const char* name : {"Keel-Caller", "keel_owner", "KEEL.Owner", "Keel~Caller"})
    EXPECT_TRUE(is_keels_field(name)) << name;
  for (const char* name : {"Keel", "Keeler", "Keel2-Caller"}) EXPECT_FALSE(is_keels_field(name)) << name;
}

TEST(CallBook, KeysOutlastTheirResponsesAndOwedResponsesGoLast) {
  Journal journal;
  CallBook book(journal);
  for (uint64_t number = 1; number <= 12; ++number) {
    book.put({.id = {{1}, number},
              .outlet = "o",
              .stage = CallStage::answered,
              .key = std::to_string(number),
              .key_is_programs = true,
              .key_lifetime = 1h,
              .debt = number % 2},
             "", std::string(limits::kRememberedCallBytes / 4, 'r'));
    book.trim({[](const Call&) { return true; }, [](CallId, std::string_view) { return false; }});
  }
  const CallBook recalled(journal);
  for (uint64_t number = 1; number <= 12; ++number) {
    EXPECT_NE(recalled.with_key("o", std::to_string(number)), nullptr) << number;
    EXPECT_EQ(!recalled.response({{1}, number}).empty(), number % 2 == 1 && number >= 5) << number;
  }
  while (!book.all().empty()) book.erase(book.all().begin()->first);
  EXPECT_TRUE(journal.state().extensions.empty());
  EXPECT_TRUE(book.has_room_for_response(limits::kRememberedCallBytes));
}

}  // namespace
}  // namespace keel
