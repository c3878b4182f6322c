// What inbox_test.cc does not reach: the move to pages, the shares, and crashes between two settlings.
#include <random>

#include "protocol/devices/test_inbox.h"
#include "protocol/holder/import.h"
#include "protocol/limits.h"

namespace keel {
namespace {

constexpr size_t kLag = 1024;  // Replies are dropped in batches, and none is this late.

class InPages : public testing::Test, protected TestInbox {
 protected:
  void pay(const std::string& owner, const std::string& client, size_t count) {
    for (; count > 0; --count) {
      send_as(owner, client, ++numbers[client]);
      if (count % 16 == 1 || !after_reply.empty()) run(), commit();
    }
  }

  ClientStatus status_of(const std::string& client) {
    const std::vector<ClientStatus> all = list_clients();
    return *std::ranges::find(all, client, &ClientStatus::name);
  }

  std::set<std::string> describe_clients() {
    std::set<std::string> lines;
    for (const ClientStatus& client : list_clients()) {
      lines.insert(fmt::format("{} {} {} {} {}", client.name, client.owner, client.floor.value_or(0),
                               client.last_number.value_or(0), client.replies));
    }
    return lines;
  }

  std::map<std::string, uint64_t> numbers;
};

TEST_F(InPages, TheMoveKeepsAllWhetherOrNotItsCheckpointSurvives) {
  moves_to_pages = false;
  for (int job = 0; job < 30'000; ++job) pay(kWest, fmt::format("job-{}", job), 1);
  pay(kEast, "steady", limits::kRememberedReplies + 100);
  const std::string tagged = outcome(submit({"vm", "keel", 5, "pay", kEast, {}, "first"}));
  journal.record(ClientTable::Retired{kWest, {"job-0"}});
  journal.record(device::Taken{9, {"of-0.1.0", 1}, hash64("pay")});
  reload();
  std::set<std::string> before = describe_clients();

  ASSERT_TRUE(inbox->tables().move_clients_to_pages());
  crash();
  ASSERT_FALSE(journal.state().has_paged_clients());
  EXPECT_EQ(describe_clients(), before);

  ASSERT_TRUE(inbox->tables().move_clients_to_pages());
  for (int steps = 0; steps < 3; ++steps, commit()) reload();  // The index is still being built.
  EXPECT_LT(image.read_journal().size(), 16 * KiB);
  inbox->replied(9, "late");
  before.insert("of-0.1.0  0 1 1");
  EXPECT_EQ(describe_clients(), before);
  EXPECT_EQ(ask(kEast, "of-0.1.0", 1), "late");
  EXPECT_EQ(ask(kWest, "job-0", 1), "too_old");
  EXPECT_EQ(ask(kWest, "job-1", 1), "too_old");
  EXPECT_EQ(ask(kWest, "job-29999", 1), "run 30000");
  EXPECT_EQ(outcome(submit({"vm", "keel", 5, "pay", kEast, {}, "first"})), tagged);
  EXPECT_EQ(outcome(submit({"vm", "keel", 5, "pay", kEast, {}, "second"})), "conflict");
  EXPECT_TRUE(needs_seventh_level(journal.state()));
}

TEST_F(InPages, TheGatewaysOfAllHostsTakeOneShare) {
  const std::string first = ask(kEast, "patient", 1);
  for (size_t host = 0; host < 3 * limits::kReplyShares; ++host) {
    pay(fmt::format("host:h{}", host), fmt::format("gateway-{}", host), limits::kRememberedReplies);
    reload();
  }
  EXPECT_EQ(ask(kEast, "patient", 1), first);
  EXPECT_EQ(ask("host:h0", "gateway-0", 1), "too_old");
}

TEST_F(InPages, NoRequestRunsTwiceOrChangesItsReplyThroughCrashes) {
  std::mt19937_64 random(1);
  std::vector<std::pair<RequestKey, std::string>> told;
  const auto owner_of = [](const std::string& client) { return client.back() % 2 == 0 ? kEast : kWest; };
  size_t too_old = 0;
  while (told.size() < 6 * limits::kRememberedReplies) {
    const std::string client = fmt::to_string(random() % (random() % 2 == 0 ? 5 : 20'000));
    const RequestKey key{client, ++numbers[client]};
    if (random() % 200 == 0) {
      send_as(owner_of(client), client, key.number);
      run();
      crash();
    }
    told.emplace_back(key, ask(owner_of(client), client, key.number));
    ASSERT_EQ(told.back().second, fmt::format("run {}", runs));

    const size_t age = random() % told.size();
    const auto& [old, reply] = told[told.size() - 1 - age];
    const std::string again = ask(owner_of(old.client), old.client, old.number);
    too_old += again == "too_old" ? 1 : 0;
    if (age < limits::kRememberedReplies || again != "too_old") {
      ASSERT_EQ(again, reply);
    }
  }
  EXPECT_GT(too_old, 1000);
  size_t replies = 0;
  for (const ClientStatus& client : list_clients()) {
    ASSERT_EQ(client.last_number, numbers.extract(client.name).mapped());
    replies += client.replies;
  }
  EXPECT_TRUE(numbers.empty());
  EXPECT_GE(replies, 2 * limits::kRememberedReplies);
  EXPECT_LT(replies, 3 * limits::kRememberedReplies);
}

TEST_F(InPages, AnOwnerAloneKeepsItsShareAndLittleMore) {
  pay(kEast, "client", 3 * limits::kRememberedReplies);
  const ClientStatus status = status_of("client");
  EXPECT_GE(status.replies, limits::kRememberedReplies);
  EXPECT_LT(status.replies, limits::kRememberedReplies + kLag);
  EXPECT_EQ(status.floor, numbers["client"] - status.replies);
  EXPECT_EQ(ask(kEast, "client", *status.floor), "too_old");
  EXPECT_EQ(ask(kEast, "client", *status.floor + 1), fmt::format("run {}", *status.floor + 1));
}

TEST_F(InPages, OneOwnersTrafficDropsNoneOfAnothersAndTheRoomStaysBounded) {
  pay(kEast, "quiet", limits::kRememberedReplies);
  pay(kWest, "busy", 20 * limits::kRememberedReplies);
  for (const size_t size : {limits::kReply, MiB}) {
    after_reply.assign(size, '.');
    pay(kWest, "busy", 80 * MiB / size);
    reload();
  }
  after_reply.clear();
  EXPECT_EQ(status_of("quiet").floor, std::nullopt);
  EXPECT_EQ(ask(kEast, "quiet", 1), "run 1");
  finish_upkeep();
  EXPECT_LT(image.pages_in_use() * kPageSize, 48 * MiB);
  // Those that were moved are still its oldest.
  pay(kEast, "quiet", 100);
  pay(kWest, "busy", 10 * limits::kRememberedReplies);
  EXPECT_EQ(status_of("quiet").floor, 100);
}

TEST_F(InPages, ANamesLatestRepliesOutlastItsOwnersOtherTraffic) {
  pay(kEast, "quiet", 1000);
  pay(kEast, "busy", 5 * limits::kRememberedReplies);
  after_reply.assign(MiB, '.');
  for (int report = 0; report < 50; ++report, reload()) pay(kEast, "reports", 1);
  after_reply.clear();
  pay(kEast, "quiet", 10);
  const auto expect_kept = [&](uint64_t count) {
    pay(kEast, "busy", 2 * limits::kRememberedReplies);
    EXPECT_EQ(status_of("quiet").floor, 1010 - count);
    for (uint64_t number = 1011 - count; number <= 1000; ++number)
      EXPECT_EQ(ask(kEast, "quiet", number), fmt::format("run {}", number));
  };
  expect_kept(256);
  ASSERT_TRUE(remove("reports"));
  for (int names = 2; names < 64; ++names) pay(kEast, fmt::format("job-{}", names), 1);
  expect_kept(4096 / 64);
  // The walk must end although all that is left is spared.
  ASSERT_TRUE(remove("busy"));
  pay(kWest, "other", kLag);
  finish_upkeep();
  EXPECT_LT(image.pages_in_use() * kPageSize, 8 * MiB);
}

TEST_F(InPages, ManyOwnersTogetherLoseTheOldest) {
  const size_t room = limits::kReplyShares * limits::kRememberedReplies;
  for (size_t count = 0; count < room + kLag; ++count)
    pay(fmt::format("client:{}", count), fmt::to_string(count), 1);
  EXPECT_EQ(ask("client:0", "0", 1), "too_old");
  EXPECT_EQ(ask(fmt::format("client:{}", kLag), fmt::to_string(kLag), 1), fmt::format("run {}", kLag + 1));
}

TEST_F(InPages, ANumberThatGotAheadDoesNotShutOutThoseBelowIt) {
  const uint64_t ahead = 3 * limits::kRememberedReplies;
  ask(kEast, "client", ahead);
  pay(kEast, "client", ahead - 1);
  EXPECT_EQ(runs, ahead);
  EXPECT_EQ(ask(kEast, "client", ahead), "run 1");
}

TEST_F(InPages, TheNextOwnerOfAForgottenNameReadsNoneOfItsReplies) {
  pay(kEast, "client", 10);
  ASSERT_TRUE(remove("client"));
  reload();
  EXPECT_TRUE(list_clients().empty());
  pay(kWest, "client", 1);
  EXPECT_EQ(ask(kWest, "client", 10), "too_old");
  pay(kWest, "client", 2 * limits::kRememberedReplies);
  EXPECT_LT(status_of("client").replies, limits::kRememberedReplies + kLag);
  EXPECT_EQ(status_of("client").floor, numbers["client"] - status_of("client").replies);
}

TEST_F(InPages, TheGuestWaitsWhileOldRepliesCannotBeReadAndDropped) {
  pay(kEast, "client", 1);
  for (uint64_t number = 2; number < 200; ++number) send(number);
  std::vector<GuestRequest> open = std::exchange(queue, {});
  for (const GuestRequest& request : open) inbox->taken(request);
  inbox->replied(open.back().ticket, "unread");
  reload();
  disk_reads = false;
  constexpr uint64_t kSoFar = GiB;
  size_t replies = 0;
  for (; inbox->allowance(kSoFar) >= kSoFar; commit())
    inbox->replied(open.at(replies++).ticket, std::string(MiB, 'r'));
  disk_reads = true;
  for (size_t turn = 0; turn < 2 * replies; ++turn) commit();
  EXPECT_GT(inbox->allowance(kSoFar), kSoFar);
  EXPECT_EQ(ask(kEast, "client", 1 + replies).size(), MiB);
}

TEST_F(InPages, ANewHolderReadsFewPagesHoweverManyNamesThereAre) {
  for (size_t job = 0; job < limits::kClients; ++job) pay(kWest, fmt::format("job-{}", job), 1);
  ASSERT_GT(image.pages_in_use(), 2000);
  image.pages_read = 0;
  reload();
  EXPECT_EQ(ask(kWest, "job-5", 1), "too_old");
  EXPECT_EQ(ask(kWest, "job-99000", 1), "run 99001");
  EXPECT_EQ(ask(kWest, "new", 1), "run 100001");
  EXPECT_LT(image.pages_read, 256);
}

}  // namespace
}  // namespace keel
