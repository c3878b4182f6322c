#include "storage/segments/right_of_way.h"

namespace keel::storage::segments {
namespace {

// Others stand back for no more than this many full writes, or outputs that never pause would starve them.
constexpr uint64_t kMostPassed = 4;

}  // namespace

void RightOfWay::hurried_began(uint64_t bytes) {
  ++hurried_;
  passed_ += bytes;
}

bool RightOfWay::must_stand_back() const {
  return hurried_ > 0 && passed_ < kMostPassed * pool_.write_size();
}

size_t RightOfWay::plain_places() const {
  if (pool_.is_quick()) return 2 * places_;
  if (!pool_.is_slow()) return places_;
  if (must_stand_back()) return 0;
  return std::max<size_t>(1, places_ - std::min(places_, sweeps_));
}

void RightOfWay::let_sweeps_go() {
  while (!sweeps_waiting_.empty() && (!pool_.is_slow() || (sweeps_ == 0 && !must_stand_back()))) {
    ++sweeps_;
    sweeps_waiting_.front()();
    sweeps_waiting_.pop_front();
  }
}

}  // namespace keel::storage::segments
