#include "storage/segments/write_size.h"

#include <algorithm>
#include <cmath>

#include "base/bytes.h"

namespace keel::storage::segments {
namespace {

constexpr Duration kAllowed = 2ms;  // For all that is under way, beyond what two syncs take in any case.
constexpr double kUnderWay = 2;     // Writes.
constexpr size_t kSmall = 16 * KiB;
constexpr size_t kLarge = 128 * KiB;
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
  if (bytes <= kSmall && ahead > 0) return;  // The writes ahead of it tell more.
  if (bytes >= kLarge) {
    const bool quick = time * (2 * kUnderWay * static_cast<double>(most_)) <= kAllowed * (bytes + ahead);
    quick_writes_ = std::clamp(quick_writes_ + (quick ? 1 : -1), 0, kQuickWindow);
  }
  const auto size = static_cast<double>(size_);
  const auto through = static_cast<double>(bytes + ahead);
  const Duration for_bytes = std::max<Duration>(time - 2 * sync_.value_or(0s), 1us);
  const double fits = through * to_ms(kAllowed) / to_ms(for_bytes) / kUnderWay;
  const double scale = std::clamp(fits / size, bytes <= kSmall ? 1 : kMostShrinking, kMostGrowth);
  const double next = size * std::pow(scale, std::min(through / size, 1.0));  // A small write says little.
  size_ = std::clamp(static_cast<size_t>(next), most_ / kLeastShare, most_);
}

}  // namespace keel::storage::segments
