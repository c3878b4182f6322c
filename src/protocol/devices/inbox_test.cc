#include "protocol/devices/inbox.h"

#include <gtest/gtest.h>

#include <numeric>

#include "protocol/devices/import.h"
#include "protocol/limits.h"
#include "protocol/program/http_guest.h"

namespace keel {
namespace {

constexpr const char* kEast = "client:east";
constexpr const char* kWest = "client:west";

class InboxTest : public testing::Test {
 protected:
  using Slot = std::shared_ptr<std::optional<Result<std::string>>>;

  Slot send(uint64_t number, std::string body = "pay") {
    return send_as(kEast, "client", number, std::move(body));
  }

  Slot send_as(const std::string& owner, const std::string& client, uint64_t number,
               std::string body = "pay") {
    auto slot = std::make_shared<Slot::element_type>();
    const auto done = [slot](Result<std::string> answer) { *slot = std::move(answer); };
    if (auto request = inbox->submit({"vm", client, number, std::move(body), owner}, done, ""))
      queue.push_back(*request);
    return slot;
  }

  // The guest takes and answers everything.
  void run() {
    for (const GuestRequest& request : std::exchange(queue, {})) {
      inbox->taken(request);
      inbox->replied(request.ticket, fmt::format("run {}", ++runs));
    }
  }

  void commit() {
    for (const auto& action : std::exchange(held, {})) action();
  }

  // The reply, or the name of the error.
  std::string ask(const std::string& owner, const std::string& client, uint64_t number,
                  std::string body = "pay") {
    const Slot slot = send_as(owner, client, number, std::move(body));
    run();
    commit();
    const std::map<Errc, std::string> names{
        {Errc::forbidden, "forbidden"}, {Errc::conflict, "conflict"}, {Errc::too_old, "too_old"}};
    const Result<std::string>& answer = slot->value();
    return answer ? *answer : names.at(answer.error().code);
  }

  // As after a failover: only what a snapshot of the journal holds goes on.
  void reload() {
    Journal next;
    journal.state().snapshot(
        [&](const DeviceEvent& event) { next.record(decode<DeviceEvent>(Bytes(encode(event))).value()); });
    journal = std::move(next);
    queue.clear();
    held.clear();
    start();
  }

  void start() {
    inbox.emplace(journal, Generation{++generation},
                  [this](std::function<void()> action) { held.push_back(std::move(action)); });
  }

  void SetUp() override { start(); }

  // Leaves the journal as a release without owners would have.
  void answer_without_owner(const std::string& client, uint64_t number) {
    journal.record(device::Taken{number, {client, number}, hash64("pay")});
    journal.record(device::Replied{number, "old"});
  }

  Journal journal = Journal::load({}).value();
  std::vector<std::function<void()>> held;
  uint64_t generation = 0;
  std::optional<Inbox> inbox;
  std::vector<GuestRequest> queue;
  int runs = 0;
};

TEST_F(InboxTest, RunsARequestOnceAndAnswersEveryTryOnlyAfterTheCommit) {
  const Slot first = send(1);
  const Slot before_run = send(1);
  run();
  const Slot before_commit = send(1);
  EXPECT_FALSE(*first || *before_run || *before_commit);
  commit();
  for (const Slot& slot : {first, before_run, before_commit}) EXPECT_EQ(slot->value(), "run 1");
  EXPECT_TRUE(queue.empty());
}

TEST_F(InboxTest, RefusesANumberReusedForAnotherBody) {
  send(1);
  const Slot while_queued = send(1, "other");
  run();
  const Slot after_reply = send(1, "other");
  commit();
  EXPECT_EQ(while_queued->value().error().code, Errc::conflict);
  EXPECT_EQ(after_reply->value().error().code, Errc::conflict);
  EXPECT_EQ(runs, 1);
}

TEST_F(InboxTest, NeverRunsANumberAgainEvenAfterItsClientIsRemoved) {
  for (uint64_t number = 0; number <= limits::kRememberedReplies; ++number) {
    send(number);
    run();
  }
  const Slot forgotten = send(0);
  const Slot remembered = send(1);
  commit();
  EXPECT_EQ(forgotten->value().error().code, Errc::too_old);
  EXPECT_EQ(remembered->value(), "run 2");
  ASSERT_TRUE(inbox->remove_client("client"));
  EXPECT_EQ(inbox->remove_client("client").error().code, Errc::not_found);
  reload();
  for (const char* owner : {kEast, kWest}) {
    for (const uint64_t number : {uint64_t{0}, limits::kRememberedReplies})
      EXPECT_EQ(ask(owner, "client", number), "too_old");
  }
  send_as(kWest, "client", limits::kRememberedReplies + 1);
  EXPECT_EQ(queue.size(), 1);
  EXPECT_EQ(inbox->remove_client("client").error().code, Errc::conflict);
}

class AwaitedReplies : public InboxTest {
 protected:
  Slot send_awaiting(uint64_t number, std::vector<uint64_t> awaited, const std::string& client = "client") {
    auto slot = std::make_shared<Slot::element_type>();
    const auto done = [slot](Result<std::string> answer) { *slot = std::move(answer); };
    if (auto request = inbox->submit(listing(number, std::move(awaited), client), done, ""))
      queue.push_back(*request);
    return slot;
  }

