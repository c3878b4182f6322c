#include "protocol/devices/inbox.h"

#include <gtest/gtest.h>

#include <numeric>

#include "protocol/devices/test_inbox.h"
#include "protocol/holder/import.h"
#include "protocol/limits.h"
#include "protocol/program/http_guest.h"

namespace keel {
namespace {

// The parameter is whether names and replies go to pages.
class InboxTest : public testing::TestWithParam<bool>, protected TestInbox {
 protected:
  InboxTest() : TestInbox(GetParam()) {}

  // Leaves the journal as a release without owners would have.
  void answer_without_owner(const std::string& client, uint64_t number) {
    journal.record(device::Taken{number, {client, number}, hash64("pay")});
    journal.record(device::Replied{number, "old"});
  }
};

TEST_P(InboxTest, RunsARequestOnceAndAnswersEveryTryOnlyAfterTheCommit) {
  const Slot first = send(1);
  const Slot before_run = send(1);
  run();
  const Slot before_commit = send(1);
  EXPECT_FALSE(*first || *before_run || *before_commit);
  commit();
  for (const Slot& slot : {first, before_run, before_commit}) EXPECT_EQ(slot->value(), "run 1");
  EXPECT_TRUE(queue.empty());
}

// Each rebuild of the lease store adds very many generations.
TEST_P(InboxTest, NoGenerationMakesATicketThatAKernelWouldTakeForAnError) {
  for (const uint64_t generation : {(uint64_t{1} << 23) - 1, uint64_t{1} << 23, (uint64_t{1} << 24) - 1}) {
    Inbox later(
        journal, Generation{generation}, [](const auto&) {}, [] { return Time(); }, [] { return 1; },
        [] { return true; });
    const Submission submission{"vm", "client", generation, "pay", kEast};
    while (later.wait_of(submission) != Inbox::Wait::nothing) image.supply(later.tables().pages());
    const auto request = later.submit(
        submission, [](const auto&) {}, "");
    EXPECT_GT(static_cast<int64_t>(request.value().ticket), 0) << generation;
  }
}

TEST_P(InboxTest, RefusesANumberReusedForAnotherBody) {
  send(1);
  const Slot while_queued = send(1, "other");
  run();
  const Slot after_reply = send(1, "other");
  commit();
  EXPECT_EQ(while_queued->value().error().code, Errc::conflict);
  EXPECT_EQ(after_reply->value().error().code, Errc::conflict);
  EXPECT_EQ(runs, 1);
}

TEST_P(InboxTest, NeverRunsANumberAgainEvenAfterItsClientIsRemoved) {
  const uint64_t batch = GetParam() ? 1024 : 0;  // Pages drop their replies in batches.
  const uint64_t last = limits::kRememberedReplies + batch;
  for (uint64_t number = 0; number <= last; ++number) ask(kEast, "client", number);
  const Slot forgotten = send(0);
  const Slot remembered = send(batch + 1);
  commit();
  EXPECT_EQ(forgotten->value().error().code, Errc::too_old);
  EXPECT_EQ(remembered->value(), fmt::format("run {}", batch + 2));
  ASSERT_TRUE(remove("client"));
  EXPECT_EQ(remove("client").error().code, Errc::not_found);
  reload();
  for (const char* owner : {kEast, kWest}) {
    for (const uint64_t number : {uint64_t{0}, last}) EXPECT_EQ(ask(owner, "client", number), "too_old");
  }
  send_as(kWest, "client", last + 1);
  EXPECT_EQ(queue.size(), 1);
  EXPECT_EQ(remove("client").error().code, Errc::conflict);
}

class AwaitedReplies : public InboxTest {
 protected:
  Slot send_awaiting(uint64_t number, std::vector<uint64_t> awaited, const std::string& client = "client") {
    return submit(listing(number, std::move(awaited), client));
  }

  Submission listing(uint64_t number, std::vector<uint64_t> awaited, const std::string& client = "client") {
    Submission submission{"vm", client, number, "pay", kEast};
    submission.awaits = {.session = 7, .serial = ++serial, .numbers = std::move(awaited)};
    return submission;
  }

  // The client's floor then passes all lower numbers. Pages drop their replies in batches.
  void push_out_replies() {
    for (size_t count = 0; count <= limits::kRememberedReplies + (GetParam() ? 1024 : 0); ++count)
      ask(kEast, "client", ++filler);
  }

