// Requests that D passes on faster than its narrow link carries them, so that the VM replies to a backlog.
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

class Backlog : public Scenario {
 protected:
  explicit Backlog(ImageSizes sizes = {32, 32}) : Scenario({}, sizes) { clients.patience = 1min; }

  void fall_behind(size_t requests) {
    ASSERT_TRUE(answered(settle({&D}), kPromptly));
    world.network.cap(D.index, 3 * KiB, A.index);
    while (sent.size() < requests) sent.push_back(&settle({&D}));
  }

  const size_t& count_of(Match match) {
    size_t& count = counts_.emplace_back();
    drop([&count, match = std::move(match)](const Packet& packet) {
      count += match(packet) ? 1 : 0;
      return false;
    });
    return count;
  }

  std::vector<const Request*> sent;

 private:
  std::deque<size_t> counts_;
};

TEST_F(Backlog, ThoseThatWaitTheirTurnCauseNoMessages) {
  fall_behind(100);
  const size_t& reminders = count_of(a<Remind>());
  const size_t& searches = count_of(from(D) & to(E) & a<Where>());  // Along with a read of the lease store.
  ASSERT_TRUE(within(9s, [&] { return clients.first_open() == nullptr; }));
  ASSERT_GT(sent.back()->took(), 2200ms);
  EXPECT_LT(reminders, 10);
  EXPECT_EQ(searches, 0);
}

TEST_F(Backlog, OneThatIsLostIsSentAgainWhereverItStood) {
  size_t seen = 0;
  drop([&](const Packet& packet) {
    return packet.as<Submit>() != nullptr && std::set<size_t>{2, 50, 101}.contains(++seen);
  });
  fall_behind(100);
  EXPECT_TRUE(within(9s, [&] { return clients.first_open() == nullptr; }));
  EXPECT_EQ(seen, 104);
}

class KeyedBacklog : public Backlog {
 protected:
  KeyedBacklog() : Backlog({32, 32, limits::kLeastKeyRoom / kPageSize}) {}
};

// So far away, the last question of age is never fresh.
TEST_F(KeyedBacklog, OneQuestionOfAgeServesManyRequests) {
  world.network.impair(D.index, {.delay = 80ms});
  const auto send_for = [&](Duration span) {
    for (const Duration end = world.sim.now() + span; world.sim.now() < end; wait(2ms)) settle({&D});
  };
  send_for(500ms);
  const size_t& questions = count_of(a<AskAge>());
  send_for(1s);  // 250 have keys.
  EXPECT_LE(questions, 50);
  EXPECT_TRUE(within(kPromised, [&] { return clients.first_open() == nullptr; }));
}

}  // namespace
}  // namespace keel::sim
