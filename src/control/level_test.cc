#include "control/level.h"

#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "control/host_record.h"

namespace keel {
namespace {

// A store that answers one call at each `step`.
class Level : public testing::Test, public LeaseStore {
 protected:
  Level() { reset(); }

  void get(std::string key, Callback<Entry> done) override {
    calls.emplace_back([=, this] { done(entries.at(key)); });
  }
  void list(std::string prefix, Callback<std::vector<Entry>> done) override {
    calls.emplace_back([=, this] {
      std::vector<Entry> found;
      for (const auto& [key, entry] : entries) {
        if (key.starts_with(prefix)) found.push_back(entry);
      }
      done(found);
    });
  }
  void swap_if(std::vector<Entry> /*conditions*/, std::string key, Revision expected,
               std::optional<std::string> value, Callback<Swapped> done) override {
    calls.emplace_back([=, this] {
      const bool matches = entries.at(key).revision == expected;
      if (matches) put(key, *value);
      done(Swapped{matches, entries.at(key)});
    });
  }
  uint64_t cluster() const override { return 1; }

  void put(const std::string& key, const std::string& value) { entries[key] = {key, value, ++revision}; }
  void put_life(const std::string& host, const LifeRecord& life) { put(life_key({host}), encode_life(life)); }
  void join(const std::string& host, Version version) {
    put_life(host, {.version = version});
    put(host_key({host}), encode_host({.name = {host}, .version = version}));
  }
  void reset() {
    entries.clear();
    put(kSealKey, encode_seal({}));
    join("a", 5);
    join("b", 5);
  }
  Seal seal() const { return decode_seal(entries.at(kSealKey)); }

  void begin() {
    raise_level(*this, [this](Result<Version> result) { raised = std::move(result); });
  }
  void run(size_t steps = SIZE_MAX) {
    for (; steps > 0 && !calls.empty(); --steps, calls.pop_front()) calls.front()();
  }
  Result<Version> raise() {
    begin();
    run();
    return raised;
  }

  static constexpr size_t kMostSteps = 12;
  std::map<std::string, Entry> entries;
  std::deque<std::function<void()>> calls;
  Revision revision = 0;
  Result<Version> raised;
};

TEST_F(Level, WaitsForEveryHostThatIsNotLost) {
  join("c", 4);
  EXPECT_THAT(raise().error().message, testing::EndsWith("upgrade or remove c"));
  EXPECT_TRUE(seal().admits({4, 4}));
  put_life("c", {.lost = true, .version = 4});
  EXPECT_EQ(raise(), 5);
  EXPECT_EQ(seal().level, 5);
  EXPECT_FALSE(seal().admits({4, 4}));
  EXPECT_EQ(raise(), 5);
}

TEST_F(Level, NeverRisesAboveAHostThatWasAdmittedMeanwhile) {
  std::set<bool> outcomes;
  for (size_t steps = 0; steps <= kMostSteps; ++steps) {
    reset();
    begin();
    run(steps);
    const bool admitted = seal().admits({4, 4}).has_value();
    if (admitted) put_life("b", {.version = 4});
    run();
    EXPECT_EQ(raised.has_value(), !admitted) << steps;
    EXPECT_EQ(seal().level, admitted ? 4 : 5) << steps;
    EXPECT_EQ(seal().least, seal().level) << steps;
    outcomes.insert(admitted);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(Level, ARepeatFinishesWhatWasInterrupted) {
  for (size_t steps = 0; steps <= kMostSteps; ++steps) {
    reset();
    begin();
    run(steps);
    calls.clear();
    EXPECT_EQ(raise(), 5) << steps;
    EXPECT_EQ(seal().level, 5) << steps;
  }
}

TEST_F(Level, StaysWhileTheSealIsBroken) {
  put(kSealKey, encode_seal({.state = Seal::State::broken}));
  EXPECT_FALSE(raise());
  EXPECT_EQ(seal().level, 4);
}

}  // namespace
}  // namespace keel
