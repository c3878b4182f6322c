#include "vm/runner/preloader.h"

#include "vm/runner/system.h"

namespace keel::vm {
namespace {

// A pass over less takes a moment, and a host's many small VMs are better off without the RAM.
constexpr uint32_t kLeastPages = pages_for(64 * MiB);
// When many VMs come at once, their first answers need all of the host's processors.
constexpr Duration kStartAfter = 1s;
constexpr Duration kShortestPause = 250us;
constexpr Duration kLongestPause = 50ms;
constexpr size_t kBatchesAtLeisure = 4;
// Far more than a guest takes for an answer, so that hundreds of takeovers at once read nothing ahead.
constexpr uint32_t kManyFaults = 256;
constexpr Duration kFaultsHalveIn = 10ms;  // Not counting the waits for them, which a slow disk lengthens.
constexpr uint32_t kPagesAhead = pages_for(16 * MiB);

}  // namespace

void Preloader::start(Time now) {
  if (space_.direct().count() - space_.free_pages() < kLeastPages || channel().control.setup.trial) return;
  due_ = now + kStartAfter;
}

void Preloader::step(const Load& load) {
  const Time began = host_now();
  const bool took = batches_.take(load);
  batches_.order_from(next_, kBatchesAtLeisure, false);
  if (batches_.idle()) {
    batches_.trim();
    due_ = Time::max();
    return;
  }
  batches_.send();
  // The guest keeps at least half of its time.
  const Time now = host_now();
  pause_ = std::clamp(took ? now - began : pause_ * 3 / 2, kShortestPause, kLongestPause);
  due_ = now + pause_;
}

// One batch for each fault. So a guest that needs only a few more pages is not kept waiting for all.
void Preloader::on_fault(uint32_t place, const Load& load) {
  const auto page = due_ != Time::max() ? space_.image_page(place) : std::nullopt;
  if (!page || !pager_.lacks(*page)) return;
  const int64_t halvings = std::min<int64_t>((host_now() - served_at_) / kFaultsHalveIn, 31);
  recent_faults_ = std::min((recent_faults_ >> halvings) + 1, 4 * kManyFaults);
  if (recent_faults_ >= kManyFaults) {
    batches_.take(load, *page);
    order_after(place);
    batches_.order_from(next_, SIZE_MAX, true);
    batches_.send();
  }
  if (pager_.lacks(*page)) load(*page, {});
  served_at_ = host_now();
}

// By the guest's addresses, as frames are lent in another order.
void Preloader::order_after(uint32_t place) {
  const uint32_t end = std::min(place + kPagesAhead, kEndOfPages);
  for (; place < end; place += Image::kMaxRead) {
    const auto page = space_.image_page(place);
    if (page && space_.direct().contains(*page) && pager_.lacks(*page) && !batches_.order_around(*page, true))
      return;
  }
}

}  // namespace keel::vm
