#include "protocol/state/replies.h"

#include <gtest/gtest.h>

#include "base/codec.h"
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
  EXPECT_EQ(replies.clients().find("even")->floor, forgotten);
  EXPECT_EQ(replies.clients().find("odd")->floor, forgotten - 1);
  EXPECT_FALSE(replies.find({"even", forgotten}));
  for (uint64_t number = forgotten + 2; number <= last; number += 2) {
    ASSERT_EQ(replies.find({"even", number})->text, std::to_string(number));
  }
}

TEST(Replies, ANumberThatGotAheadDoesNotShutOutThoseBelowIt) {
  Replies replies;
  const uint64_t ahead = 3 * limits::kRememberedReplies;
  replies.add({"client", ahead}, {0, "early"});
  for (uint64_t number = 1; number < ahead; ++number) {
    ASSERT_LT(replies.clients().find("client")->floor, number);
    replies.add({"client", number}, {0, "late"});
    if (number % 5000 == 0) replies = Replies(replies.save());
  }
  EXPECT_EQ(replies.find({"client", ahead})->text, "early");
}

TEST(Replies, ThoseKeptBeyondTheirShareDoNotPushOutAnotherOwners) {
  Replies replies;
  replies.claim("quiet", "east");
  replies.add({"quiet", 1}, {0, "only"});
  const std::string large(limits::kReply, 'r');
  for (int job = 0; job < 1100; ++job) {
    const std::string name = std::to_string(job);
    replies.claim(name, "west");
    for (const uint64_t number : {2, 1}) replies.add({name, number}, {0, large});
  }
  const ClientTable::Owners owners = replies.clients().save_owners();
  replies = Replies(replies.save());
  replies.load_owners(owners);
  for (const uint64_t number : {2, 3}) replies.add({"quiet", number}, {0, large});
  EXPECT_TRUE(replies.find({"quiet", 1}));
}

TEST(Replies, ForgetsSoonerWhenRepliesAreLarge) {
  Replies replies;
  const std::string large(limits::kReply, 'r');
  for (uint64_t number = 0; number <= limits::kRememberedReplyBytes / limits::kReply; ++number) {
    replies.add({"client", number}, {0, large});
  }
  EXPECT_EQ(replies.clients().find("client")->floor, 0);
  EXPECT_EQ(replies.find({"client", 1})->text, large);
}

TEST(Replies, VeryLargeOnesBorrowOnlyTheRoomThatOthersDoNotUse) {
  Replies replies;
  replies.claim("quiet", "east");
  replies.claim("reports", "west");
  replies.add({"quiet", 1}, {0, "only"});
  for (uint64_t number = 1; number <= 100; ++number)
    replies.add({"reports", number}, {0, std::string(MiB, 'r')});
  EXPECT_TRUE(replies.find({"quiet", 1}));
  EXPECT_EQ(replies.clients().find("reports")->floor, 100 - 15);
}

TEST(Replies, GivesANewClientNothingOfARemovedOne) {
  Replies replies;
  replies.add({"old", 1}, {1, "old's"});
  replies.add({"other", 1}, {2, std::nullopt});
  replies.remove_client("old");
  replies.add({"new", 2}, {3, ""});
  EXPECT_EQ(replies.clients().find("old"), nullptr);
  EXPECT_FALSE(replies.find({"new", 1}));
  EXPECT_EQ(replies.find({"new", 2})->text, "");
  EXPECT_EQ(replies.find({"other", 1})->text, std::nullopt);
}

TEST(Replies, LoadsWhatTheFirstReleaseSavedWithItsFreeSlots) {
  // Number, digest, slot and size, then the text.
  const std::string records = encode(uint64_t{8}) + encode(uint64_t{5}) + encode(2) + encode(4) + "paid" +
                              encode(uint64_t{1}) + encode(uint64_t{6}) + encode(0) + encode(-1);
  const Replies replies(Replies::Saved{{{"z"}, {""}, {"a", 7}}, Bytes(records)});
  EXPECT_EQ(replies.clients().size(), 2);
  EXPECT_EQ(replies.clients().find("a")->floor, 7);
  EXPECT_EQ(replies.find({"a", 8})->text, "paid");
  EXPECT_EQ(replies.find({"z", 1})->digest, 6);
  EXPECT_EQ(replies.find({"z", 1})->text, std::nullopt);
}

TEST(Replies, OneOwnersTrafficForgetsNoneOfAnothers) {
  for (const size_t size : {size_t{1}, limits::kReply}) {
    Replies replies;
    replies.claim("east", "client:east");
    replies.claim("west", "client:west");
    replies.add({"east", 1}, {1, "east's"});
    for (uint64_t number = 1; number <= 2 * limits::kReplyShares * limits::kRememberedReplies; ++number)
      replies.add({"west", number}, {number, std::string(size, 'w')});
    EXPECT_EQ(replies.find({"east", 1})->text, "east's");
    EXPECT_EQ(replies.clients().find("east")->floor, std::nullopt);
    EXPECT_EQ(replies.clients().find("west")->replies,
              std::min(limits::kRememberedReplies, limits::kRememberedReplyBytes / size));
  }
}

TEST(Replies, ForgetsTheOldestWhenManyOwnersFillItTogether) {
  for (const size_t size : {size_t{1}, limits::kReply}) {
    Replies replies;
    const size_t room =
        limits::kReplyShares * std::min(limits::kRememberedReplies, limits::kRememberedReplyBytes / size);
    for (size_t count = 0; count <= room; ++count) {
      const std::string name = std::to_string(count);
      replies.claim(name, "client:" + name);
      replies.add({name, 7}, {0, std::string(size, 'r')});
    }
    EXPECT_EQ(replies.clients().find("0")->floor, 7);
    EXPECT_TRUE(replies.find({"1", 7}));
  }
}

}  // namespace
}  // namespace keel
