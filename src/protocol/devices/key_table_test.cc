#include "protocol/devices/test_inbox.h"
#include "protocol/limits.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

class Keys : public testing::Test, protected TestInbox {
 protected:
  Keys() { give_key_room(limits::kLeastKeyRoom); }

  // Each comes through one of several hosts, under a number of its own.
  Submission keyed(const std::string& key, const std::string& fingerprint = "same") {
    Submission submission{"vm", fmt::format("gateway-{}", tries % 3), ++tries, "pay", "host:any"};
    submission.idempotency = {key, fingerprint, 24h, {401, 429}};
    return submission;
  }

  std::string pay(const std::string& key, const std::string& fingerprint = "same") {
    return outcome(submit(keyed(key, fingerprint)));
  }

  void pass(Duration span) {
    clock += span;
    commit();
    commit();
  }

  // Gives how many it took.
  int fill(const std::string& prefix) {
    int count = 0;
    while (pay(prefix + std::to_string(count)) != "busy") ++count;
    return count;
  }

  uint64_t tries = 0;
};

TEST_F(Keys, ARepeatGetsTheFirstReplyAndAnotherRequestGetsNothing) {
  EXPECT_EQ(pay("a"), "run 1");
  for (int lives = 0; lives < 2; ++lives, reload()) {
    EXPECT_EQ(pay("a"), "run 1");
    const Slot other = submit(keyed("a", "other"));
    EXPECT_EQ(outcome(other), "conflict");
    EXPECT_TRUE(other->value().error().is(reason::kKeyMismatch));
  }
  EXPECT_EQ(pay("b"), "run 2");
}

TEST_F(Keys, ARepeatIsAnsweredOnlyOnceTheFirstReplyIsCommitted) {
  submit(keyed("a"));
  run();
  EXPECT_FALSE(*submit(keyed("a")));
  crash();
  EXPECT_EQ(pay("a"), "run 2");
}

TEST_F(Keys, ARepeatWaitsForTheFirstThroughAFailover) {
  submit(keyed("a"));
  EXPECT_EQ(submit(keyed("a")), nullptr);
  const GuestRequest first = queue.at(0);
  inbox->taken(first);
  reload();
  EXPECT_EQ(submit(keyed("a")), nullptr);
  EXPECT_EQ(pay("a", "other"), "conflict");
  inbox->replied(first.ticket, "late");
  EXPECT_EQ(pay("a"), "late");
  EXPECT_EQ(runs, 0);
}

TEST_F(Keys, OneThatTheGuestNeverTookRunsAfterAFailover) {
  submit(keyed("a"));
  reload();
  EXPECT_EQ(pay("a"), "run 1");
}

TEST_F(Keys, OneThatWasOpenInACrashOfTheProgramMayHaveRun) {
  submit(keyed("a"));
  inbox->taken(queue.at(0));
  inbox->abandon_open();
  reload();
  EXPECT_EQ(pay("a"), "abandoned");
}

TEST_F(Keys, OnlyAListedStatusOrKeelsOwnNotRunFreesOne) {
  const std::vector<std::pair<std::string, int>> runs_after{
      {"HTTP/1.1 401 Unauthorized\r\n\r\n", 2},
      {"HTTP/1.1 500 Broken\r\n\r\n", 1},
      {"HTTP/1.1 404 Not Found\r\n\r\n", 1},
      {"HTTP/1.1 502 Bad Gateway\r\nKeel-Error: no-response\r\n\r\n", 1},
      {"HTTP/1.1 400 Bad Request\r\nKeel-Error: invalid\r\n\r\n", 2}};
  for (const auto& [head, expected] : runs_after) {
    before_reply = head;
    runs = 0;
    pay(head);
    reload();
    EXPECT_EQ(pay(head), fmt::format("{}run {}", head, expected));
  }
}

TEST_F(Keys, ALateCopyOfATryThatFreedItsKeyDoesNotRun) {
  const Submission first = keyed("a");
  before_reply = "HTTP/1.1 429 Later\r\n\r\n";
  const std::string refusal = outcome(submit(first));
  before_reply.clear();
  EXPECT_EQ(outcome(submit(first)), refusal);
  EXPECT_EQ(pay("a", "other"), "run 2");
}

TEST_F(Keys, LastForTheirLifetimeByTheVmsOwnClock) {
  pass(1000h);
  pay("a");
  pass(12h);
  // The next hosts' clocks have nothing to do with this one's.
  for (const Duration jump : {500h, -3000h}) {
    clock += jump;
    crash();
  }
  pass(12h - 1s);
  EXPECT_EQ(pay("a"), "run 1");
  pass(2s);
  EXPECT_EQ(pay("a", "other"), "run 2");
  reload();
  EXPECT_EQ(pay("a", "other"), "run 2");
}

class Routes : public Keys {
 protected:
  Routes() { level = kTenthLevel; }

  Submission by_edition(int64_t edition, const std::string& key, const std::string& fingerprint = "same") {
    Submission submission = keyed("pay.example " + key, fingerprint);
    submission.came_by = {"pay.example", edition};
    return submission;
  }

