#include "protocol/flow/outputs_first.h"

#include <algorithm>

namespace keel::flow {

void OutputsFirst::cut(bool has_output) {
  had_output_ <<= 1;
  had_output_[0] = has_output;
}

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
