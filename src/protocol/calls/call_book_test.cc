#include "protocol/calls/call_book.h"

#include <gtest/gtest.h>

#include "protocol/limits.h"

namespace keel {
namespace {

TEST(CallBook, RefusesNewCallsAndForgetsNoneThatIsOwed) {
  Journal journal = Journal::load({}).value();
  CallBook book(journal);
  const auto owe = [&](uint64_t number) {
    book.put({.id = {Generation{1}, number},
              .outlet = "bank",
              .stage = CallStage::answered,
              .digest = number,
              .debt = number,
              .unattended = true});
    book.trim({[](const Call&) { return true; }, [](CallId, std::string_view) { return false; }});
  };
  for (uint64_t number = 1; number < limits::kOwedCalls; ++number) owe(number);
  EXPECT_TRUE(book.has_room("bank", 1));

  owe(limits::kOwedCalls);
  EXPECT_FALSE(book.has_room("bank", 1));
  owe(limits::kOwedCalls + 1);  // It was open already.
  ASSERT_NE(book.unheard_of(1), nullptr);

  for (const uint64_t number : {1, 2}) book.erase({Generation{1}, number});
  EXPECT_TRUE(book.has_room("bank", 1));
}

TEST(CallBook, NoRefusalWithoutAResponseIsStoredAsUnread) {
  Journal journal;
  const Call refused{.id = {Generation{1}, 1},
                     .stage = CallStage::answered,
                     .effect = Effect::none,
                     .key = "k",
                     .key_is_programs = true,
                     .debt = 1,
                     .unattended = true};
  for (const std::string response : {"", "HTTP/1.1 402 No\r\n\r\n"}) {
    CallBook(journal).put(refused, "", response);
    EXPECT_EQ(CallBook(journal).find(refused.id)->unattended, !response.empty());
  }
}

}  // namespace
}  // namespace keel
