#include <random>

#include "protocol/devices/test_inbox.h"
#include "protocol/holder/import.h"
#include "protocol/limits.h"

namespace keel {
namespace {

class AwaitedInPages : public testing::Test, protected TestInbox {
 protected:
  struct Sender {
    std::string owner;
    std::string client;
    std::vector<uint64_t> numbers;
    uint64_t last = 0;
  };

  AwaitedInPages() { ask(kEast, "first", 1); }

  Submission listing(const Sender& sender, uint64_t number) {
    Submission submission{"vm", sender.client, number, "pay", sender.owner};
    submission.awaits = {.session = 7, .serial = ++serial, .numbers = sender.numbers};
    return submission;
  }

  static std::string reply_for(const Sender& sender, uint64_t number) {
    return fmt::format("{} {}{}", sender.client, number, std::string(MiB - 1000 - number, 'r'));
  }

  // Gives how many were let in.
  size_t request(Sender& sender, size_t count) {
    for (size_t done = 0; done < count; ++done) {
      sender.numbers.push_back(++sender.last);
      if (*submit(listing(sender, sender.last))) return sender.numbers.pop_back(), done;
      const GuestRequest request = std::exchange(queue, {}).at(0);
      inbox->taken(request);
      inbox->replied(request.ticket, reply_for(sender, sender.last));
      finish_upkeep();
      EXPECT_GT(inbox->allowance(0), 0);
    }
    return count;
  }

  void release(Sender& sender) {
    sender.numbers.clear();
    hear(listing(sender, 0));
  }

  bool has_all(const Sender& sender) {
    return std::ranges::all_of(sender.numbers, [&](uint64_t number) {
      return ask(sender.owner, sender.client, number) == reply_for(sender, number);
    });
  }

  void pass(Duration span) {
    inbox->tick(clock += span);
    finish_upkeep();
  }

  Sender client{kEast, "client"};
  Sender busy{kEast, "busy"};
  Sender gateway{"host:h1", "gateway:1-0"};
  Sender vm{"vm:caller", "vm:1-0"};
  uint64_t serial = 0;
};

TEST_F(AwaitedInPages, LastForTenSilentMinutesAndAVmsForEver) {
  for (Sender* sender : {&client, &gateway, &vm}) ASSERT_EQ(request(*sender, 30), 30);
  reload();
  pass(9min);
  for (const Sender* sender : {&client, &gateway, &vm}) EXPECT_TRUE(has_all(*sender));
  pass(100h);
  EXPECT_TRUE(has_all(vm));
  EXPECT_EQ(journal.state().awaited.sessions().size(), 1);
  EXPECT_EQ(outcome(submit(listing(client, 10))), "too_old");
}

TEST_F(AwaitedInPages, ThoseThatStayHoldUpNoOthersRoomThroughCrashes) {
  request(vm, 20);
  std::mt19937_64 random(1);
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(request(busy, 3), 3);
    release(busy);
    commit();
    if (random() % 4 == 0) crash();  // That may lose a move.
  }
  const device::TableMarks& marks = journal.state().tables.at(Table::Name::awaited_replies);
  EXPECT_LT(marks.end - marks.begin, 64 * MiB);
  journal.forget_history();
  reload();
  EXPECT_TRUE(has_all(vm));
}

TEST_F(AwaitedInPages, OnlyASenderWithMuchToFetchIsRefused) {
  ASSERT_EQ(request(vm, 250), 250);
  EXPECT_LT(request(client, 20), 20);
  EXPECT_EQ(request(busy, 10), 10);
  release(client);
  EXPECT_EQ(request(client, 1), 1);
}

TEST_F(AwaitedInPages, ManySendersThatHaveGoneShutNobodyOut) {
  request(gateway, 30);
  for (int job = 0; job < 30'000; ++job) {
    ASSERT_FALSE(*submit(listing({kWest, fmt::format("job-{}", job), {1}}, 1))) << job;
    run();
    if (job % 500 == 0) pass(2s);
  }
  EXPECT_TRUE(has_all(gateway));
}

TEST_F(AwaitedInPages, AnImportNeedsPlacesWithinTheTable) {
  request(vm, 10);
  EXPECT_TRUE(imported_events({.state = image.read_journal()}, {}));
  auto [key, value] = Awaited::encode({vm.client, 10}, 0, {GiB, 1});
  journal.record(device::Extension{extension::kAwaitedInPages, std::move(key), std::move(value)});
  cut();
  EXPECT_FALSE(imported_events({.state = image.read_journal()}, {}));
}

}  // namespace
}  // namespace keel