  void learn(int64_t edition, Duration lifetime = 24h) {
    inbox->hostnames().learn({{"pay.example", edition}, lifetime, {401}, "record"});
  }

  bool is_outdated(const Slot& slot) {
    return outcome(slot) == "conflict" && slot->value().error().is(reason::kOutdatedRoute);
  }
};

TEST_F(Routes, AnOutdatedOneGetsKnownAnswersAndRunsNothing) {
  learn(1);
  EXPECT_EQ(outcome(submit(by_edition(1, "a"))), "run 1");
  learn(3);
  learn(2);
  reload();
  EXPECT_EQ(outcome(submit(by_edition(2, "a"))), "run 1");
  EXPECT_TRUE(is_outdated(submit(by_edition(2, "a", "other"))));
  EXPECT_TRUE(is_outdated(submit(by_edition(2, "b"))));
  EXPECT_EQ(outcome(submit(by_edition(3, "b"))), "run 2");
  EXPECT_EQ(outcome(submit(by_edition(4, "c"))), "run 3");
}

TEST_F(Routes, ARequestThatWaitsIsSentBackWhenItsRouteChanges) {
  const Slot waiting = submit(by_edition(1, "a"));
  inbox->hold(std::exchange(queue, {}).at(0));
  learn(2);
  inbox->withdraw_unsuited();
  EXPECT_TRUE(is_outdated(waiting));
  EXPECT_EQ(outcome(submit(by_edition(2, "a"))), "run 1");
}

TEST_F(Routes, AreNotRefusedWhileAnOlderHolderCouldRunThem) {
  level = kNinthLevel;
  learn(2);
  EXPECT_EQ(outcome(submit(by_edition(1, "a"))), "run 1");
}

TEST_F(Routes, ACopyHasItsOriginalsHostnamesButNotTheirTerms) {
  learn(2);
  vm = VmId{2};
  reload();
  EXPECT_EQ(outcome(submit(by_edition(1, "a"))), "run 1");
  EXPECT_EQ(inbox->hostnames().all_hostnames(), std::vector<std::string>{"pay.example"});
}

TEST_F(Routes, AKeyIsKeptByTheStricterOfItsOwnTermsAndTheLatest) {
  for (const char* key : {"401", "429"}) submit(by_edition(1, key));
  for (const GuestRequest& request : queue) inbox->taken(request);
  const std::vector<GuestRequest> taken = queue;
  learn(2, 48h);
  reload();
  inbox->replied(taken.at(0).ticket, "HTTP/1.1 401 No\r\n\r\n");
  inbox->replied(taken.at(1).ticket, "HTTP/1.1 429 No\r\n\r\n");
  pass(47h);
  EXPECT_EQ(outcome(submit(by_edition(2, "401"))), "run 1");
  EXPECT_EQ(outcome(submit(by_edition(2, "429"))), "HTTP/1.1 429 No\r\n\r\n");
}

TEST_F(Keys, AFullRoomRefusesNewOnesAndForgetsNone) {
  after_reply.assign(20 * KiB, '.');
  const int first = fill("first ");
  EXPECT_GT(first, 4 * MiB / after_reply.size());
  reload();
  const Slot refused = submit(keyed("new"));
  commit();
  EXPECT_TRUE(refused->value().error().is(reason::kKeysFull));
  EXPECT_TRUE(ask(kEast, "client", 1).starts_with("run"));

  pass(12h);
  give_key_room(2 * limits::kLeastKeyRoom);
  const int second = fill("second ");
  EXPECT_GT(second, first);
  for (int count = 0; count < first; ++count)
    ASSERT_EQ(pay(fmt::format("first {}", count)), fmt::format("run {}{}", count + 1, after_reply));

  pass(13h);
  EXPECT_GT(fill("third "), first / 2);
  const int before = runs;
  for (int count = 0; count < second; ++count)
    ASSERT_TRUE(pay(fmt::format("second {}", count)).starts_with("run"));
  EXPECT_EQ(runs, before);
}

class SharedKeys : public Keys {
 protected:
  SharedKeys() {
    give_key_room(400 * MiB);
    after_reply.assign(MiB, '.');
  }

  Slot send_from(uint32_t address, uint32_t caller) {
    Submission submission = keyed(std::to_string(tries));
    submission.idempotency->address = address;
    submission.idempotency->caller = caller;
    return submit(submission);
  }

  // In MiB. With no caller, each key has a new one.
  size_t fill_from(uint32_t address, std::optional<uint32_t> caller) {
    size_t count = 0;
    while (outcome(send_from(address, caller.value_or(1000 + tries))) != "busy") ++count;
    return count;
  }
};

TEST_F(SharedKeys, NeitherACallerNorAnAddressTakesAllOfTheRoom) {
  EXPECT_FALSE(inbox->tables().keys().is_full_for_some());
  EXPECT_GT(fill_from(1, 1), 380);
  EXPECT_TRUE(inbox->tables().keys().is_full_for_some());
  reload();
  EXPECT_EQ(fill_from(1, 1), 0);
  EXPECT_GT(fill_from(1, std::nullopt), 20);
  EXPECT_GT(fill_from(2, 2), 20);
}