  Submission listing(uint64_t number, std::vector<uint64_t> awaited, const std::string& client = "client") {
    Submission submission{"vm", client, number, "pay", kEast};
    submission.awaits = {.session = 7, .serial = ++serial, .numbers = std::move(awaited)};
    return submission;
  }

  // The client's floor then passes all lower numbers.
  void push_out_replies() {
    for (size_t count = 0; count <= limits::kRememberedReplies; ++count) ask(kEast, "client", ++filler);
  }

  void run_with_large_replies() {
    for (const GuestRequest& request : std::exchange(queue, {})) {
      inbox->taken(request);
      inbox->replied(request.ticket, std::string(MiB, 'r'));
    }
  }

  bool guest_waits() const { return inbox->waiting_clients().allowance(kSoFar) < kSoFar; }

  static constexpr uint64_t kSoFar = 100 * MiB;
  uint64_t serial = 0;
  uint64_t filler = 1000;
};

TEST_F(AwaitedReplies, OutliveAnyOthersUntilTheirClientHasThem) {
  send_awaiting(1, {1});
  run();
  reload();
  push_out_replies();
  EXPECT_EQ(ask(kEast, "client", 1), "run 1");
  inbox->hear(listing(0, {}));
  push_out_replies();
  push_out_replies();
  EXPECT_EQ(ask(kEast, "client", 1), "too_old");
  EXPECT_EQ(journal.state().awaited.bytes(), 0);
}

TEST_F(AwaitedReplies, ANumberThatIsStillOnItsWayRunsOnceBelowTheFloor) {
  send_awaiting(3, {2, 3});
  push_out_replies();
  reload();
  EXPECT_EQ(ask(kEast, "client", 1), "too_old");
  const std::string reply = ask(kEast, "client", 2);
  EXPECT_EQ(reply, fmt::format("run {}", runs));
  push_out_replies();
  EXPECT_EQ(ask(kEast, "client", 2), reply);
}

TEST_F(AwaitedReplies, ListingANumberLateDoesNotLetItRunAgain) {
  ask(kEast, "client", 1);
  push_out_replies();
  const uint64_t remembered = filler;
  send_awaiting(filler + 1, {1, remembered, filler + 1});
  push_out_replies();
  push_out_replies();
  for (const uint64_t number : {uint64_t{1}, remembered}) EXPECT_EQ(ask(kEast, "client", number), "too_old");
}

TEST_F(AwaitedReplies, NeitherAnOlderListNorAnotherOwnersReleasesOne) {
  const Submission older = listing(1, {1});
  send_awaiting(1, {1, 2});
  send_awaiting(2, {1, 2});
  run();
  reload();
  inbox->hear(older);
  Submission stranger = listing(0, {});
  stranger.owner = kWest;
  inbox->hear(stranger);
  push_out_replies();
  push_out_replies();
  EXPECT_EQ(ask(kEast, "client", 2), "run 2");
}

TEST_F(AwaitedReplies, AForgottenClientsAwaitedNumbersDoNotRunAgain) {
  send_awaiting(1, {1});
  run();
  ASSERT_TRUE(inbox->remove_client("client"));
  send_awaiting(2, {1, 2});
  run();
  EXPECT_EQ(ask(kEast, "client", 1), "too_old");
}

TEST_F(AwaitedReplies, ACopyKeepsThemLikeAnyOthers) {
  send_awaiting(1, {1});
  run();
  std::string image(kPageSize, '\0');
  const Bytes changes = journal.take_changes();
  for (std::string_view rest = changes.view(); const auto patch = take_patch(rest);)
    apply_patch(*patch, &image[patch->header.page * kPageSize]);
  const DeviceState copy = imported_state({.state = Bytes(std::move(image))}).value();
  EXPECT_TRUE(copy.awaited.sessions().empty());
  EXPECT_TRUE(copy.replies.find({"client", 1}));
}

TEST_F(AwaitedReplies, AFullRoomHoldsTheGuestForALiveClientButNotForASilentOne) {
  std::vector<uint64_t> all(limits::kAwaitedReplyBytes / MiB);
  std::iota(all.begin(), all.end(), 1);
  send_awaiting(1, {1}, "quiet");
  run();
  for (const uint64_t number : all) send_awaiting(number, all);
  run_with_large_replies();
  reload();
  all.push_back(100);
  EXPECT_EQ(send_awaiting(100, all)->value().error().code, Errc::busy);
  EXPECT_FALSE(*send_awaiting(1, {1}, "another"));

  Time now;
  for (int second = 0; second < 30; ++second) {
    inbox->hear(listing(0, all));
    inbox->hear(listing(0, {1}, "quiet"));
    inbox->tick(now += 1s);
    ASSERT_TRUE(guest_waits());
  }
  inbox->tick(now + 3s);
  EXPECT_FALSE(guest_waits());
  EXPECT_TRUE(journal.state().awaited.find({"quiet", 1}));
}

TEST_F(AwaitedReplies, AClientThatFetchesNothingCannotHoldTheGuestForEver) {
  std::vector<uint64_t> all(limits::kAwaitedReplyBytes / MiB);
  std::iota(all.begin(), all.end(), 1);
  for (const uint64_t number : all) send_awaiting(number, all);
  run_with_large_replies();
  ASSERT_TRUE(guest_waits());
  for (Time now; now < Time(62s); inbox->tick(now += 1s)) inbox->hear(listing(0, all));
  EXPECT_FALSE(guest_waits());
}

TEST_F(InboxTest, RefusesAtOnceWhenFullButStillTakesRetries) {
  for (uint64_t number = 0; number < limits::kOpenRequests; ++number) send(number);
  EXPECT_EQ(send(limits::kOpenRequests)->value().error().code, Errc::busy);
  EXPECT_FALSE(*send(0));
}

TEST_F(InboxTest, TellsAClientThatTheGuestEndedWithoutReplying) {
  const Slot slot = send(1);
  inbox->taken(queue.front());
  inbox->abandon_open();
  commit();
  EXPECT_EQ(slot->value().error().code, Errc::abandoned);
  EXPECT_EQ(inbox->open_requests(), 0);
}

TEST_F(InboxTest, ANameBelongsToItsFirstOwner) {
  EXPECT_EQ(ask(kEast, "east", 1), "run 1");
  for (int lives = 0; lives < 2; ++lives, reload()) {
    for (const char* other : {kWest, "operator:east", "host:east"}) {
      for (const uint64_t number : {uint64_t{1}, uint64_t{2}, UINT64_MAX}) {
        EXPECT_EQ(ask(other, "east", number), "forbidden");
        EXPECT_EQ(ask(other, "east", number, "other"), "forbidden");
      }
    }
    EXPECT_EQ(ask(kEast, "east", 1), "run 1");
  }
  EXPECT_EQ(ask(kEast, "east", 2), "run 2");
}

TEST_F(InboxTest, TheLoserOfARaceForANameIsRefusedOnlyOnceTheClaimIsCommitted) {
  const Slot first = send_as(kEast, "new", 1);
  const Slot same_number = send_as(kWest, "new", 1);
  const Slot next_number = send_as(kWest, "new", 2);
  EXPECT_TRUE(journal.changed());
  EXPECT_FALSE(*same_number || *next_number);
  commit();
  EXPECT_EQ(same_number->value().error().code, Errc::forbidden);
  EXPECT_EQ(next_number->value().error().code, Errc::forbidden);
  reload();  // The guest had yet to take the request.
  EXPECT_EQ(ask(kWest, "new", 1), "forbidden");
  EXPECT_EQ(ask(kEast, "new", 1), "run 1");
}

TEST_F(InboxTest, ARequestThatIsTurnedAwayClaimsNoName) {
  inbox->submit(
      {"vm", "new", 1, "pay", kWest}, [](const Result<std::string>&) {}, "the VM is stopped");
  EXPECT_EQ(ask(kEast, "new", 1), "run 1");
}

TEST_F(InboxTest, AnOlderReleasesNameGoesToTheFirstWhoRepeatsOrAddsARequest) {
  answer_without_owner("repeats", 1);
  answer_without_owner("adds", 1);
  journal.record(device::Taken{9, {"open", 1}, hash64("pay")});
  reload();
  EXPECT_EQ(ask(kWest, "repeats", 1, "a guess"), "conflict");
  EXPECT_EQ(ask(kWest, "open", 1, "a guess"), "conflict");
  EXPECT_EQ(ask(kEast, "repeats", 1), "old");
  EXPECT_EQ(ask(kEast, "adds", 2), "run 1");
  const Slot open = send_as(kEast, "open", 1);
  inbox->replied(9, "late");
  commit();
  EXPECT_EQ(open->value(), "late");
  reload();
  for (const char* name : {"repeats", "adds", "open"}) EXPECT_EQ(ask(kWest, name, 1), "forbidden") << name;
  EXPECT_EQ(ask(kEast, "adds", 1), "old");
}

TEST_F(InboxTest, EachOwnerHasItsOwnNumbersUnderTheCommonName) {
  send_as(kEast, "keel", 1);
  EXPECT_EQ(queue.at(0).client, "keel");
  EXPECT_EQ(ask(kWest, "keel", 1), "run 2");
  reload();
  EXPECT_EQ(ask(kEast, "keel", 1), "run 1");
  EXPECT_EQ(ask(kWest, "keel", 1), "run 2");
  EXPECT_EQ(inbox->assign_client("keel", kWest).error().code, Errc::invalid);
  ASSERT_TRUE(inbox->remove_client("keel"));
  EXPECT_TRUE(inbox->list_clients("")->clients.empty());
  for (const char* owner : {kEast, kWest}) EXPECT_EQ(ask(owner, "keel", 1), "too_old");
}

TEST_F(InboxTest, NoOwnerRunsAgainWhatAnOlderReleaseRanUnderTheCommonName) {
  const uint64_t last = limits::kRememberedReplies + 1;
  for (uint64_t number = 1; number <= last; ++number) answer_without_owner("keel", number);
  reload();
  for (const char* owner : {kEast, kWest}) {
    const std::string reply = ask(owner, "keel", last + 1);
    EXPECT_EQ(reply, fmt::format("run {}", runs));
    EXPECT_EQ(ask(owner, "keel", 1), "too_old");
    EXPECT_EQ(ask(owner, "keel", last), "old");
  }
  EXPECT_EQ(runs, 2);
}

TEST_F(InboxTest, AnAssignedNameKeepsItsNumbersAndReplies) {
  send_as(kWest, "east", 1);
  EXPECT_EQ(inbox->assign_client("east", kEast).error().code, Errc::conflict);
  run();
  ASSERT_TRUE(inbox->assign_client("east", kEast));
  ASSERT_TRUE(inbox->assign_client("unused", kEast));
  reload();
  EXPECT_EQ(ask(kWest, "east", 1), "forbidden");
  EXPECT_EQ(ask(kWest, "unused", 1), "forbidden");
  EXPECT_EQ(ask(kEast, "east", 1), "run 1");
}

TEST_F(InboxTest, OneOwnerCannotKeepAnotherOutByFillingIt) {
  for (const size_t size : {size_t{1}, limits::kRequest}) {
    const auto fill = [&] {
      static uint64_t number = 0;
      while (!*send_as(kWest, "west", ++number, std::string(size, 'w'))) continue;
    };
    fill();
    size_t admitted = 0;
    while (!*send_as(kEast, "east", size * 1000 + 1000 + admitted, std::string(size, 'e'))) ++admitted;
    EXPECT_EQ(admitted, (size == 1 ? limits::kOpenRequests : limits::kQueuedRequestBytes / size) / 8);
    run();
    fill();
    EXPECT_FALSE(*send_as(kEast, "east", size, std::string(size, 'e')));
    reload();
  }
}

TEST_F(InboxTest, GivesFirstToTheOwnerThatHasBeenGivenLeast) {
  for (uint64_t number = 1; number <= 3; ++number) send_as(kWest, "west", number);
  for (uint64_t number = 4; number <= 5; ++number) send_as(kEast, "east", number);
  for (GuestRequest& request : queue) inbox->hold(std::move(request));
  EXPECT_FALSE(inbox->give([](const Demand&) { return false; }));
  std::vector<uint64_t> order;
  while (const auto request = inbox->give()) order.push_back(request->number);
  EXPECT_EQ(order, (std::vector<uint64_t>{1, 4, 2, 5, 3}));
}

TEST_F(InboxTest, ARequestThatAnOperatorEndedNeverRunsAgain) {
  const std::array slots{send(1), send(2), send(3)};
  inbox->taken(queue[0]);
  inbox->hold(queue[2]);
  EXPECT_EQ(inbox->abandon(inbox->tickets_of({.owner = kWest})), 0);
  EXPECT_EQ(inbox->abandon(inbox->tickets_of({.client = "client"})), 3);
  inbox->hold(queue[1]);
  inbox->taken(queue[1]);
  commit();
  for (const Slot& slot : slots) EXPECT_EQ(slot->value().error().code, Errc::abandoned);
  EXPECT_FALSE(inbox->give());
  reload();
  const Slot again = send(3);
  commit();
  EXPECT_EQ(again->value().error().code, Errc::abandoned);
}

TEST_F(InboxTest, ATagTellsARepeatFromAnotherRequestThatDrewTheSameNumber) {
  const auto tagged = [&](uint64_t number, const std::string& tag) {
    std::string told;
    const auto done = [&](const Result<std::string>& answer) { told = answer.value_or("refused"); };
    if (auto request = inbox->submit({"vm", "keel", number, "pay", kEast, {}, tag}, done, ""))
      queue.push_back(*request);
    run();
    commit();
    return told;
  };
  EXPECT_EQ(tagged(1, "first"), "run 1");
  reload();
  EXPECT_EQ(tagged(1, "second"), "refused");
  EXPECT_EQ(tagged(1, "first"), "run 1");
  EXPECT_EQ(tagged(1, ""), "run 1");

  const uint64_t last = 5 * limits::kRememberedReplies;
  for (uint64_t number = 2; number <= last; ++number) tagged(number, "first");
  EXPECT_EQ(tagged(last - limits::kRememberedReplies + 1, "second"), "refused");
  EXPECT_LT(journal.state().extensions.size(), 2 * limits::kRememberedReplies);
}

class ShortLivedNames : public InboxTest {
 protected:
  static constexpr uint64_t kStart = 1'800'000'000'000'000'000;
  static constexpr uint64_t kJobs = 3 * limits::kClients / 2;

