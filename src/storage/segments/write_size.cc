#include "storage/segments/write_size.h"

#include <algorithm>

#include "base/bytes.h"

namespace keel::storage::segments {
namespace {

constexpr Duration kAllowed = 3ms;  // For all that is under way, beyond what two syncs take in any case.
constexpr size_t kSmall = 16 * KiB;
constexpr size_t kLeastShare = 16;
// One write moves the size, and the time of a sync, only so far. So a single stall costs little.
constexpr double kMostShrinking = 0.5;
constexpr double kMostGrowth = 1.25;
constexpr int kSyncWeight = 4;

}  // namespace

void WriteSize::took(Duration time, size_t bytes, size_t ahead) {
  time = std::max<Duration>(time, 1us);
  const std::lock_guard lock(mutex_);
  if (ahead == 0 && bytes <= kSmall) {
    const Duration usual = sync_.value_or(time);
    sync_ = usual + (std::min(time, kSyncWeight * usual + kAllowed) - usual) / kSyncWeight;
  }
  const double scale = to_ms(kAllowed + 2 * sync_.value_or(0s)) / to_ms(time);
  if (scale < 1 && bytes <= kSmall) return;  // The writes ahead of it have told as much.
  const auto size = static_cast<double>(size_);
  // A write that was in time vouches only for what its own speed would have brought.
  const double next = scale < 1 ? size * std::max(scale, kMostShrinking)
                                : std::clamp(static_cast<double>(bytes) * scale, size, size * kMostGrowth);
  size_ = std::clamp(static_cast<size_t>(next), most_ / kLeastShare, most_);
}

}  // namespace keel::storage::segments
