// What the conformance suite cannot see: the audit entries, replay, and the bounds.
#include "bank/ledger.h"

#include <gmock/gmock.h>

#include "protocol/limits.h"

namespace keel::bank {
namespace {

using enum AuditKind;
using Outcomes = Result<std::vector<Outcome>>;
using testing::ElementsAre;
using testing::Pair;

constexpr Token kToken{{2}, 2};

class LedgerTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(ledger.open("s", kToken)); }

  // Stays empty while the batch waits.
  std::optional<Outcomes>& send(uint64_t first, size_t count, uint64_t settled = 0, Token token = kToken) {
    return send({first, std::vector(count, SwapRequest{"key", {}, std::to_string(first)}), settled}, token);
  }

  std::optional<Outcomes>& send(const Batch& batch, Token token = kToken) {
    auto& answer = answers.emplace_back();
    ledger.send("s", token, batch, Time{}, [&](Outcomes outcomes) { answer = std::move(outcomes); });
    return answer;
  }

  std::vector<std::pair<AuditKind, uint64_t>> audit_from(size_t start) const {
    std::vector<std::pair<AuditKind, uint64_t>> all;
    for (size_t i = start; i < audit.size(); ++i) all.emplace_back(audit[i].kind, audit[i].number);
    return all;
  }

  static Errc code(const std::optional<Outcomes>& answer) { return answer.value().error().code; }

  std::vector<AuditEntry> audit;
  std::deque<std::optional<Outcomes>> answers;
  Ledger ledger{[this](AuditEntry entry) { audit.push_back(std::move(entry)); }};
};

TEST_F(LedgerTest, APaymentIsMadeOnceForEachKeyEvenAfterAReplay) {
  ASSERT_TRUE(ledger.pay("a", "k", "5") && ledger.pay("a", "k", "5") && ledger.pay("a", "l", "5"));
  EXPECT_THAT(audit_from(1), ElementsAre(Pair(applied, 1), Pair(applied, 2)));
  Ledger later([](const AuditEntry&) { FAIL(); });
  for (const AuditEntry& entry : audit) ASSERT_TRUE(later.replay(entry));
  EXPECT_TRUE(later.pay("a", "k", "5"));
  EXPECT_EQ(later.pay("a", "k", "6").error().code, Errc::conflict);
  EXPECT_EQ(later.pay("a", "", "6").error().code, Errc::invalid);
}

TEST_F(LedgerTest, TellsALowerGenerationFromALowerAttempt) {
  EXPECT_EQ(code(send(1, 2, 0, {{1}, 9})), Errc::fenced);
  EXPECT_EQ(code(send(1, 1, 0, {{2}, 1})), Errc::fenced);
  EXPECT_EQ(ledger.open("s", {{1}, 9}).error().code, Errc::fenced);
  EXPECT_THAT(audit_from(0),
              ElementsAre(Pair(opened, 0), Pair(stale_generation, 1), Pair(stale_generation, 2),
                          Pair(stale_attempt, 1), Pair(stale_generation, 0)));
  EXPECT_EQ(ledger.value("key"), std::nullopt);
}

TEST_F(LedgerTest, RecordsResendsAndAppliesOnlyTheRest) {
  send(1, 2);
  EXPECT_EQ(send(2, 2)->value(), (std::vector<Outcome>{{2, false, "1"}, {3, false, "1"}}));
  EXPECT_EQ(code(send(1, 1, 2)), Errc::too_old);
  EXPECT_THAT(audit_from(3), ElementsAre(Pair(resent, 2), Pair(applied, 3), Pair(resent, 1)));
}

TEST_F(LedgerTest, EarlyBatchesAreDecidedInOrder) {
  const auto& third = send(4, 1);
  const auto& second = send(2, 2);
  EXPECT_FALSE(second || third);
  send(1, 1);
  EXPECT_EQ(third.value()->front().number, 4);
  EXPECT_THAT(audit_from(1),
              ElementsAre(Pair(applied, 1), Pair(applied, 2), Pair(applied, 3), Pair(applied, 4)));
}

TEST_F(LedgerTest, AnEarlyBatchExpiresAndIsNeverApplied) {
  const auto& early = send(2, 1);
  ledger.expire(Time{} + kTurnWait - 1ms);
  EXPECT_FALSE(early);
  ledger.expire(Time{} + kTurnWait);
  EXPECT_EQ(code(early), Errc::conflict);
  send(1, 1);
  EXPECT_EQ(ledger.last_applied("s"), 1);
}

TEST_F(LedgerTest, AnOpenFencesEarlyBatchesAtOnce) {
  const auto& early = send(2, 1);
  ASSERT_TRUE(ledger.open("s", {{3}, 1}));
  EXPECT_EQ(code(early), Errc::fenced);
  EXPECT_THAT(audit_from(1), ElementsAre(Pair(opened, 0), Pair(stale_generation, 2)));
}

TEST_F(LedgerTest, RefusesWhatIsPastItsLimits) {
  EXPECT_EQ(code(send(0, 1)), Errc::invalid);
  EXPECT_EQ(code(send(1, kMaxBatchRequests + 1)), Errc::too_large);
  EXPECT_EQ(code(send({1, {{std::string(limits::kKey + 1, 'k'), {}, ""}}})), Errc::too_large);
  EXPECT_EQ(code(send({1, {{"k", {}, std::string(limits::kValue + 1, 'v')}}})), Errc::too_large);
  EXPECT_EQ(code(send(1, 1, 1)), Errc::conflict);
  EXPECT_EQ(ledger.open("a/b", kToken).error().code, Errc::invalid);
  for (size_t i = 0; i < kMaxBatchesInFlight; ++i) EXPECT_FALSE(send(UINT64_MAX - i, 1));
  EXPECT_EQ(code(send(5, 1)), Errc::busy);
  EXPECT_EQ(ledger.last_applied("s"), 0);
}

TEST_F(LedgerTest, ASenderThatNeverSettlesIsStopped) {
  for (uint64_t first = 1; first <= kMaxUnsettled; first += kMaxBatchRequests) send(first, kMaxBatchRequests);
  EXPECT_EQ(code(send(kMaxUnsettled + 1, 1)), Errc::busy);
  EXPECT_TRUE(send(kMaxUnsettled + 1, 1, 1).value());
}

TEST_F(LedgerTest, AReplayHasTheSameState) {
  send(1, 3);
  send(4, 1, 2);
  Ledger copy([](const AuditEntry&) {});
  for (const AuditEntry& entry : audit) ASSERT_TRUE(copy.replay(entry));
  EXPECT_EQ(copy.value("key"), "1");
  EXPECT_EQ(copy.open("s", {{2}, 1}).error().code, Errc::fenced);
  EXPECT_EQ(copy.open("s", kToken)->outcomes, (std::vector<Outcome>{{3, false, "1"}, {4, false, "1"}}));
  EXPECT_EQ(copy.replay(audit.back()).error().code, Errc::corrupt);
}

}  // namespace
}  // namespace keel::bank
