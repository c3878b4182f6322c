#include "control/election.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>
#include <set>

#include "protocol/timing.h"

namespace keel {
namespace {

// A clock and a store of one key, which answers on the next tick.
class ElectionTest : public testing::Test, public Clock, public LeaseStore {
 protected:
  Time now() override { return time; }
  uint64_t random() override { return draws(); }
  void set_alarm(Duration, std::function<void()>) override { FAIL(); }

  void get(std::string, Callback<Entry> done) override {
    calls.emplace_back([this, done] { done(entry); });
  }
  uint64_t cluster() const override { return 1; }
  void list(std::string, Callback<std::vector<Entry>>) override { FAIL(); }
  void swap_if(std::vector<Entry> /*conditions*/, std::string key, Revision expected,
               std::optional<std::string> value, Callback<Swapped> done) override {
    calls.emplace_back([=, this] {
      const bool matches = entry.revision == expected;
      if (matches) entry = {key, *value, expected + 1};
      std::exchange(lose_answer, false) ? done(fail(Errc::unknown, "timed out"))
                                        : done(Swapped{matches, entry});
    });
  }

  void start(size_t count) {
    for (size_t i = 0; i < count; ++i) hosts.emplace_back(HostId{std::to_string(i)}, *this, *this);
  }

  std::optional<size_t> leader() const {
    std::optional<size_t> found;
    for (size_t i = 0; i < hosts.size(); ++i) {
      if (!hosts[i].leading()) continue;
      EXPECT_FALSE(std::exchange(found, i)) << "two controllers";
    }
    return found;
  }

  // Gives the number of requests.
  size_t run(Duration length) {
    size_t requests = 0;
    for (const Time end = time + length; time < end; time += timing::kTick) {
      for (size_t i = 0; i < hosts.size(); ++i) {
        if (!frozen.contains(i)) hosts[i].tick([&] { return hosts.size(); });
      }
      requests += calls.size();
      for (const auto& call : std::exchange(calls, {})) call();
      leader();
    }
    return requests;
  }

  Time time;
  std::mt19937_64 draws{1};
  Entry entry;
  bool lose_answer = false;
  std::vector<std::function<void()>> calls;
  std::deque<Election> hosts;
  std::set<size_t> frozen;
};

TEST_F(ElectionTest, AFrozenControllerIsReplacedAndDoesNotLeadWhenItWakes) {
  start(5);
  run(100ms);
  for (int round = 0; round < 20; ++round) {
    const size_t first = leader().value();
    frozen = {first};
    run(3 * kTerm);
    frozen.clear();
    const size_t second = leader().value();
    EXPECT_NE(second, first);
    run(10s);
    EXPECT_EQ(leader(), second);
  }
}

TEST_F(ElectionTest, ARenewalWhoseAnswerIsLostKeepsTheController) {
  start(3);
  run(5s);
  const size_t first = leader().value();
  lose_answer = true;
  for (int tick = 0; tick < 500; ++tick) {
    run(timing::kTick);
    ASSERT_EQ(leader(), first);
  }
}

TEST_F(ElectionTest, AControllerThatResignsIsSucceeded) {
  start(3);
  run(5s);
  const size_t first = leader().value();
  hosts[first].resign();
  run(5 * kTerm);
  EXPECT_NE(leader().value(), first);
}

TEST_F(ElectionTest, AThousandHostsAskLittleOfTheStoreAndStillReplaceAControllerPromptly) {
  start(1000);
  run(200s);
  EXPECT_LT(run(100s) / 100, 15);
  frozen = {leader().value()};
  run(2 * kTerm);
  EXPECT_TRUE(leader());
}

}  // namespace
}  // namespace keel
