#include "storage/segments/apply_queue.h"

#include <utility>

namespace keel::storage::segments {
namespace {

constexpr Duration kSlice = 20us;
// A busy thread has few turns, and slices alone would fall ever further behind the appends.
constexpr Duration kLongestWait = 2ms;

}  // namespace

void ApplyQueue::add(Time asked_at, std::function<void()> apply) {
  waiting_.push_back({asked_at, std::move(apply)});
  if (!std::exchange(slicing_, true)) run_slice_soon();
}

void ApplyQueue::run_slice_soon() {
  disk_.after({}, [this] { run_slice(); });
}

void ApplyQueue::run_slice() {
  const Time began = disk_.now();
  for (Time now = began; !waiting_.empty(); now = disk_.now()) {
    if (now - began >= kSlice && now - waiting_.front().asked_at < kLongestWait) return run_slice_soon();
    const std::function<void()> apply = std::move(waiting_.front().apply);
    waiting_.pop_front();
    apply();
  }
  slicing_ = false;
}

}  // namespace keel::storage::segments