  void run_with_large_replies() {
    for (const GuestRequest& request : std::exchange(queue, {})) {
      inbox->taken(request);
      inbox->replied(request.ticket, std::string(MiB, 'r'));
    }
  }

  bool guest_waits() const { return inbox->allowance(kSoFar) < kSoFar; }

  static constexpr uint64_t kSoFar = 100 * MiB;
  uint64_t serial = 0;
  uint64_t filler = 1000;
};

TEST_P(AwaitedReplies, OutliveAnyOthersUntilTheirClientHasThem) {
  send_awaiting(1, {1});
  run();
  reload();
  push_out_replies();
  EXPECT_EQ(ask(kEast, "client", 1), "run 1");
  hear(listing(0, {}));
  push_out_replies();
  push_out_replies();
  EXPECT_EQ(ask(kEast, "client", 1), "too_old");
  EXPECT_EQ(journal.state().awaited.bytes(), 0);
}

TEST_P(AwaitedReplies, ANumberThatIsStillOnItsWayRunsOnceBelowTheFloor) {
  send_awaiting(3, {2, 3});
  push_out_replies();
  reload();
  EXPECT_EQ(ask(kEast, "client", 1), "too_old");
  const std::string reply = ask(kEast, "client", 2);
  EXPECT_EQ(reply, fmt::format("run {}", runs));
  push_out_replies();
  EXPECT_EQ(ask(kEast, "client", 2), reply);
}

TEST_P(AwaitedReplies, ListingANumberLateDoesNotLetItRunAgain) {
  ask(kEast, "client", 1);
  push_out_replies();
  const uint64_t remembered = filler;
  send_awaiting(filler + 1, {1, remembered, filler + 1});
  push_out_replies();
  push_out_replies();
  for (const uint64_t number : {uint64_t{1}, remembered}) EXPECT_EQ(ask(kEast, "client", number), "too_old");
}

TEST_P(AwaitedReplies, NeitherAnOlderListNorAnotherOwnersReleasesOne) {
  const Submission older = listing(1, {1});
  send_awaiting(1, {1, 2});
  send_awaiting(2, {1, 2});
  run();
  reload();
  hear(older);
  Submission stranger = listing(0, {});
  stranger.owner = kWest;
  hear(stranger);
  push_out_replies();
  push_out_replies();
  EXPECT_EQ(ask(kEast, "client", 2), "run 2");
}

TEST_P(AwaitedReplies, AForgottenClientsAwaitedNumbersDoNotRunAgain) {
  send_awaiting(1, {1});
  run();
  ASSERT_TRUE(remove("client"));
  send_awaiting(2, {1, 2});
  run();
  EXPECT_EQ(ask(kEast, "client", 1), "too_old");
}

TEST_P(AwaitedReplies, ACopyKeepsThemLikeAnyOthers) {
  outcome(send_awaiting(1, {1}));
  const std::vector<DeviceEvent> events = imported_events({.state = image.read_journal()}, {}).value();
  TestInbox copy(GetParam());
  copy.image = image;
  for (const DeviceEvent& event : events) copy.journal.record(event);
  copy.inbox->imported();
  EXPECT_TRUE(copy.journal.state().awaited.sessions().empty());
  EXPECT_EQ(copy.ask(kEast, "client", 1), "run 1");
  EXPECT_EQ(copy.runs, 0);
}

// Only the journal has so little room.
class AwaitedInJournal : public AwaitedReplies {};

TEST_P(AwaitedInJournal, AFullRoomHoldsTheGuestForALiveClientButNotForASilentOne) {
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
    hear(listing(0, all));
    hear(listing(0, {1}, "quiet"));
    inbox->tick(now += 1s);
    ASSERT_TRUE(guest_waits());
  }
  inbox->tick(now + 3s);
  EXPECT_FALSE(guest_waits());
  EXPECT_TRUE(journal.state().awaited.find({"quiet", 1}));
}

TEST_P(AwaitedInJournal, AClientThatFetchesNothingCannotHoldTheGuestForEver) {
  std::vector<uint64_t> all(limits::kAwaitedReplyBytes / MiB);
  std::iota(all.begin(), all.end(), 1);
  for (const uint64_t number : all) send_awaiting(number, all);
  run_with_large_replies();
  ASSERT_TRUE(guest_waits());
  for (Time now; now < Time(62s); inbox->tick(now += 1s)) hear(listing(0, all));
  EXPECT_FALSE(guest_waits());
}

TEST_P(InboxTest, RefusesAtOnceWhenFullButStillTakesRetries) {
  for (uint64_t number = 0; number < limits::kOpenRequests; ++number) send(number);
  EXPECT_EQ(send(limits::kOpenRequests)->value().error().code, Errc::busy);
  EXPECT_FALSE(*send(0));
}

TEST_P(InboxTest, TellsAClientThatTheGuestEndedWithoutReplying) {
  const Slot slot = send(1);
  inbox->taken(queue.front());
  inbox->abandon_open();
  commit();
  EXPECT_EQ(slot->value().error().code, Errc::abandoned);
  EXPECT_EQ(inbox->open_requests(), 0);
}

TEST_P(InboxTest, ANameBelongsToItsFirstOwner) {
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

TEST_P(InboxTest, TheLoserOfARaceForANameIsRefusedOnlyOnceTheClaimIsCommitted) {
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

TEST_P(InboxTest, ARequestThatIsTurnedAwayClaimsNoName) {
  submit({"vm", "new", 1, "pay", kWest}, "the VM is stopped");
  EXPECT_EQ(ask(kEast, "new", 1), "run 1");
}

TEST_P(InboxTest, AnOlderReleasesNameGoesToTheFirstWhoRepeatsOrAddsARequest) {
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

TEST_P(InboxTest, EachOwnerHasItsOwnNumbersUnderTheCommonName) {
  send_as(kEast, "keel", 1);
  EXPECT_EQ(queue.at(0).client, "keel");
  EXPECT_EQ(ask(kWest, "keel", 1), "run 2");
  reload();
  EXPECT_EQ(ask(kEast, "keel", 1), "run 1");
  EXPECT_EQ(ask(kWest, "keel", 1), "run 2");
  EXPECT_EQ(assign("keel", kWest).error().code, Errc::invalid);
  ASSERT_TRUE(remove("keel"));
  EXPECT_TRUE(list_clients().empty());
  for (const char* owner : {kEast, kWest}) EXPECT_EQ(ask(owner, "keel", 1), "too_old");
}

TEST_P(InboxTest, NoOwnerRunsAgainWhatAnOlderReleaseRanUnderTheCommonName) {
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

TEST_P(InboxTest, AnAssignedNameKeepsItsNumbersAndReplies) {
  send_as(kWest, "east", 1);
  EXPECT_EQ(assign("east", kEast).error().code, Errc::conflict);
  run();
  ASSERT_TRUE(assign("east", kEast));
  ASSERT_TRUE(assign("unused", kEast));
  reload();
  EXPECT_EQ(ask(kWest, "east", 1), "forbidden");
  EXPECT_EQ(ask(kWest, "unused", 1), "forbidden");
  EXPECT_EQ(ask(kEast, "east", 1), "run 1");
}

TEST_P(InboxTest, OneOwnerCannotKeepAnotherOutByFillingIt) {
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

TEST_P(InboxTest, GivesFirstToTheOwnerThatHasBeenGivenLeast) {
  for (uint64_t number = 1; number <= 3; ++number) send_as(kWest, "west", number);
  for (uint64_t number = 4; number <= 5; ++number) send_as(kEast, "east", number);
  for (GuestRequest& request : queue) inbox->hold(std::move(request));
  EXPECT_FALSE(inbox->give([](const Demand&) { return false; }));
  std::vector<uint64_t> order;
  while (const auto request = inbox->give()) order.push_back(request->number);
  EXPECT_EQ(order, (std::vector<uint64_t>{1, 4, 2, 5, 3}));
}

TEST_P(InboxTest, ARequestThatAnOperatorEndedNeverRunsAgain) {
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

TEST_P(InboxTest, ATagTellsARepeatFromAnotherRequestThatDrewTheSameNumber) {
  const auto tagged = [&](uint64_t number, const std::string& tag) {
    return outcome(submit({"vm", "keel", number, "pay", kEast, {}, tag}));
  };
  EXPECT_EQ(tagged(1, "first"), "run 1");
  reload();
  EXPECT_EQ(tagged(1, "second"), "conflict");
  EXPECT_EQ(tagged(1, "first"), "run 1");
  EXPECT_EQ(tagged(1, ""), "run 1");

  const uint64_t last = 5 * limits::kRememberedReplies;
  for (uint64_t number = 2; number <= last; ++number) tagged(number, "first");
  EXPECT_EQ(tagged(last - limits::kRememberedReplies + 1, "second"), "conflict");
  EXPECT_LT(journal.state().extensions.size(), 2 * limits::kRememberedReplies);
}

class ShortLivedNames : public InboxTest {
 protected:
  static constexpr uint64_t kStart = 1'800'000'000'000'000'000;
  const uint64_t most_names = GetParam() ? 3 * limits::kClients / 2 : limits::kClients;
  const uint64_t jobs = 3 * most_names / 2;

  static std::string job(uint64_t index) { return fmt::format("job-{}", index); }

  // Each job sends one request, numbered from the clock.
  void run_jobs(const std::function<std::string(uint64_t)>& owner_of) {
    for (uint64_t index = 0; index < jobs; ++index) {
      ASSERT_TRUE(ask(owner_of(index), job(index), kStart + index).starts_with("run")) << index;
    }
    reload();
    EXPECT_LE(list_clients().size(), most_names);
    const int before = runs;
    for (uint64_t index = 0; index < jobs; ++index) ask(owner_of(index), job(index), kStart + index);
    EXPECT_EQ(runs, before);
    EXPECT_TRUE(ask(owner_of(jobs), job(jobs), kStart + jobs).starts_with("run"));
  }
};

TEST_P(ShortLivedNames, GoOnWorkingAndShutOutNobody) {
  ask(kEast, "idle", 1);
  ask(kWest, "counter", 1);
  ask(kWest, "mistake", UINT64_MAX);
  run_jobs([](uint64_t) { return kWest; });
  EXPECT_EQ(ask(kEast, "idle", 1), "run 1");
  EXPECT_EQ(ask(kWest, "idle", 2), "forbidden");
  // The journal keeps no owner of a retired name.
  if (!GetParam()) {
    EXPECT_EQ(ask(kEast, "new", 1), "too_old");
    ASSERT_TRUE(inbox->settle_old_names());
  }
  EXPECT_TRUE(ask(kEast, "new", 1).starts_with("run"));
  EXPECT_TRUE(ask(kWest, "counter", 2).starts_with("run"));
}

TEST_P(ShortLivedNames, DoNotRetireOneThatHasHadAnotherOwner) {
  const uint64_t number = kStart + jobs / 5;  // Among those that are retired.
  ask(kEast, "passed-on", number);
  ASSERT_TRUE(assign("passed-on", kWest));
  run_jobs([](uint64_t) { return kWest; });
  EXPECT_EQ(ask(kEast, "passed-on", number), "forbidden");
}

TEST_P(ShortLivedNames, GoOnWorkingWithACertificateEach) {
  run_jobs([](uint64_t index) { return "client:" + job(index); });
  if (!GetParam()) return;  // The releases that kept names in the journal had no senders of Keel's own.
  EXPECT_TRUE(ask("host:h1", "gateway:1-0", 1).starts_with("run"));
  EXPECT_TRUE(ask("vm:teller", "vm:1-0", 1).starts_with("run"));
}

TEST_P(ShortLivedNames, KeepTheirNumbersIfTheyAreAssignedOnceRetired) {
  const uint64_t number = kStart + jobs / 5;
  ask(kWest, "desk", number);
  run_jobs([](uint64_t) { return kWest; });
  ASSERT_TRUE(assign("desk", kEast));
  reload();
  EXPECT_EQ(ask(kEast, "desk", number), "too_old");
  EXPECT_TRUE(ask(kEast, "desk", kStart + jobs).starts_with("run"));
}

TEST_P(ShortLivedNames, StayTheirOwnersOnceRetired) {
  if (!GetParam()) return;  // Below the ninth level, nothing is kept of them.
  const uint64_t number = kStart + jobs / 5;
  const auto is_listed = [this](const std::string& name) {
    return std::ranges::count(list_clients(), name, &ClientStatus::name) > 0;
  };
  for (const char* name : {"desk", "returns"}) ask(kWest, name, number);
  run_jobs([](uint64_t) { return kWest; });
  ASSERT_FALSE(is_listed("desk") || is_listed("returns"));
  const int before = runs;
  EXPECT_EQ(ask(kEast, "desk", number), "forbidden");
  for (uint64_t index = 0; index < jobs; ++index)
    ASSERT_EQ(ask(kEast, job(index), kStart + index), "forbidden");
  EXPECT_EQ(ask(kWest, "desk", number), "too_old");
  EXPECT_EQ(runs, before);
  EXPECT_TRUE(ask(kEast, "new", 1).starts_with("run"));

  // An operator can still free one.
  EXPECT_TRUE(ask(kWest, "returns", kStart + jobs).starts_with("run"));
  ASSERT_TRUE(remove("returns"));
  reload();
  EXPECT_EQ(ask(kEast, "returns", number), "too_old");
  EXPECT_TRUE(ask(kEast, "returns", kStart + jobs + 1).starts_with("run"));
}

TEST_P(ShortLivedNames, ThatWereRetiredWithoutTheirOwnerRunForNobody) {
  if (!GetParam()) return;
  level = kEighthLevel;
  const uint64_t number = kStart + jobs / 5;
  ask(kEast, "counter", 1);
  ask(kWest, "desk", number);
  run_jobs([](uint64_t) { return kWest; });
  EXPECT_FALSE(inbox->settle_old_names());
  level = kNinthLevel;
  EXPECT_EQ(ask(kEast, "desk", number), "too_old");
  EXPECT_TRUE(ask(kEast, "desk", kStart + jobs).starts_with("run"));
  reload();
  EXPECT_EQ(ask(kEast, "desk", number), "too_old");
  for (const char* name : {"counter", "keel"}) EXPECT_TRUE(ask(kEast, name, 2).starts_with("run"));

  EXPECT_EQ(ask(kEast, "new", 1), "too_old");
  ASSERT_TRUE(inbox->settle_old_names());
  reload();
  EXPECT_TRUE(ask(kEast, "new", 1).starts_with("run"));
}

TEST_P(ShortLivedNames, LeaveNothingThatAnOlderHolderCouldMeet) {
  level = kEighthLevel;
  run_jobs([](uint64_t) { return kWest; });
  EXPECT_FALSE(journal.state().tables.contains(Table::Name::retired_names));
}

TEST_P(ShortLivedNames, AreRefusedOnceNoMoreCanBeRetired) {
  if (!GetParam()) return;
  ask(kWest, "known", 1);
  // A table whose log has nearly all of its chunks.
  constexpr uint32_t kChunks = Table::kBytesForRetiredNames / MiB - 2;
  Table::Layout layout{.index = {0}};
  for (uint32_t chunk = 1; chunk <= kChunks; ++chunk) layout.log.push_back(chunk);
  const uint64_t end = (kChunks + 1) * MiB;
  const auto name = Table::Name::retired_names;
  journal.record(Table::as_event(name, layout));
  journal.record(device::TableMarks{name, MiB, end, end, 1});
  reload();
  EXPECT_EQ(ask(kWest, "new", 1), "forbidden");
  EXPECT_EQ(ask(kWest, "known", 2), "run 2");
  EXPECT_EQ(ask(kEast, "keel", 1), "run 3");
  EXPECT_EQ(ask("host:h1", "gateway:1-0", 1), "run 4");
}

TEST_P(ShortLivedNames, AreNotRetiredWithARequestOpen) {
  for (uint64_t index = 0; index < most_names; ++index) ASSERT_TRUE(assign(job(index), kEast));
  std::vector<std::string> busy;
  for (uint64_t index = 0; index < most_names; index += 100) send_as(kEast, busy.emplace_back(job(index)), 1);
  send_as(kEast, "one-more", 1);
  finish_upkeep();
  EXPECT_LT(list_clients().size(), most_names);
  for (const std::string& name : busy) ASSERT_EQ(ask(kWest, name, 1), "forbidden");
}

INSTANTIATE_TEST_SUITE_P(, InboxTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(, AwaitedReplies, testing::Bool());
INSTANTIATE_TEST_SUITE_P(, AwaitedInJournal, testing::Values(false));
INSTANTIATE_TEST_SUITE_P(, ShortLivedNames, testing::Bool());

}  // namespace
}  // namespace keel
