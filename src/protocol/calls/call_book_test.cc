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

// A record leaves out the fields that have their first values.
TEST(CallBook, RecallsEachFlagEitherWay) {
  for (const bool flag : {false, true}) {
    Journal journal;
    const CallId id{Generation{1}, 1};
    CallBook(journal).put({.id = id, .has_effect = flag, .maybe_sent = flag, .consumed = flag});
    const Call call = *CallBook(journal).find(id);
    EXPECT_EQ(std::tuple(call.has_effect, call.maybe_sent, call.consumed), std::tuple(flag, flag, flag));
    EXPECT_EQ(std::pair(call.stage, call.effect), std::pair(CallStage::open, Effect::may_have_run));
  }
}

Call open_call(uint64_t number) { return {.id = {Generation{1}, number}, .outlet = "bank"}; }

// OutputCommit holds an output for the next checkpoint only if the journal says that it has changed.
TEST(CallBook, AGatheredChangeCountsAsAChangeOfTheJournalAtOnce) {
  Journal journal = Journal::load({}).value();
  CallBook book(journal);
  Call call = open_call(1);
  book.put(call);
  journal.take_changes();

  book.gather();
  EXPECT_FALSE(journal.changed());
  call.senders.push_back({Generation{1}, HostId{"h1"}});
  book.put(call);
  EXPECT_TRUE(journal.changed());
  EXPECT_FALSE(book.is_written(call.id));
  book.write_gathered();
  EXPECT_TRUE(book.is_written(call.id));
  EXPECT_EQ(CallBook(journal).find(call.id)->senders.size(), 1);
}

TEST(CallBook, GatheringLeavesTheSameStateInFewerBytes) {
  const auto play = [](bool gathers) {
    Journal journal = Journal::load({}).value();
    CallBook book(journal);
    for (const uint64_t number : {1, 2}) book.put(open_call(number), "request", std::nullopt);
    journal.take_changes();
    if (gathers) book.gather();
    for (const uint32_t status : {500, 200, 201}) {
      for (const uint64_t number : {1, 2, 3, 4}) {
        Call call = open_call(number);
        call.status = status;
        book.put(std::move(call), "", std::to_string(status));
      }
    }
    for (const uint64_t number : {2, 3, 4}) book.erase({Generation{1}, number});
    book.put(open_call(4));
    book.write_gathered();
    return std::pair(journal.state().extensions, journal.take_changes().size());
  };
  EXPECT_EQ(play(true).first, play(false).first);
  EXPECT_LT(play(true).second, play(false).second / 2);
}

}  // namespace
}  // namespace keel
