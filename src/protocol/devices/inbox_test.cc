#include "protocol/devices/inbox.h"

#include <gtest/gtest.h>

#include "protocol/limits.h"

namespace keel {
namespace {

class InboxTest : public testing::Test {
 protected:
  using Slot = std::shared_ptr<std::optional<Result<std::string>>>;

  Slot send(uint64_t number, std::string body = "pay") {
    auto slot = std::make_shared<Slot::element_type>();
    const auto done = [slot](Result<std::string> answer) { *slot = std::move(answer); };
    if (auto request = inbox.submit({"vm", "client", number, std::move(body)}, done, ""))
      queue.push_back(*request);
    return slot;
  }

  // The guest takes and answers everything.
  void run() {
    for (const GuestRequest& request : std::exchange(queue, {})) {
      inbox.taken(request);
      inbox.replied(request.ticket, fmt::format("run {}", ++runs));
    }
  }

  void commit() {
    for (const auto& action : std::exchange(held, {})) action();
  }

  Journal journal = Journal::load({}).value();
  std::vector<std::function<void()>> held;
  Inbox inbox{journal, Generation{1},
              [this](std::function<void()> action) { held.push_back(std::move(action)); }};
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

TEST_F(InboxTest, NeverRunsAForgottenNumberAgainUntilItsClientIsRemoved) {
  for (uint64_t number = 0; number <= limits::kRememberedReplies; ++number) {
    send(number);
    run();
  }
  const Slot forgotten = send(0);
  const Slot remembered = send(1);
  commit();
  EXPECT_EQ(forgotten->value().error().code, Errc::too_old);
  EXPECT_EQ(remembered->value(), "run 2");
  ASSERT_TRUE(inbox.remove_client("client"));
  EXPECT_EQ(inbox.remove_client("client").error().code, Errc::not_found);
  send(0);
  EXPECT_EQ(queue.size(), 1);
  EXPECT_EQ(inbox.remove_client("client").error().code, Errc::conflict);
}

TEST_F(InboxTest, RefusesAtOnceWhenFullButStillTakesRetries) {
  for (uint64_t number = 0; number < limits::kOpenRequests; ++number) send(number);
  EXPECT_EQ(send(limits::kOpenRequests)->value().error().code, Errc::busy);
  EXPECT_FALSE(*send(0));
}

TEST_F(InboxTest, TellsAClientThatTheGuestEndedWithoutReplying) {
  const Slot slot = send(1);
  inbox.taken(queue.front());
  inbox.abandon_open();
  commit();
  EXPECT_EQ(slot->value().error().code, Errc::conflict);
  EXPECT_EQ(inbox.open_requests(), 0);
}

}  // namespace
}  // namespace keel
