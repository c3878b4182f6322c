#include "protocol/lineage/origin.h"

#include <gtest/gtest.h>

#include <bit>

#include "protocol/devices/inquiry.h"

namespace keel {
namespace {

// The original is deleted. Its guest had 10 swaps from elsewhere, took the outcome of 2 more, and has 3 and 4
// open.
class Assessment : public testing::Test {
 protected:
  void decided(uint64_t number, std::optional<Decision::Request> request = {},
               std::optional<Generation> by = {}) {
    findings.learn({{number, true}, std::move(request), by});
    findings.last_applied = number;
  }

  // The swaps to accept, and how many open ones would be sent.
  std::pair<std::string, size_t> risk() const {
    const Risk found = assess(copy, findings);
    return {found.swaps ? found.swaps->text() : "", found.copy.open.size()};
  }

  using Is = std::pair<std::string, size_t>;
  HeldCopy copy{.origin = {.name = "vm", .id = {1}, .generation = {5}, .end = {{}}},
                .exported = {.offset = 10, .sendable = 14},
                .inherited = {12},
                .open = {{"c", {}, "3"}, {"d", {}, "4"}}};
  Findings findings{.forced = Generation{}, .last_applied = 2, .fenced = true, .other_copy = false};
};

TEST_F(Assessment, SwapsThatTheServiceCanNeverGetAreSentUnasked) {
  EXPECT_EQ(risk(), Is("", 2));
  decided(3);
  EXPECT_EQ(risk(), Is("", 1));
  EXPECT_EQ(assess(copy, findings).copy.inherited.outcomes, (std::vector<Outcome>{{13, true}}));
}

TEST_F(Assessment, LaterSwapsNeedARangeThatCoversThem) {
  for (const uint64_t number : {3, 4, 5, 6}) decided(number);
  const Risk found = assess(copy, findings);
  EXPECT_EQ(risk(), Is("5-6", 0));
  for (const Consent& consent : {Consent{}, Consent{{{5, 5}}, true}, Consent{{{6}}}})
    EXPECT_FALSE(found.accepted_by(consent));
  EXPECT_TRUE(found.accepted_by({{{5, 6}}}));
}

TEST_F(Assessment, ASwapWhoseOutcomeIsGoneIsSentOnlyIfThatIsAskedForToo) {
  decided(4);
  EXPECT_EQ(risk(), Is("3-4", 2));
  EXPECT_FALSE(assess(copy, findings).accepted_by({{{1}}}));
  EXPECT_TRUE(assess(copy, findings).accepted_by({{{3, 4}}, true}));
}

TEST_F(Assessment, AnotherSwapOfTheSameNumberGivesNoOutcome) {
  decided(3, {{"c", "other"}});
  decided(4, {{"d", "4"}});
  findings.learn({{3, true}, {{"c", "3"}}});  // An operator's file does not overrule the service.
  EXPECT_EQ(risk(), Is("3-4", 2));
}

TEST_F(Assessment, ANumberAloneIsTrustedOnlyWhereTheHistoryCannotHaveForked) {
  decided(3, {}, Generation{5});
  decided(4, {}, Generation{6});
  for (const auto& forced : {std::optional<Generation>(), std::optional(Generation{6})}) {
    findings.forced = forced;
    EXPECT_EQ(risk(), Is("4-4", 1));
  }
  findings.forced = Generation{5};
  EXPECT_EQ(risk(), Is("", 0));
  copy.exported.sendable = 12;  // The export is of a survivor that was in doubt.
  EXPECT_EQ(risk(), Is("3-4", 2));
  findings.learn({{3, true}, {{"c", "3"}}});
  EXPECT_EQ(risk(), Is("4-4", 1));
}

TEST_F(Assessment, AServiceThatHasLostSwapsProvesNothing) {
  findings.last_applied = 1;
  EXPECT_EQ(risk(), Is("3-", 2));
}

// Decides each open when the test says so.
class Tokens : public Outlet {
 public:
  void open(const std::string& stream, Token token, Callback<Opened> done) override {
    asked = [this, stream, token, done] {
      if (token < tokens_[stream]) return done(fail(Errc::fenced, ""));
      tokens_[stream] = token;
      done(Opened{});
    };
  }
  void send(const std::string&, Token, Batch, Callback<std::vector<Outcome>>) override { FAIL(); }
  void ping(Callback<>) override { FAIL(); }

  std::function<void()> asked;

 private:
  std::map<std::string, Token> tokens_;
};

TEST(FirstCopy, IsAtMostOneInEveryOrderOfTheirCalls) {
  constexpr int kCalls = 6;
  constexpr unsigned kInTurn = (1U << kCalls) - 1;
  for (unsigned order = 0; order < 1U << 2 * kCalls; ++order) {
    if (std::popcount(order) != kCalls) continue;
    Tokens service;
    std::array<std::function<void()>, 2> next;
    int firsts = 0;
    for (const uint64_t copy : {0, 1}) {
      mark_first_copy(service, "original", {copy + 1}, std::to_string(copy),
                      [&](const Result<>& first) { firsts += first ? 1 : 0; });
      next.at(copy) = std::exchange(service.asked, {});
    }
    for (int step = 0; step < 2 * kCalls; ++step) {
      auto& call = next.at(order >> step & 1);
      if (call) call();
      call = std::exchange(service.asked, {});
    }
    EXPECT_LE(firsts, 1) << order;
    EXPECT_TRUE(firsts == 1 || (order != kInTurn && order != kInTurn << kCalls)) << order;
  }
}

}  // namespace
}  // namespace keel
