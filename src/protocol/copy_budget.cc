#include "protocol/copy_budget.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace keel {
namespace {

constexpr Duration kSavedUp = 25ms;  // Just over a tick, which is when a waiting copy looks again.
constexpr Duration kSample = 100ms;
constexpr Duration kNoise = 500us;
constexpr Duration kNoiseInAll =
    25ms;  // On a quiet host a sample is a few commits, and one slow one says little.
constexpr double kLeastShare = 1.0 / 8;
constexpr double kHarmlessRate = 1 * MiB;  // Going slower would only leave VMs unprotected for longer.
constexpr double kShareRegained = 1.0 / 32;
// What is usual rises over about a minute, so that a copy does not teach the host to put up with it.
constexpr int kSamplesToRise = 512;
constexpr int kSamplesToFall = 8;

}  // namespace

void CopyBudget::spend(size_t bytes, Time now, bool yields) {
  const auto full = static_cast<double>(bytes_per_s_);
  const double rate = yields ? std::max(full * share_, std::min(full, kHarmlessRate)) : full;
  spent_until_ = std::max(spent_until_, now - kSavedUp) +
                 std::chrono::duration_cast<Duration>(1s * (static_cast<double>(bytes) / rate));
}

void CopyBudget::tick(Time now) {
  if (now - sampled_at_ < kSample) return;
  sampled_at_ = now;
  strained_ = false;
  if (waits_ > 0) {
    const Duration mean = waited_ / waits_;
    if (usual_ == Duration::max()) usual_ = mean;
    strained_ = std::exchange(waited_, {}) > std::exchange(waits_, 0) * (2 * usual_ + kNoise) + kNoiseInAll;
    usual_ += (mean - usual_) / (mean > usual_ ? kSamplesToRise : kSamplesToFall);
  }
  const bool yield = std::exchange(receiver_strained_, false) || strained_;
  share_ = std::clamp(yield ? share_ / 2 : share_ + kShareRegained, kLeastShare, 1.0);
}

}  // namespace keel
