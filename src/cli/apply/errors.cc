#include "cli/apply/errors.h"

#include <boost/math/distributions/hypergeometric.hpp>

namespace keel::cli {
namespace {

constexpr double kFalseAlarm = 1e-3;
// A program that gave no error is credited with this many replies, so that an idle one is a baseline too.
constexpr uint32_t kLeastClean = 100;

// Fisher's exact test: the chance that so many of all the errors would fall among the new replies, if both
// programs erred equally often.
double chance_of(uint32_t old_errors, uint32_t old_count, uint32_t errors, uint32_t count) {
  old_count = std::max(old_count, old_errors == 0 ? kLeastClean : old_errors);
  // It also keeps the argument below within the distribution's range.
  if (uint64_t{errors} * old_count <= uint64_t{old_errors} * count) return 1;
  const boost::math::hypergeometric among_new(old_errors + errors, count, old_count + count);
  return cdf(complement(among_new, errors - 1));
}

}  // namespace

bool errors_have_risen(const LatestReplies& before, const LatestReplies& now, size_t vms) {
  // A program chooses its own 5xx, perhaps for a good reason, but never chooses to give no response.
  if (now.by_keel > 0 && before.by_keel == 0) return true;
  return chance_of(before.errors, before.count, now.errors, now.count) <
         kFalseAlarm / static_cast<double>(vms);
}

bool mostly_fails(const LatestReplies& before, const LatestReplies& now) {
  return now.failing() && (before.errors == 0 || now.errors >= 3);
}

}  // namespace keel::cli
