#include "protocol/holder/clean_end.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

using declared::SafeToEnd::between_requests;
using declared::SafeToEnd::on_exit;
using enum EndVerdict;

TEST(CleanEnd, AProgramThatHasNotPaidCanAlwaysEnd) {
  EXPECT_EQ(judge_end({.had_sigterm = true, .hides_unread = true, .amid_request = true, .is_stray = true}),
            clean);
}

TEST(CleanEnd, AnExitWithZeroShowsNothingByItself) {
  EXPECT_EQ(judge_end({.has_paid = true}), undeclared);
  EXPECT_EQ(judge_end({.has_paid = true, .exited_with_0 = true}), undeclared);
  EXPECT_EQ(
      judge_end({.has_paid = true, .safe_to_end = between_requests, .exited_with_0 = true, .is_stray = true}),
      stray);
}

TEST(CleanEnd, BetweenRequestsNeedsNoExitButNothingMayContradictIt) {
  const auto with = [](bool EndFacts::*fact) {
    EndFacts facts{.has_paid = true, .safe_to_end = between_requests};
    facts.*fact = true;
    return judge_end(facts);
  };
  EXPECT_EQ(with(&EndFacts::had_sigterm), clean);
  EXPECT_EQ(with(&EndFacts::has_unread), unread);
  EXPECT_EQ(with(&EndFacts::hides_unread), old_kernel);
  EXPECT_EQ(with(&EndFacts::amid_request), amid_request);
  EXPECT_EQ(with(&EndFacts::is_stray), stray);
  EXPECT_EQ(with(&EndFacts::lost_bytes), lost_bytes);
}

TEST(CleanEnd, OnExitNeedsZeroAndEveryOutcomeRead) {
  EndFacts facts{
      .has_paid = true, .safe_to_end = on_exit, .had_sigterm = true, .amid_request = true, .is_stray = true};
  EXPECT_EQ(judge_end(facts), unfinished);
  facts.exited_with_0 = true;
  EXPECT_EQ(judge_end(facts), clean);
  facts.has_unread = true;
  EXPECT_EQ(judge_end(facts), unread);
}

TEST(CleanEnd, AJobHasFinishedOnlyIfNoSigtermMadeItExit) {
  EXPECT_EQ(judge_end({.has_paid = true, .is_job = true}), unfinished);
  EXPECT_EQ(judge_end({.has_paid = true, .is_job = true, .exited_with_0 = true}), clean);
  EXPECT_EQ(judge_end({.has_paid = true, .is_job = true, .exited_with_0 = true, .had_sigterm = true}),
            unfinished);
}

TEST(CleanEnd, AReasonThatLastsHidesOneThatMayPass) {
  EXPECT_FALSE(may_pass(judge_end({.has_paid = true, .has_unread = true, .amid_request = true})));
  EXPECT_FALSE(may_pass(
      judge_end({.has_paid = true, .safe_to_end = between_requests, .has_unread = true, .is_stray = true})));
}

}  // namespace
}  // namespace keel
