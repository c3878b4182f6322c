#include "protocol/devices/replies.h"

#include <gtest/gtest.h>

#include "protocol/limits.h"

namespace keel {
namespace {

TEST(Replies, KeepsTheLatestAcrossSavesAndRaisesEachClientsFloor) {
  Replies replies;
  const uint64_t last = 3 * limits::kRememberedReplies;
  for (uint64_t number = 1; number <= last; ++number) {
    replies.add({number % 2 == 0 ? "even" : "odd", number}, {number, std::to_string(number)});
    if (number % 5000 == 0) replies = Replies(replies.save());
  }
  const uint64_t forgotten = last - limits::kRememberedReplies;
  EXPECT_EQ(replies.client("even")->floor, forgotten);
  EXPECT_EQ(replies.client("odd")->floor, forgotten - 1);
  EXPECT_FALSE(replies.find({"even", forgotten}));
  for (uint64_t number = forgotten + 2; number <= last; number += 2) {
    ASSERT_EQ(replies.find({"even", number})->text, std::to_string(number));
  }
}

TEST(Replies, ForgetsSoonerWhenRepliesAreLarge) {
  Replies replies;
  const std::string large(limits::kReply, 'r');
  for (uint64_t number = 0; number <= limits::kRememberedReplyBytes / limits::kReply; ++number) {
    replies.add({"client", number}, {0, large});
  }
  EXPECT_EQ(replies.client("client")->floor, 0);
  EXPECT_EQ(replies.find({"client", 1})->text, large);
}

TEST(Replies, GivesANewClientNothingOfARemovedOne) {
  Replies replies;
  replies.add({"old", 1}, {1, "old's"});
  replies.add({"other", 1}, {2, std::nullopt});
  replies.remove_client("old");
  replies.add({"new", 2}, {3, ""});
  EXPECT_EQ(replies.client("old"), nullptr);
  EXPECT_FALSE(replies.find({"new", 1}));
  EXPECT_EQ(replies.find({"new", 2})->text, "");
  EXPECT_EQ(replies.find({"other", 1})->text, std::nullopt);
}

}  // namespace
}  // namespace keel