TEST_F(SharedKeys, NorDoesACallerWhoseKeysAreAllOpenAtOnce) {
  while (send_from(1, 1) != nullptr) continue;
  for (const GuestRequest& request : std::exchange(queue, {})) queue = {request}, run(), commit();
  EXPECT_GT(fill_from(1, 2), 20);
}

TEST_F(Keys, AReadKeepsNoneButFindsOneThatWasKept) {
  const auto get = [&](const std::string& key, const std::string& fingerprint = "same") {
    Submission submission = keyed(key, fingerprint);
    submission.idempotency->only_reads = true;
    return outcome(submit(submission));
  };
  pay("old");
  EXPECT_EQ(get("old"), "run 1");
  EXPECT_EQ(get("old", "other"), "run 2");
  EXPECT_EQ(get("new"), "run 3");
  EXPECT_EQ(get("new"), "run 4");
  EXPECT_EQ(pay("old"), "run 1");
}

TEST_F(Keys, AHeldRequestIsJudgedAsOfItsArrival) {
  const auto held = [&](const std::string& key, Duration span) {
    Submission submission = keyed(key);
    submission.count_wait(span);
    return submit(submission);
  };
  pay("a");
  pass(24h + 10s);
  EXPECT_EQ(pay("a"), "run 1");  // A link may have held it.
  pass(1min);
  EXPECT_EQ(outcome(held("a", 71s)), "run 1");
  EXPECT_EQ(outcome(held("b", 71s)), "run 2");
  pass(1h);
  reload();
  const Slot late = held("a", 2h);
  commit();
  EXPECT_EQ(late->value().error().code, Errc::unavailable);
  EXPECT_EQ(outcome(held("c", 2min)), "run 3");
}

TEST_F(Keys, ManyOpenOnesGetNoHeldRequestRefused) {
  pay("old");
  for (int open = 0; submit(keyed(std::to_string(open))) != nullptr;) ++open;
  pass(24h + 10s);
  run();
  commit();
  Submission held = keyed("new");
  held.count_wait(20s);
  EXPECT_TRUE(outcome(submit(held)).starts_with("run"));
}

TEST_F(Keys, ThoseThatHaveExpiredFreeTheirRoomBehindOnesThatLast) {
  constexpr int kRounds = 600;
  for (int round = 0; round < kRounds; ++round) {
    after_reply.assign(round, '.');
    ASSERT_EQ(pay(fmt::format("lasting {}", round)), fmt::format("run {}{}", 2 * round + 1, after_reply));
    after_reply.assign(100 * KiB, '.');
    Submission brief = keyed(fmt::format("brief {}", round));
    brief.idempotency->lifetime = 1s;
    ASSERT_TRUE(outcome(submit(brief)).starts_with("run")) << round;
    pass(1s);
    if (round % 7 == 0) crash();
  }
  for (int round = 0; round < kRounds; ++round)
    ASSERT_EQ(pay(fmt::format("lasting {}", round)),
              fmt::format("run {}{}", 2 * round + 1, std::string(round, '.')));
}

TEST_F(Keys, EveryOpenOneHasRoomForTheLargestReply) {
  size_t open = 0;
  while (submit(keyed(std::to_string(open))) != nullptr) ++open;
  ASSERT_EQ(queue.size(), open);
  ASSERT_GT(open, 32);
  after_reply.assign(limits::kWholeMessage - 6, '.');
  run();
  reload();
  for (size_t key = 0; key < open; ++key)
    EXPECT_TRUE(pay(std::to_string(key)) == fmt::format("run {}{}", key + 1, after_reply)) << key;
}

TEST_F(Keys, AMalformedOneIsRefused) {
  EXPECT_EQ(pay(""), "invalid");
  EXPECT_EQ(pay("a"), "run 1");
  EXPECT_EQ(pay(std::string(4 * KiB, 'k')), "invalid");
  Submission timeless = keyed("b");
  timeless.idempotency->lifetime = {};
  EXPECT_EQ(outcome(submit(timeless)), "invalid");
}

TEST_F(Keys, ANewHolderReadsFewPagesHoweverManyThereAre) {
  give_key_room(limits::kDefaultKeyRoom);
  constexpr int kKeys = 200'000;
  for (int key = 1; key <= kKeys; ++key) {
    submit(keyed(std::to_string(key)));
    if (key % 100 == 0) run(), commit();
  }
  ASSERT_GT(image.pages_in_use(), 3000);
  image.pages_read = 0;
  reload();
  for (const int key : {1, kKeys / 2, kKeys, kKeys + 1})
    EXPECT_EQ(pay(std::to_string(key)), fmt::format("run {}", key));
  EXPECT_LT(image.pages_read, 256);
}

}  // namespace
}  // namespace keel