  static std::string job(uint64_t index) { return fmt::format("job-{}", index); }

  // Each job sends one request, numbered from the clock.
  void run_jobs(const std::function<std::string(uint64_t)>& owner_of) {
    for (uint64_t index = 0; index < kJobs; ++index) {
      ASSERT_TRUE(ask(owner_of(index), job(index), kStart + index).starts_with("run")) << index;
    }
    reload();
    EXPECT_LE(journal.state().replies.clients().size(), limits::kClients);
    const int before = runs;
    for (uint64_t index = 0; index < kJobs; ++index) ask(owner_of(index), job(index), kStart + index);
    EXPECT_EQ(runs, before);
    EXPECT_TRUE(ask(owner_of(kJobs), job(kJobs), kStart + kJobs).starts_with("run"));
  }
};

TEST_F(ShortLivedNames, GoOnWorkingAndShutOutNobody) {
  ask(kEast, "idle", 1);
  ask(kWest, "counter", 1);
  ask(kWest, "mistake", UINT64_MAX);
  run_jobs([](uint64_t) { return kWest; });
  EXPECT_EQ(ask(kEast, "idle", 1), "run 1");
  EXPECT_EQ(ask(kWest, "idle", 2), "forbidden");
  EXPECT_TRUE(ask(kEast, "new", 1).starts_with("run"));
  EXPECT_TRUE(ask(kWest, "counter", 2).starts_with("run"));
}

TEST_F(ShortLivedNames, DoNotRetireOneThatHasHadAnotherOwner) {
  const uint64_t number = kStart + kJobs / 5;  // Among those that are retired.
  ask(kEast, "passed-on", number);
  ASSERT_TRUE(inbox->assign_client("passed-on", kWest));
  run_jobs([](uint64_t) { return kWest; });
  EXPECT_EQ(ask(kEast, "passed-on", number), "forbidden");
}

TEST_F(ShortLivedNames, GoOnWorkingWithACertificateEach) {
  run_jobs([](uint64_t index) { return "client:" + job(index); });
}

TEST_F(ShortLivedNames, AreNotRetiredWithARequestOpen) {
  for (uint64_t index = 0; index < limits::kClients; ++index)
    ASSERT_TRUE(inbox->assign_client(job(index), kEast));
  std::vector<std::string> busy;
  for (uint64_t index = 0; index < limits::kClients; index += 100)
    send_as(kEast, busy.emplace_back(job(index)), 1);
  send_as(kEast, "one-more", 1);
  EXPECT_LT(journal.state().replies.clients().size(), limits::kClients);
  for (const std::string& name : busy) ASSERT_EQ(ask(kWest, name, 1), "forbidden");
}

}  // namespace
}  // namespace keel
