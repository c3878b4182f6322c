#include "protocol/flow/outputs_first.h"

#include <algorithm>

namespace keel::flow {

namespace {

// Payments come in bursts, and the first of each must not find the bulk of the lull in its way.
constexpr Duration kLull = 10s;
constexpr Duration kPayerFor = 30s;

}  // namespace

void OutputsFirst::cut(bool has_output, Time now) {
  had_output_ <<= 1;
  had_output_[0] = has_output;
  if (has_output) paid_at_ = now;
  if (4 * had_output_.count() >= 3 * had_output_.size()) burst_at_ = now;
}

bool OutputsFirst::pays(Time now) const { return now - paid_at_ < kPayerFor; }

bool OutputsFirst::applies(Time now) const { return now - burst_at_ < kLull; }

void OutputsFirst::output_committed(Time cut_at, Time now) {
  const Duration took = now - cut_at;
  quickest_.note(took, now);
  // Only an output from after the last gap begins another. So bulk has at least half of the time, even if the
  // queue is of others' making.
  if (cut_at < gap_ends_) return;
  const Duration late = took - kSyncsInWrite * quickest_.get() - kWireQueue;
  if (late > Duration{}) gap_ends_ = now + std::min(late, kMostDelay);
}

}  // namespace keel::flow
