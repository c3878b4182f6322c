#include "protocol/holder/lobby.h"

#include "protocol/devices/test_inbox.h"
#include "protocol/limits.h"

namespace keel {
namespace {

// It does for the lobby what a primary does.
class KeyLobby : public testing::Test, protected TestInbox {
 protected:
  KeyLobby() {
    give_key_room(limits::kLeastKeyRoom);
    advance();
  }

  void arrive(const std::string& key, uint32_t caller = 1, uint32_t address = 1) {
    const auto request = std::make_shared<Submission>(Submission{"vm", "gateway", ++tries, key, "host:any"});
    request->idempotency = {.key = key, .fingerprint = "same", .lifetime = 24h};
    request->idempotency->caller = caller;
    request->idempotency->address = address;
    const auto attempt = [this, request] {
      ++attempts;
      const Slot slot = submit(*request);
      if (slot) let_in.push_back(request->body);
      return slot ? Inbox::Wait::nothing : Inbox::Wait::keys;
    };
    if (attempt() == Inbox::Wait::nothing) return;
    lobby.add({.attempt = attempt,
               .refuse = [this](const Error&) { ++refused; },
               .wait = Inbox::Wait::keys,
               .keyed = request});
  }

  void advance() {
    lobby.hear(0, image.sizes.key_pages);
    lobby.attempt(inbox->tables().keys());
  }

  void answer_oldest() {
    const GuestRequest request = queue.front();
    queue.erase(queue.begin());
    inbox->taken(request);
    inbox->replied(request.ticket, "paid");
    commit();
    advance();
  }

  Lobby lobby;
  uint64_t tries = 0;
  size_t attempts = 0;
  size_t refused = 0;
  std::vector<std::string> let_in;
};

class CrowdedLobby : public KeyLobby, public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Callers, CrowdedLobby, testing::Values(1, 7, 1500));

TEST_P(CrowdedLobby, DrainsWithAFewAttemptsForEachRequest) {
  constexpr uint32_t kRequests = 1500;
  for (uint32_t each = 0; each < kRequests; ++each) arrive(std::to_string(each), each % GetParam());
  ASSERT_LT(let_in.size(), kRequests / 2);
  while (!queue.empty()) answer_oldest();
  EXPECT_EQ(let_in.size(), kRequests);
  EXPECT_LE(attempts, 3 * kRequests);
}

TEST_F(KeyLobby, ANewcomerWaitsBehindThoseOfItsSender) {
  std::vector<std::string> sent;
  while (sent.size() < 300) arrive(sent.emplace_back(std::to_string(sent.size())));
  while (sent.size() < 600) {
    arrive(sent.emplace_back(std::to_string(sent.size())));
    answer_oldest();
  }
  while (!queue.empty()) answer_oldest();
  EXPECT_EQ(let_in, sent);
}

TEST_F(KeyLobby, ARepeatIsTriedOnlyWhenItsOwnKeyCloses) {
  for (const char* key : {"a", "b", "c"}) arrive(key);
  for (int repeat = 0; repeat < 100; ++repeat) arrive("c");
  advance();
  const size_t before = attempts;
  answer_oldest();
  answer_oldest();
  EXPECT_EQ(attempts, before);
  answer_oldest();
  EXPECT_EQ(let_in.size(), 103);
}

TEST_F(KeyLobby, RoomThatOlderRequestsMayNotHaveGoesToALaterOne) {
  arrive("The first key takes the table's first chunks");
  answer_oldest();
  for (uint32_t caller = 0; caller < 1000; ++caller) arrive(fmt::format("crowd {}", caller), caller);
  for (uint32_t other = 1000; lobby.keyed().back()->idempotency->address == 1; ++other)
    arrive(fmt::format("other {}", other), other, other);
  const std::string last = lobby.keyed().back()->body;
  advance();
  answer_oldest();
  for (int round = 0; round < 100; ++round) advance();
  EXPECT_EQ(let_in.back(), last);
}

TEST_F(KeyLobby, MoreRoomLetsAllIn) {
  for (int each = 0; each < 200; ++each) arrive(std::to_string(each));
  advance();
  ASSERT_LT(let_in.size(), 200);
  give_key_room(1 * GiB);
  advance();
  EXPECT_EQ(let_in.size(), 200);
}

TEST_F(KeyLobby, TheOldestMakeWayWhenItIsFull) {
  arrive("a");
  for (size_t repeat = 0; repeat < 2 * limits::kOpenRequests + 5; ++repeat) arrive("a");
  EXPECT_EQ(refused, 5);
  answer_oldest();
  EXPECT_TRUE(lobby.keyed().empty());
}

}  // namespace
}  // namespace keel
